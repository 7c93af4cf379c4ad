// A plot of lines over the versions.

import { s } from "./dom.js";
import { roughly } from "./format.js";

const [WIDTH, HEIGHT] = [620, 270];
const [LEFT, RIGHT, TOP, BOTTOM] = [58, 606, 26, 244];
export const HUES = 6;

/**
 * A line is `{name, points: [[version, number]]}`. `pointed` is `{line, version}` or undefined, and `point` is told
 * when the pointer changes it.
 */
export function plot(lines, pointed, point) {
  const [versions, values] = [0, 1].map((axis) => extent(lines, axis));
  const room = (values[1] - values[0]) * 0.05 || Math.abs(values[0]) * 0.1 || 1;
  const [low, high] = [values[0] - room, values[1] + room];
  const x = (version) => LEFT + ((version - versions[0]) / (versions[1] - versions[0] || 1)) * (RIGHT - LEFT);
  const y = (value) => BOTTOM - ((value - low) / (high - low)) * (BOTTOM - TOP);
  const valueAt = (line, version) => lines[line]?.points.find(([at]) => at === version)?.[1];

  const onpointermove = ({ clientX, clientY, currentTarget }) => {
    const at = new DOMPoint(clientX, clientY).matrixTransform(currentTarget.getScreenCTM().inverse());
    const fraction = Math.max(0, Math.min(1, (at.x - LEFT) / (RIGHT - LEFT)));
    const version = Math.round(versions[0] + fraction * (versions[1] - versions[0]));
    const distances = lines.map((_, line) => Math.abs(y(valueAt(line, version) ?? Infinity) - at.y));
    const line = distances.indexOf(Math.min(...distances));
    if (line !== pointed?.line || version !== pointed?.version) point({ line, version });
  };
  const value = pointed && valueAt(pointed.line, pointed.version);
  const path = ({ points }, line) => {
    // The pen is lifted where a row is missing. A lone point is a line of no length, which its round ends show.
    const move = ([version, value], place) =>
      `${points[place - 1]?.[0] === version - 1 ? "L" : "M"}${x(version).toFixed(1)} ${y(value).toFixed(1)}h0`;
    const mood = value === undefined ? lines.length > 12 && "crowded" : line === pointed.line ? "pointed" : "faded";
    return s("path.line", { d: points.map(move).join(""), class: [`hue-${line % HUES}`, mood] });
  };
  const gridLine = (tick) => [
    s("path.grid", { d: `M${LEFT} ${y(tick)}H${RIGHT}` }),
    s("text.small.right", { x: LEFT - 8, y: y(tick) + 4 }, label(tick)),
  ];
  const versionTicks = ticks(versions[0], versions[1]).filter(Number.isInteger);
  return s(
    "svg.plot",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, onpointermove, onpointerleave: () => point(undefined) },
    s("g", ticks(low, high).map(gridLine)),
    s(
      "g",
      versionTicks.map((tick) => s("text.small.middle", { x: x(tick), y: BOTTOM + 18 }, `v${tick}`)),
    ),
    s("g", lines.map(path)),
    value === undefined && lines.length <= HUES && s("text.small.right", { x: RIGHT, y: 14 }, lines.map(legend)),
    value !== undefined && [
      s("circle.spot", { cx: x(pointed.version), cy: y(value), r: 4 }),
      s(
        "text.readout.right",
        { x: RIGHT, y: 14 },
        `${lines[pointed.line].name} in version ${pointed.version}: ${value}`,
      ),
    ],
  );
}

const legend = ({ name }, line) => s("tspan.key", { class: `hue-${line}`, dx: 12 }, name);

function extent(lines, axis) {
  const widen = ([least, most], point) => [Math.min(least, point[axis]), Math.max(most, point[axis])];
  return lines.reduce((soFar, line) => line.points.reduce(widen, soFar), [Infinity, -Infinity]);
}

/** About five round numbers. */
function ticks(low, high) {
  const rough = (high - low) / 6 || 1;
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = [1, 2, 5, 10].map((factor) => factor * power).find((step) => step >= rough);
  const first = Math.ceil(low / step);
  const length = Math.min(8, Math.floor(high / step) - first + 1);
  const round = Array.from({ length }, (_, place) => Number(((first + place) * step).toPrecision(15)));
  return [...new Set(round)].filter((tick) => low <= tick && tick <= high);
}

/** Short, where that loses nothing. */
const label = (tick) => (Math.abs(tick) >= 1e4 && Number(tick.toPrecision(3)) === tick ? roughly(tick) : String(tick));
