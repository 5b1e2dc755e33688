import { createCurve, createLegend, createStackedBar } from "./charts.js";
import {
  createBadge,
  createElement,
  createNote,
  createTable,
  formatCount,
  formatDuration,
  formatLabel,
  formatQuantity,
  formatSites,
  formatValue,
  renderSection,
} from "./elements.js";
import { createCurrentExclusions, createCutOffs, createParticipation, createSiteSoftware } from "./sites.js";
import { createAwaitedSites, createDurations } from "./timing.js";

const POLL_MILLISECONDS = 1000;
const REQUEST_TIMEOUT_MILLISECONDS = 10_000;
const VERSION_PAGE_SIZE = 10;
const MIN_CURVE_WIDTH = 300;
const PHASES = ["keys", "shares", "report", "plan", "upload", "confirm", "reveal", "publish"];
// The steps between the reports and the upload last a few seconds, so they share one label.
const getPhaseIndex = (phase) => PHASES.indexOf(PHASES.includes(phase) ? phase : "plan");
const ACTIVE_STATES = ["committed", "uploading", "reported", "training", "downloading", "connected"];
const VERDICT_BADGES = { healthy: ["good", "Healthy"], warning: ["warning", "Warning"], stalled: ["bad", "Stalled"] };

const getElement = (id) => document.getElementById(id);
const dialog = document.querySelector("dialog");
// Another job is another URL, so no state of this page outlives the selection.
const selectedJob = new URLSearchParams(location.search).get("job");
let headVersion = null; // Unknown while the versions cannot be read.
let lastVersion = null; // The first row of the version table; null follows the head.
let survivorVersion = null;
let lastAttempt = null;
let search = null; // The latest search for a site.

async function fetchJson(path) {
  const query = selectedJob ? (path.includes("?") ? "&" : "?") + new URLSearchParams({ job: selectedJob }) : "";
  const response = await fetch(path + query, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function createJobOptions([job, jobNames]) {
  const names = [...new Set([...jobNames, job])];
  getElement("job-selector").hidden = names.length === 1 && job === "default";
  return names.map((name) => createElement("option", name === job ? { selected: "" } : {}, name));
}

function createAlerts(alerts) {
  return alerts.map(([severity, title, detail]) =>
    createElement("p", { class: `alert ${severity}` }, createElement("b", {}, `${title} `), detail),
  );
}

function isNodeUp(node) {
  return node.state === "leader" || node.state === "following";
}

function getHealth({ report, errors }) {
  if (!report) return errors.length ? ["bad", "Status unknown"] : ["neutral", "Connecting"];
  return VERDICT_BADGES[report.verdict];
}

function listAlerts({ report, errors }) {
  const problems = (report?.problems ?? []).map((problem) => {
    const [severity, label] = VERDICT_BADGES[problem.severity];
    const sites = problem.site_count ? `\nSites: ${formatSites(problem.site_ids, problem.site_count)}` : "";
    return [severity, `${label}:`, `${problem.cause}${sites}\nRemedy: ${problem.remedy}`];
  });
  return [...problems, ...[report?.error, ...errors].filter(Boolean).map((error) => ["bad", "Error:", error])];
}

function listSummaryItems(report, head) {
  const replicas = report?.nodes.filter((node) => node.role === "replica") ?? [];
  const upCount = replicas.filter(isNodeUp).length;
  const settings = report?.settings;
  return [
    [
      "Head version",
      formatCount(report?.head_version ?? head?.version),
      report && head && `published ${formatDuration(report.wall_time - head.published_at)} ago`,
    ],
    [
      "Survivors",
      formatCount(head?.version ? head.survivor_count : null),
      settings && `sample of ${settings.sample_size}, minimum ${settings.min_survivors}`,
    ],
    [
      "Connected sites",
      formatCount(report?.connected_site_count),
      settings &&
        `of ${formatCount(report.enrolled_site_count)} enrolled` +
          (report.closed_site_count ? `; ${formatCount(report.closed_site_count)} closed` : ""),
    ],
    [
      "Leader",
      report ? (report.leader ?? "none") : "–",
      settings && `${upCount} of ${replicas.length} replicas up`,
    ],
  ];
}

function createSummary(items) {
  return items.map(([label, value, detail]) =>
    createElement(
      "div",
      {},
      createElement("dt", {}, label),
      createElement("dd", {}, createElement("b", {}, value), detail ?? ""),
    ),
  );
}

function createAttempt(attempt, now) {
  const createPhase = (phase, index) => {
    const offset = index - getPhaseIndex(attempt.phase);
    const attributes = offset ? { class: offset < 0 ? "done" : "" } : { "aria-current": "step" };
    return createElement("li", attributes, phase);
  };
  const counts = [...new Set([...ACTIVE_STATES, ...Object.keys(attempt.site_counts).sort()])]
    .map((state) => [state, attempt.site_counts[state]])
    .filter(([, count]) => count);
  const total = counts.reduce((sum, [, count]) => sum + count, 0);
  const uploadSeconds = attempt.upload_deadline - now;
  const acceptsUploads = getPhaseIndex(attempt.phase) <= PHASES.indexOf("upload");
  const openText = uploadSeconds > 0 ? `uploads close in ${formatDuration(uploadSeconds)}` : "late uploads are still accepted";
  const createCaption = (label, detail) =>
    createElement("div", { class: "caption" }, label, createElement("span", {}, detail));
  return [
    createElement("ol", { class: "phases" }, PHASES.map(createPhase)),
    createCaption("Sites", `${formatCount(total)} sampled`),
    createStackedBar(counts, total),
    createLegend(counts),
    createCaption(
      `Deadline in ${formatDuration(attempt.deadline - now)}`,
      acceptsUploads ? openText : "uploads are closed",
    ),
    createElement("progress", {
      "aria-label": "Elapsed time",
      max: attempt.deadline - attempt.opened_at,
      value: now - attempt.opened_at,
    }),
  ];
}

function createRound({ report, now }) {
  const { attempt, last_abort: abort } = report ?? {};
  const subtitle = attempt
    ? `attempt ${formatCount(attempt.attempt)}, for version ${formatCount(report.head_version + 1)}`
    : "";
  const idleText = report?.settings
    ? `No attempt is open: ${report.waiting_reason ?? "the next one is about to open"}.`
    : `The state of the round is unknown ${report?.leader ? "until the problem above is solved" : "without a leader"}.`;
  return [
    createElement("h2", {}, "Live round ", createElement("small", {}, subtitle)),
    attempt ? createAttempt(attempt, now) : createNote(idleText),
    report?.signed_base ? createNote(`Base of the next version: ${report.signed_base}.`) : null,
    abort
      ? createNote(
          `Last abort: attempt ${abort.attempt}, ${formatDuration(now - abort.ended_at)} ago: ` +
            (abort.is_resolved ? `${formatLabel(abort.reason)}; a version was published since.` : abort.message),
        )
      : null,
  ];
}

function createNodes(nodes) {
  const severities = { leader: "primary", following: "good", reachable: "warning" };
  const listCells = (node) => [
    [node.name, createElement("small", {}, [node.role, node.software_version, node.supervisor].filter(Boolean).join(" · "))],
    createBadge([severities[node.state] ?? "bad", node.state]),
    formatCount(node.head_version),
    formatCount(node.site_count),
  ];
  return createTable(["Node", "State", "Version", "Sites"], nodes.map(listCells));
}

function getCurveWidth(curves, sectionWidth) {
  const columnCount = curves.length > 1 && sectionWidth > 2 * MIN_CURVE_WIDTH ? 2 : 1;
  return Math.floor(sectionWidth / columnCount);
}

function createEvaluations([evaluations, error, sectionWidth]) {
  if (!evaluations) return createNote(error ?? "No scheduled evaluation has ended yet.");
  const { curves, latest_version: version, latest_failure: failure } = evaluations;
  const width = getCurveWidth(curves, sectionWidth);
  const outcome = failure ? `failed: ${failure}` : `counted ${formatQuantity(evaluations.latest_site_count, "site")}.`;
  return [
    curves.map((curve) => createCurve(curve, width, `evaluation ${curve.name}`)),
    createNote(`The evaluation of version ${formatCount(version)} ${outcome}`),
    evaluations.notes?.length > 0 && createNote(`${evaluations.notes.join(" ")} The command secagg evaluations lists every result.`),
    error && createNote(error),
  ];
}

function createCurves([curves, sectionWidth]) {
  if (!curves) return createNote("The metrics are unknown until the versions can be read.");
  const width = getCurveWidth(curves, sectionWidth);
  return curves.length
    ? curves.map((curve) => createCurve(curve, width))
    : createNote("No version has metrics yet. A trainer returns them in TrainResult.metrics.");
}

function createVersions(versions) {
  if (!versions.length) return createNote("The versions cannot be read yet.");
  const metricNames = [...new Set(versions.flatMap((item) => Object.keys(item.metrics)))];
  const optionalColumns = [["Configuration", "config"], ["Base", "signed_base"]]
    .filter(([, key]) => versions.some((item) => item[key]));
  const listCells = (item) => [
    createElement("b", {}, formatCount(item.version)),
    new Date(item.published_at * 1000).toISOString().slice(0, 19).replace("T", " "),
    item.version
      ? createElement(
          "button",
          { class: "link", "data-key": item.version, onclick: () => showSurvivors(item.version) },
          `${formatCount(item.survivor_count)} sites`,
        )
      : "initial model",
    ...metricNames.map((name) => formatValue(item.metrics[name])),
    item.version ? item.error_bound?.toExponential(1) : null,
    createElement("code", { title: item.digest }, item.digest.slice(0, 16)),
    ...optionalColumns.map(([, key]) => item[key] ? createElement("span", { class: "wrap" }, item[key]) : null),
  ];
  const headers = ["Survivors", ...metricNames, "Error bound", "Model digest"];
  return createTable(
    ["Version", "Published (UTC)", ...headers, ...optionalColumns.map(([header]) => header)],
    versions.map(listCells),
  );
}

async function showSurvivors(version) {
  survivorVersion = version;
  getElement("survivor-title").textContent = `Survivors of version ${formatCount(version)}`;
  getElement("survivors").replaceChildren(createNote("Loading"));
  dialog.showModal();
  let content;
  try {
    const groups = await fetchJson(`api/survivors/${version}`);
    const rows = groups.map(([organization, siteIds]) => [organization, siteIds.join(", ")]);
    content = createTable(["Organization", "Sites"], rows);
  } catch (error) {
    content = createNote(`Cannot read the survivors: ${error.message}`);
  }
  if (survivorVersion === version) getElement("survivors").replaceChildren(content);
}

async function updateVersions(newestPage) {
  const requestedVersion = lastVersion;
  const versions = lastVersion === null && newestPage
    ? newestPage
    : await fetchJson(`api/versions/${lastVersion ?? "head"}`);
  if (requestedVersion !== lastVersion) return;
  renderSection("versions", versions, createVersions);
  const focusedElement = document.activeElement;
  getElement("newest").disabled = getElement("newer").disabled = lastVersion === null;
  getElement("older").disabled = !versions.at(-1)?.version;
  if (focusedElement.disabled) (document.querySelector("#newer:enabled, #older:enabled") ?? getElement("last-version")).focus();
}

async function showParticipation(name = getElement("site-name").value.trim()) {
  const request = (search = name ? { name, attempt: lastAttempt, isPending: true } : null);
  if (!request) return renderSection("participation", null, () => []);
  const result = await fetchJson(`api/participation?${new URLSearchParams({ name })}`).catch((error) => ({
    error: `Cannot read the versions: ${error.message}`,
    is_unavailable: true,
  }));
  Object.assign(request, { isPending: false, hasFailed: result.is_unavailable });
  if (request === search) renderSection("participation", result, createParticipation);
}

function goToVersion({ target }) {
  const version = target.valueAsNumber;
  if (headVersion === null) getElement("version-error").textContent = "The versions cannot be read.";
  else if (Number.isInteger(version) && version >= 0 && version <= headVersion) selectPage(version);
  else if (!target.value && !target.validity.badInput) selectPage(Infinity);
  else {
    getElement("version-error").textContent =
      `Version ${target.value} is not published: expected 0 to ${formatCount(headVersion)}.`;
  }
}

function selectPage(version) {
  getElement("version-error").textContent = "";
  lastVersion = version < headVersion ? Math.max(0, Math.floor(version)) : null;
  updateVersions().catch(showDisconnection);
}

function showStatus(health, alerts) {
  renderSection("health", health, createBadge);
  renderSection("alerts", alerts, createAlerts);
  document.title = `${health[1]} · secagg`;
}

function showDisconnection(error) {
  const detail = `Check that secagg dashboard is running (${error.message}).`;
  showStatus(["bad", "Disconnected"], [["bad", "This page is out of date.", detail]]);
  document.body.classList.add("stale");
}

async function updatePage() {
  const [overview, newestPage] = await Promise.all(["api/overview", "api/versions/head"].map(fetchJson));
  const { report } = overview;
  const previousHead = headVersion;
  headVersion = newestPage[0]?.version ?? null;
  const typedVersion = getElement("last-version").valueAsNumber;
  if (headVersion !== previousHead && (previousHead === null || typedVersion <= headVersion)) {
    getElement("version-error").textContent = "";
  }
  lastAttempt = report?.last_attempt ?? null;
  if (search && !search.isPending && (search.hasFailed || search.attempt !== lastAttempt)) showParticipation(search.name);
  document.body.classList.remove("stale");
  showStatus(getHealth(overview), listAlerts(overview));
  renderSection("name", overview.name, (name) => name);
  renderSection("job", [overview.job, overview.job_names], createJobOptions);
  renderSection("summary", listSummaryItems(report, newestPage[0]), createSummary);
  renderSection("round", { report, now: report?.time + overview.report_age_seconds }, createRound);
  renderSection("awaited", report?.attempt?.awaited ?? null, createAwaitedSites);
  renderSection("durations", report?.settings && !report.error ? report.durations : null, createDurations);
  renderSection("nodes", report?.nodes ?? [], createNodes);
  renderSection("site-software", report?.site_software ?? [], createSiteSoftware);
  renderSection(
    "excluded-now",
    report?.settings && !report.error ? [report.last_attempt, report.excluded_now] : null,
    createCurrentExclusions,
  );
  renderSection("curves", [overview.curves, getElement("curves").clientWidth - 1], createCurves);
  getElement("evaluation-section").hidden = !overview.evaluations && !report?.settings?.evaluate_every;
  renderSection(
    "evaluations",
    [overview.evaluations, overview.evaluation_error, getElement("evaluations").clientWidth - 1],
    createEvaluations,
  );
  renderSection(
    "cut-offs",
    [overview.cut_offs, overview.unlisted_organization_count, overview.recorded_attempt_count],
    createCutOffs,
  );
  await updateVersions(newestPage);
}

getElement("job").onchange = ({ target }) => {
  const job = target.value;
  target.value = target.querySelector("[selected]").value; // The Back button may restore this page.
  location.search = new URLSearchParams({ job });
};
getElement("newest").onclick = () => selectPage(Infinity);
getElement("newer").onclick = () => selectPage((lastVersion ?? headVersion) + VERSION_PAGE_SIZE);
getElement("older").onclick = () => selectPage((lastVersion ?? headVersion) - VERSION_PAGE_SIZE);
getElement("last-version").onchange = goToVersion;
getElement("last-version").onkeydown = (event) => {
  if (event.key === "Enter") goToVersion(event);
};
getElement("find-site").onclick = () => showParticipation();
getElement("site-name").onkeydown = (event) => {
  if (event.key === "Enter") showParticipation();
};
getElement("close").onclick = () => dialog.close();
// The button that opened the dialog may have been replaced meanwhile.
dialog.onclose = () => getElement("versions").querySelector(`[data-key="${survivorVersion}"]`)?.focus();

for (;;) {
  await updatePage().catch(showDisconnection);
  await new Promise((resolve) => setTimeout(resolve, POLL_MILLISECONDS));
}
