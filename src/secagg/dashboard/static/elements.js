// DOM construction. Strings become text nodes; no string is ever parsed as HTML.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (name === "style") Object.assign(element.style, value);
    else element.setAttribute(name, value);
  }
  element.append(...flattenChildren(children));
  return element;
}

function flattenChildren(children) {
  return [children].flat(Infinity).filter((child) => child !== null && child !== false);
}

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(element, attributes, children);
}

export function createTable(headers, rows) {
  const createRow = (tag, cells) =>
    createElement(
      "tr",
      {},
      cells.map((cell, index) => createElement(tag, { "data-label": headers[index] }, cell ?? "–")),
    );
  return createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", headers)),
    createElement("tbody", {}, rows.map((cells) => createRow("td", cells))),
  );
}

export function createBadge([severity, text]) {
  return createElement("span", { class: `badge ${severity}` }, text);
}

export function createNote(text) {
  return createElement("p", { class: "note" }, text);
}

const renderedInputs = new Map();

// An unchanged section keeps its nodes, and with them the text selection. In a changed one, the list
// keeps its scroll position, and the focus returns to the element with the same `data-key`, or else stays in the section.
export function renderSection(id, input, createContent) {
  const serializedInput = JSON.stringify(input);
  if (renderedInputs.get(id) === serializedInput) return;
  renderedInputs.set(id, serializedInput);
  const section = document.getElementById(id);
  const key = section.contains(document.activeElement) && document.activeElement.dataset.key;
  const scrollOffset = section.querySelector(".list")?.scrollTop;
  section.replaceChildren(...flattenChildren(createContent(input)));
  if (scrollOffset) section.querySelector(".list")?.scrollTo(0, scrollOffset);
  if (!key) return;
  const candidates = [...section.querySelectorAll("[data-key]")];
  const target = candidates.find((element) => element.dataset.key === key) ?? candidates.at(-1);
  target?.focus({ preventScroll: true });
}

export function formatCount(count) {
  return count?.toLocaleString("en-US") ?? "–";
}

export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatValue(value) {
  if (typeof value !== "number") return "–";
  const magnitude = Math.abs(value);
  if (value && (magnitude < 1e-3 || magnitude >= 1e6)) return value.toExponential(6).replace(/0{1,4}e/, "e");
  return magnitude >= 1e3 ? String(Number(value.toPrecision(7))) : value.toPrecision(4);
}

export function formatDuration(seconds) {
  const total = Math.max(0, Math.round(seconds));
  if (total < 60) return `${total} s`;
  if (total < 3600) return `${Math.floor(total / 60)} min ${total % 60} s`;
  return `${Math.floor(total / 3600)} h ${Math.floor(total / 60) % 60} min`;
}

export function formatLabel(identifier) {
  return identifier.replaceAll("_", " ");
}

export function formatSites(siteIds, siteCount) {
  const hiddenCount = siteCount - siteIds.length;
  return siteIds.join(", ") + (hiddenCount ? ` and ${formatCount(hiddenCount)} more` : "");
}
