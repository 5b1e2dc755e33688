import {
  createElement,
  createNote,
  createSvgElement,
  formatCount,
  formatLabel,
  formatQuantity,
  formatValue,
} from "./elements.js";

const HEIGHT = 200;
const PLOT = { left: 56, rightMargin: 22, top: 10, bottom: HEIGHT - 22 };
const MIN_TRIMMED_POINT_COUNT = 6;
const selectedVersions = new Map(); // By selection key, so that a selection outlasts a new version.

// `counts` holds [state, count] pairs. The bar is full at `total`.
export function createStackedBar(counts, total, formatAmount = formatCount) {
  const createSegment = ([state, count]) =>
    createElement("span", {
      "data-state": state,
      title: `${formatLabel(state)}: ${formatAmount(count)}`,
      style: { width: `${(100 * count) / total}%` },
    });
  return createElement("div", { class: "bar" }, counts.map(createSegment));
}

export function createLegend(counts) {
  const createItem = ([state, count]) =>
    createElement(
      "li",
      {},
      createElement("i", { "data-state": state }),
      count !== null && createElement("b", {}, `${formatCount(count)} `),
      formatLabel(state),
    );
  return createElement("ul", { class: "legend" }, counts.map(createItem));
}

// Multiples of 1, 2 or 5 times a power of ten.
function listTicks(min, max, minStep) {
  const exactStep = Math.max((max - min) / 5, minStep);
  const power = 10 ** Math.floor(Math.log10(exactStep));
  const step = power * [1, 2, 5, 10].find((factor) => factor * power >= exactStep);
  const first = Math.ceil(min / step);
  const length = Math.floor(max / step) - first + 1;
  return Array.from({ length }, (_, index) => Number(((first + index) * step).toPrecision(12)));
}

function createScale(min, max, start, end) {
  return (value) =>
    max === min ? (start + end) / 2 : start + ((value - min) / (max - min)) * (end - start);
}

// All ticks of an axis get the same number of decimals.
function formatTick(value, ticks) {
  if (ticks.some((tick) => !/^[-.\d]{1,7}$/.test(tick))) return value.toExponential(2);
  return value.toFixed(Math.max(...ticks.map((tick) => String(tick).split(".")[1]?.length ?? 0)));
}

function createSpikeNote(spikes, min, max) {
  const values = spikes.map((spike) => spike.value);
  const [lowest, highest] = [Math.min(...values), Math.max(...values)];
  const extremes = [lowest < min && `down to ${formatValue(lowest)}`, highest > max && `up to ${formatValue(highest)}`];
  return createNote(`◆ ${formatQuantity(spikes.length, "value")} beyond the axis, ${extremes.filter(Boolean).join(", ")}`);
}

// The range of the values within three spreads of the central 90%, so that a spike leaves it.
// A plateau has no spread, so its own magnitude is a margin too.
function getAxisRange(points) {
  const means = points.map((point) => point.mean).sort((first, second) => first - second);
  const trimmedCount = means.length < MIN_TRIMMED_POINT_COUNT ? 0 : Math.ceil(means.length / 20);
  const [low, high] = [means[trimmedCount], means.at(-1 - trimmedCount)];
  const margin = Math.max(3 * (high - low), Math.abs(low), Math.abs(high));
  const values = points
    .flatMap((point) => [point.min, point.mean, point.max])
    .filter((value) => value >= low - margin && value <= high + margin);
  return [Math.min(...values), Math.max(...values)];
}

export function createCurve(curve, width, selectionKey = curve.name) {
  const right = width - PLOT.rightMargin;
  const points = curve.points.map(([first, last, mean, min, max]) => ({
    first, last, mean, min, max, version: (first + last) / 2,
  }));
  const [min, max] = getAxisRange(points);
  const padding = Math.max((max - min) * 0.08, Math.abs(max) * 1e-3) || 1;
  const getX = createScale(points[0].first, curve.latest_version, PLOT.left, right);
  const scaleY = createScale(min - padding, max + padding, PLOT.bottom, PLOT.top);
  const getY = (value) => Math.min(Math.max(scaleY(value), PLOT.top), PLOT.bottom);
  const spikes = points.flatMap((point) =>
    [...new Set([point.min, point.max])]
      .filter((value) => value < min - padding || value > max + padding)
      .map((value) => ({ version: point.version, value })),
  );
  const listCoordinates = (key) =>
    points.map((point) => `${getX(point.version)},${getY(point[key])}`);

  const readout = createElement("span");
  const marker = createSvgElement("circle", { r: 3.5 });
  const showValue = (first, last, value) => {
    const range =
      first === last
        ? `version ${formatCount(last)}`
        : `mean of ${formatCount(first)} to ${formatCount(last)}`;
    readout.replaceChildren(createElement("b", {}, formatValue(value)), ` ${range}`);
    marker.setAttribute("cx", getX((first + last) / 2));
    marker.setAttribute("cy", getY(value));
  };
  const findNearest = (getDistance) =>
    points.reduce((best, point) => (getDistance(point) < getDistance(best) ? point : best));
  const getSelected = () => {
    const version = selectedVersions.get(selectionKey) ?? curve.latest_version;
    return findNearest((point) => Math.abs(point.version - version));
  };
  const selectPoint = (point) => {
    if (point) {
      selectedVersions.set(selectionKey, point.version);
      showValue(point.first, point.last, point.mean);
    } else {
      selectedVersions.delete(selectionKey);
      showValue(curve.latest_version, curve.latest_version, curve.latest_value);
    }
  };
  const selectNearest = (event) => {
    const box = event.currentTarget.getBoundingClientRect();
    const x = ((event.clientX - box.left) / box.width) * width;
    selectPoint(findNearest((point) => Math.abs(getX(point.version) - x)));
  };
  const handleKey = (event) => {
    const index = points.indexOf(getSelected());
    const indexByKey = { ArrowLeft: Math.max(index - 1, 0), ArrowRight: index + 1, Home: 0, End: Infinity };
    if (!(event.key in indexByKey)) return;
    event.preventDefault();
    selectPoint(points[indexByKey[event.key]]);
  };
  selectPoint(selectedVersions.has(selectionKey) && getSelected());

  const chart = createSvgElement(
    "svg",
    {
      viewBox: `0 0 ${width} ${HEIGHT}`,
      role: "img",
      "aria-label": `${curve.name} by version; the arrow keys select a version`,
      tabindex: 0,
      "data-key": curve.name,
      onkeydown: handleKey,
      onpointerdown: selectNearest,
      onpointermove: selectNearest,
      // A touch leaves as soon as it ends.
      onpointerleave: (event) => event.pointerType === "mouse" && selectPoint(null),
    },
    listTicks(min - padding, max + padding, Number.MIN_VALUE).map((value, _, ticks) => {
      const y = getY(value);
      return [
        createSvgElement("line", { x1: PLOT.left, x2: right, y1: y, y2: y }),
        createSvgElement("text", { x: PLOT.left - 8, y: y + 4, "text-anchor": "end" }, formatTick(value, ticks)),
      ];
    }),
    listTicks(points[0].first, curve.latest_version, 1).map((version) =>
      createSvgElement("text", { x: getX(version), y: HEIGHT - 4, "text-anchor": "middle" }, formatCount(version)),
    ),
    createSvgElement("polygon", {
      points: [...listCoordinates("min"), ...listCoordinates("max").reverse()].join(" "),
    }),
    createSvgElement("polyline", { points: listCoordinates("mean").join(" ") }),
    spikes.map(({ version, value }) =>
      createSvgElement("path", { d: `M${getX(version)},${getY(value) - 5}l5,5l-5,5l-5,-5z` }),
    ),
    marker,
  );
  const caption = createElement("figcaption", {}, createElement("strong", {}, curve.name), readout);
  return createElement("figure", { style: { width: `${width}px` } }, caption, chart, spikes.length > 0 && createSpikeNote(spikes, min, max));
}
