// Where the time goes: the sites that the open phase waits for, and each attempt's phases.

import { createLegend, createStackedBar } from "./charts.js";
import { createBadge, createElement, createNote, formatCount, formatDuration, formatLabel, formatQuantity } from "./elements.js";

const formatSeconds = (seconds) => (seconds < 10 ? `${seconds.toFixed(1)} s` : formatDuration(seconds));

function formatTransfer({ bytes_left: bytesLeft, seconds_left: secondsLeft }) {
  if (bytesLeft === null) return "";
  return `, ${(bytesLeft / 1e6).toFixed(1)} MB left` + (secondsLeft === null ? "" : `, about ${formatDuration(secondsLeft)}`);
}

// `groups` is null while no attempt is open.
export function createAwaitedSites(groups) {
  const siteCount = (groups ?? []).reduce((sum, group) => sum + group.site_count, 0);
  const subtitle = siteCount ? formatQuantity(siteCount, "site") : "";
  const heading = createElement("h2", {}, "Waiting for ", createElement("small", {}, subtitle));
  if (!siteCount) return [heading, createNote(groups ? "The open phase waits for no site." : "No phase is known to be open.")];
  const createGroup = (group) =>
    createElement(
      "p",
      {},
      createBadge([group.state === "reconnecting" ? "warning" : "primary", `${formatCount(group.site_count)} ${group.state}`]),
      group.sites.map((site) => createElement("small", {}, `${site.site_id} (${site.organization})${formatTransfer(site)}`)),
      group.site_count > group.sites.length &&
        createElement("small", {}, `and ${formatCount(group.site_count - group.sites.length)} more`),
    );
  return [heading, createElement("div", { class: "list", tabindex: 0, "data-key": "list" }, groups.map(createGroup))];
}

// `attempts` is null while no leader answers.
export function createDurations(attempts) {
  const heading = createElement("h2", {}, "Duration by phase ", createElement("small", {}, "newest attempt first"));
  if (!attempts) return [heading, createNote("The durations are unknown until a leader answers.")];
  if (!attempts.length) return [heading, createNote("No attempt has ended yet.")];
  const maxSeconds = Math.max(...attempts.map((item) => item.seconds));
  const createRow = (item) => {
    const phases = Object.entries(item.phase_seconds);
    const longestPhases = [...phases].sort((first, second) => second[1] - first[1]).slice(0, 3);
    return [
      createElement(
        "span",
        {},
        item.abort_reason
          ? `attempt ${formatCount(item.attempt)}: ${formatLabel(item.abort_reason)}`
          : `version ${formatCount(item.version)}`,
      ),
      createElement(
        "div",
        {},
        createStackedBar(phases, maxSeconds, formatSeconds),
        createElement("small", {}, longestPhases.map(([phase, seconds]) => `${phase} ${formatSeconds(seconds)}`).join(", ")),
      ),
      createElement("b", {}, formatSeconds(item.seconds)),
    ];
  };
  const labels = new Set(attempts.flatMap((item) => Object.keys(item.phase_seconds)));
  return [
    heading,
    createElement("div", { class: "ranking list", tabindex: 0, "data-key": "list" }, attempts.map(createRow)),
    createLegend([...labels].map((label) => [label, null])),
  ];
}
