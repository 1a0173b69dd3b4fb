// Draws the plots in the timeline section's data-plots attribute (see ReportPage.formatPlotJson)
// on one shared time axis, with a shaded band for each fault.
"use strict";

const FAULT_HUES = { crash: 355, restart: 30, pause: 55, partition: 215, "packet-loss": 170, "clock-offset": 280 };
const TIME_INCREMENTS = [0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 5, 10, 15, 30]
  .concat([1, 2, 5, 10, 15, 30, 60, 120, 360, 1440, 14400, 144000].map((minutes) => minutes * 60));

const section = document.getElementById("timeline");
const { plots, bands } = JSON.parse(section.dataset.plots);
const fullRange = computeFullRange();
const charts = [];

function computeFullRange() {
  const min = Math.min(...plots.map((plot) => plot.times[0]));
  const max = Math.max(...plots.map((plot) => plot.times.at(-1)));
  const margin = Math.max((max - min) / 100, 0.001);
  return { min: min - margin, max: max + margin };
}

function getColor(name) {
  return getComputedStyle(section).getPropertyValue(`--${name}`);
}

function getBandColor(kind) {
  return `hsl(${FAULT_HUES[kind] ?? 0} 85% 50% / 0.16)`;
}

function formatNumber(value) {
  return value == null ? "" : value.toLocaleString("en-US", { maximumFractionDigits: Math.abs(value) < 100 ? 3 : 0 });
}

function formatSeconds(seconds) {
  return seconds == null ? "" : `${seconds.toLocaleString("en-US", { maximumFractionDigits: 3 })} s`;
}

function setTimeRange(range) {
  charts.forEach((chart) => chart.setScale("x", range));
  const digits = range.max - range.min < 10 ? 3 : 0;
  const [start, end] = [range.min, range.max].map((seconds) => formatSeconds(Number(seconds.toFixed(digits)) + 0));
  document.getElementById("time-range").textContent = range === fullRange ? "the whole run" : `${start} to ${end}`;
}

function zoomToSelection(chart) {
  const { left, width } = chart.select;
  if (width > 0) {
    setTimeRange({ min: chart.posToVal(left, "x"), max: chart.posToVal(left + width, "x") });
    charts.forEach((other) => other.setSelect({ width: 0, height: 0 }, false));
  }
}

function drawBands(chart) {
  const { left, top, width, height } = chart.bbox;
  chart.ctx.save();
  for (const band of bands) {
    const start = Math.max(left, chart.valToPos(band.start, "x", true));
    const end = Math.min(left + width, chart.valToPos(band.end ?? fullRange.max, "x", true));
    if (start <= end) {
      chart.ctx.fillStyle = getBandColor(band.kind);
      chart.ctx.fillRect(start, top, Math.max(1, end - start), height);
    }
  }
  chart.ctx.restore();
}

function drawRowLabels(chart) {
  chart.ctx.save();
  Object.assign(chart.ctx, { fillStyle: getColor("text"), textAlign: "left", textBaseline: "bottom" });
  chart.series.slice(1).forEach((series, row) => {
    chart.ctx.fillText(series.label, chart.bbox.left + 4, chart.valToPos(row - 0.2, "y", true));
  });
  chart.ctx.restore();
}

function showFaultsAtCursor(chart) {
  const time = chart.cursor.left < 0 ? NaN : chart.posToVal(chart.cursor.left, "x");
  document.getElementById("cursor-faults").textContent = bands
    .filter((band) => band.start <= time && time <= (band.end ?? Infinity))
    .map((band) => band.label)
    .join("; ");
}

// Returns the uPlot options that depend on the plot's style.
function getStyleOptions(plot) {
  switch (plot.style) {
    case "LOGARITHMIC":
      return {
        height: 190,
        scale: { distr: 3, range: (_, min, max) => uPlot.rangeLog(min ?? 1, max ?? 10, 10, true) },
        axis: { splits: (_, __, min, max) => listPowersOfTen(min, max) },
      };
    case "STEPS":
      return {
        height: 130,
        scale: { range: (_, __, max) => [0, 1.05 * max + 0.25] },
        axis: { incrs: [0, 1, 2, 3, 4, 5, 6].flatMap((power) => [1, 2, 5].map((digit) => digit * 10 ** power)), space: 15 },
        series: { paths: uPlot.paths.stepped({ align: 1 }), width: 2 },
      };
    case "MARKERS":
      return {
        height: 50 + 32 * plot.series.length,
        scale: { dir: -1, range: [-0.8, plot.series.length - 0.7] },
        axis: { incrs: [1], space: 1, values: (_, splits) => splits.map(() => "") },
        series: { width: 8 },
        draw: [drawRowLabels],
      };
    default:
      return { height: 190, scale: { range: (_, min, max) => uPlot.rangeNum(Math.min(0, min), max || 1, 0.1, true) } };
  }
}

function listPowersOfTen(min, max) {
  const first = Math.round(Math.log10(min));
  return Array.from({ length: Math.round(Math.log10(max)) - first + 1 }, (_, index) => 10 ** (first + index));
}

// A value without a neighbour has no line segment, so it needs a marker.
function listIsolatedIndexes(values) {
  return [...values.keys()].filter((index) => values[index] != null && values[index - 1] == null && values[index + 1] == null);
}

function createChart(plot) {
  const style = getStyleOptions(plot);
  const options = {
    title: plot.title,
    width: section.clientWidth,
    height: style.height,
    legend: { show: plot.style !== "MARKERS" },
    cursor: { y: false, drag: { setScale: false, dist: 4 }, sync: { key: "time", filters: { pub: isHoverEvent } } },
    scales: { x: { time: false }, y: style.scale },
    axes: [
      { size: 30, space: 80, incrs: TIME_INCREMENTS, values: (_, splits) => splits.map(formatSeconds) },
      { size: 72, values: (_, splits) => splits.map(formatNumber), ...style.axis },
    ],
    series: [
      { label: "time", value: (_, seconds) => formatSeconds(seconds) },
      ...plot.series.map((series) => ({
        label: series.label,
        stroke: getColor(series.color),
        width: 1.3,
        points: { show: true, size: 4, fill: getColor(series.color), filter: listIsolatedIndexes(series.values) },
        value: (_, value) => formatNumber(value),
        ...style.series,
      })),
    ],
    hooks: { drawClear: [drawBands], draw: style.draw ?? [], setSelect: [zoomToSelection], setCursor: [showFaultsAtCursor] },
  };
  return new uPlot(options, [plot.times, ...plot.series.map((series) => series.values)], section);
}

// Only the cursor is synchronized by uPlot; setTimeRange synchronizes the zoom.
function isHoverEvent(type) {
  return type === "mousemove";
}

function showFaultLegend() {
  for (const kind of new Set(bands.map((band) => band.kind))) {
    const entry = document.createElement("span");
    entry.textContent = kind;
    entry.style.background = getBandColor(kind);
    document.getElementById("fault-legend").append(entry);
  }
}

charts.push(...plots.map(createChart));
setTimeRange(fullRange);
showFaultLegend();
section.addEventListener("dblclick", () => setTimeRange(fullRange));
document.getElementById("reset-zoom").addEventListener("click", () => setTimeRange(fullRange));
window.addEventListener("resize", () => {
  charts.forEach((chart) => chart.setSize({ width: section.clientWidth, height: chart.height }));
});
