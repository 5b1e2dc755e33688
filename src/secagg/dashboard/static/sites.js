// The sections about sites: those left out now, the totals, their releases, and the result of a search.

import { createLegend, createStackedBar } from "./charts.js";
import {
  createBadge,
  createElement,
  createNote,
  formatCount,
  formatLabel,
  formatQuantity,
  formatSites,
} from "./elements.js";

const OUTCOME_SEVERITIES = { counted: "good", not_sampled: "neutral", closed: "neutral", no_trainer: "neutral" };

function createHeading(title, subtitle) {
  return createElement("h2", {}, `${title} `, createElement("small", {}, subtitle));
}

export function createCurrentExclusions(input) {
  const [attempt, groups] = input ?? [];
  const heading = createHeading("Left out now", attempt ? `attempt ${formatCount(attempt)}` : "");
  if (!input) return [heading, createNote("The attempts are unknown until the leader's status can be read.")];
  if (!groups.length) {
    return [heading, createNote(attempt ? "No sampled site was left out." : "No attempt has ended yet.")];
  }
  const createItem = (group) =>
    createElement(
      "p",
      {},
      `${group.organization} `,
      createBadge(["warning", formatLabel(group.reason)]),
      createElement("small", {}, group.site_ids.join(", ")),
    );
  return [heading, createElement("div", { class: "list", tabindex: 0, "data-key": "list" }, groups.map(createItem))];
}

export function createCutOffs([groups, unlistedCount, attemptCount]) {
  const subtitle = attemptCount ? `last ${formatQuantity(attemptCount, "attempt")}` : "";
  const heading = createHeading("Cut-offs by organization", subtitle);
  if (attemptCount === null) return [heading, createNote("The totals are unknown until a leader answers.")];
  if (!groups.length) {
    return [heading, createNote(attemptCount ? "No sampled site was left out." : "No attempt is recorded.")];
  }
  const reasons = new Set(groups.flatMap((group) => Object.keys(group.reasons)).sort());
  const createRow = (group) => [
    createElement(
      "span",
      {},
      group.organization,
      createElement("small", {}, formatSites(group.site_ids, group.site_count)),
      Object.entries(group.reasons).map(([reason, count]) => createElement("small", {}, `${formatCount(count)} ${formatLabel(reason)}`)),
    ),
    createStackedBar(Object.entries(group.reasons).sort(), groups[0].count),
    createElement("b", {}, formatCount(group.count)),
  ];
  return [
    heading,
    createElement("div", { class: "ranking" }, groups.map(createRow)),
    createLegend([...reasons].map((reason) => [reason, null])),
    unlistedCount > 0 && createNote(`secagg status --json lists ${formatQuantity(unlistedCount, "more organization")}.`),
  ];
}

export function createSiteSoftware(groups) {
  if (!groups.length) return [];
  const createItem = (group) =>
    createElement(
      "p",
      {},
      `${group.software_version ?? "unknown"}: ${formatQuantity(group.site_count, "site")} `,
      group.is_behind && [
        createBadge(["warning", "behind"]),
        createElement("small", {}, formatSites(group.site_ids, group.site_count)),
      ],
    );
  return [
    createElement("h2", {}, "Site software"),
    createElement("div", { class: "list", tabindex: 0, "data-key": "list" }, groups.map(createItem)),
  ];
}

export function createParticipation({ sites, error }) {
  if (error) return [createNote(error)];
  const createOutcome = ([version, outcome]) => [
    createBadge([OUTCOME_SEVERITIES[outcome] ?? "warning", `${version}: ${formatLabel(outcome)}`]),
    " ",
  ];
  return sites.map((site) =>
    createElement(
      "p",
      {},
      createElement("small", {}, `${site.site_id}, by version`),
      site.current_exclusion && createOutcome(["now", site.current_exclusion]),
      Object.entries(site.outcomes).reverse().map(createOutcome),
      !Object.keys(site.outcomes).length && "No version has been trained yet.",
    ),
  );
}
