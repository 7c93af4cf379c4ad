// The graph as SVG. A version has one colour, on the stages that work on it and on its markers.

import { h, s } from "../lib/dom.js";
import { bytes, count, roughly, span, time, whole } from "../lib/format.js";
import { layOut } from "./layers.js";

const NODE_WIDTH = 160;
const MARGIN = 36;
/** Below this scale the words cannot be read, so a wider graph scrolls. */
const LEAST_SCALE = 0.72;
const MAX_STEP_LINES = 6;
const MAX_MARKERS = 3;
const BEAD_GAP = 19;
const HUES = 6;
const LOOP_END = "the state, at `Loop End`";
const PREPARED = "for the loop `prepared tables`";

export function drawing(view) {
  const { nodes, links, loopEnd } = shapes(view);
  if (!nodes.length) return h("p.empty.quiet", "This workflow does nothing here.");
  const size = layOut(nodes, links);
  const sources = nodes.filter((node) => node.stage?.when === "in_loop" && node.layer === 0);
  const hasBackEdge = loopEnd && sources.length > 0;
  const top = MARGIN + (hasBackEdge ? 16 : 0);
  const [width, height] = [size.width + 2 * MARGIN, size.height + top + MARGIN / 2];
  const slow = view.isLive ? view.trends.slowChannel(view.ids) : undefined;
  const busiest = Math.max(...nodes.map((node) => node.stage?.busy_s ?? 0));
  const room = document.getElementById("view").clientWidth - 4;
  const shownWidth = Math.max(width * LEAST_SCALE, Math.min(width, room));
  return s(
    "svg.graph",
    { viewBox: `${-MARGIN} ${-top} ${width} ${height}`, width: shownWidth, class: view.isLive && "live" },
    s("g", hasBackEdge && backEdge(loopEnd, sources, 22 - top)),
    s(
      "g",
      links.map((link) => drawLink(link, view, slow)),
    ),
    s(
      "g",
      nodes.map((node) => (node.stage ? drawStage(node, view, busiest, slow) : drawEnd(node))),
    ),
    s("g", view.isLive && links.map(drawMarkers)),
  );
}

export function legend() {
  const line = (kind, words) => h("span", s("svg", s("path.link", { class: kind, d: "M0 7H26" })), words);
  return h(
    "div.legend",
    h("span", s("svg", chip(13, 7, "2", 1, 14)), "markers in flight, in their version's colour"),
    line("network", "over the network"),
    line("local", "within a worker"),
    line("network pressed", "back-pressure"),
    line("network slow", "slow channel"),
  );
}

/** A node for each stage, and for each place where rows leave the stages. */
function shapes({ explanation: { stages, edges }, ids }) {
  const nodes = new Map();
  for (const id of ids) {
    const steps = stepNames(stages[id]);
    nodes.set(id, { id, stage: stages[id], steps, width: NODE_WIDTH, height: 62 + 16 * steps.length });
  }
  const end = (name) => nodes.get(name) ?? nodes.set(name, { name, width: NODE_WIDTH, height: 44 }).get(name);
  const links = [];
  for (const [id, edge] of edges.entries()) {
    if (!ids.includes(edge.from)) continue;
    const targets = edge.readers.map((reader) => (ids.includes(reader) ? nodes.get(reader) : end(PREPARED)));
    if (edge.end) targets.push(end(edge.is_feedback ? LOOP_END : edge.end));
    for (const to of new Set(targets)) links.push({ id, edge, from: nodes.get(edge.from), to });
  }
  return { nodes: [...nodes.values()], links, loopEnd: nodes.get(LOOP_END) };
}

function stepNames(stage) {
  const steps = [stage.input, ...stage.operators.map(({ step }) => step)].filter(Boolean);
  const names = [...new Set(steps.map((step) => step.replace(/^step /, "").replaceAll("`", "")))];
  const shown = names.length > MAX_STEP_LINES ? MAX_STEP_LINES - 1 : names.length;
  return [...names.slice(0, shown), ...(shown < names.length ? [`and ${names.length - shown} more`] : [])];
}

function drawStage({ id, stage, steps, x, y, width, height }, { isLive, selected, select }, busiest, slow) {
  const { oldest, newest } = stage.progress ?? {};
  const isAtWork = isLive && oldest <= newest;
  const label = stage.when === "once" ? "at work" : `v${span(oldest, newest)}`;
  const onkeydown = (event) => event.key === "Enter" && select(id);
  const kinds = [id === selected && "selected", slow?.stage === id && "slow", !stage.slowest && "unused"];
  return s(
    "g.stage",
    { transform: `translate(${x} ${y - height / 2})`, class: kinds, tabindex: 0, onclick: () => select(id), onkeydown },
    s("title", stage.title),
    s("rect.box", { width, height, rx: 9 }),
    s("text.name", { x: 11, y: 20 }, `Stage ${id}`),
    isAtWork
      ? chip(width - 9 - chipWidth(label) / 2, 16, label, oldest)
      : s("text.small.right", { x: width - 11, y: 20 }, atRest(stage)),
    steps.map((step, line) => s("text.step", { x: 11, y: 40 + 16 * line }, cut(step, 20))),
    s("text.small", { x: 11, y: height - 17 }, `${roughly(stage.rows)} rows`),
    s("text.small.right", { x: width - 11, y: height - 17 }, time(stage.busy_s)),
    s("rect.track", { x: 11, y: height - 11, width: width - 22, height: 4, rx: 2 }),
    s("rect.fill", { x: 11, y: height - 11, width: ((width - 22) * stage.busy_s) / busiest || 0, height: 4, rx: 2 }),
  );
}

function atRest({ when, progress, slowest }) {
  if (!progress) return slowest ? "done" : "not run";
  if (when === "once") return progress.oldest > 0 ? "done" : "stopped";
  return progress.oldest > 1 ? `did v${progress.oldest - 1}` : "stopped";
}

/** Its name is such as ``the sink `review_queue` ``. */
function drawEnd({ name, x, y, width, height }) {
  const [kind, title] = name.split("`");
  return s(
    "g.end",
    { transform: `translate(${x} ${y - height / 2})` },
    s("title", name),
    s("rect.box", { width, height, rx: 22 }),
    s("text.small.middle", { x: width / 2, y: 17 }, kind),
    s("text.name.middle", { x: width / 2, y: 32 }, cut(title, 19)),
  );
}

function drawLink({ id, edge, from, to, lanes }, { isLive, trends }, slow) {
  let [x, y] = [from.x + from.width, from.y];
  let path = `M${x} ${y}`;
  for (const next of [...lanes, { ...to, width: 0 }]) {
    path += `C${(x + next.x) / 2} ${y} ${(x + next.x) / 2} ${next.y} ${next.x} ${next.y}h${next.width}`;
    [x, y] = [next.x + next.width, next.y];
  }
  const kinds = [
    edge.crosses_network ? "network" : "local",
    isLive && trends.backPressure(id) > 0 && "pressed",
    slow?.stage === edge.from && edge.crosses_network && "slow",
  ];
  const figures = `${whole(edge.rows)} rows, ${bytes(edge.bytes)}; ${bytes(edge.network_bytes)} over the network`;
  const title = s("title", `${figures}; lanes waited ${time(edge.blocked_s)} for credit`);
  return s("g", s("path.link", { d: path, class: kinds }, title), arrow(x, y));
}

/** Beads on the link's last curve, the oldest next to the receiver. */
function drawMarkers({ edge, from, to, lanes }) {
  const last = lanes.at(-1) ?? from;
  const [left, width, height] = [last.x + last.width, to.x - last.x - last.width, to.y - last.y];
  const gap = BEAD_GAP / Math.hypot(0.8 * width, 1.25 * height);
  const bead = ([version, senders], place) => {
    const t = 0.82 - place * gap;
    const [x, y] = [left + width * (1.5 * t * (1 - t) + t ** 3), last.y + height * t * t * (3 - 2 * t)];
    const title = s("title", `Close(${version}) from ${count(senders, "worker")}`);
    return s("g.marker", title, chip(x, y, String(senders), version));
  };
  return s("g", edge.markers.slice(0, MAX_MARKERS).map(bead));
}

/** `Open` starts every stage. It is drawn to the first ones only. */
function backEdge(loopEnd, sources, top) {
  const right = loopEnd.x + loopEnd.width;
  const start = `M${right} ${loopEnd.y}h12q12 0 12 -12V${top + 12}q0 -12 -12 -12`;
  const path = ({ x, y }) => `${start}H${x - 12}q-12 0 -12 12V${y - 12}q0 12 12 12H${x}`;
  return [
    sources.map((source) => [s("path.link.back", { d: path(source) }), arrow(source.x, source.y)]),
    s("text.small.middle", { x: (right + sources[0].x) / 2, y: top - 7 }, "Open(version, state), to every worker"),
  ];
}

/** A version in its colour, outside the graph. */
export const versionChip = (version) => h("span.version", { class: `hue-${version % HUES}` }, `v${version}`);

const arrow = (x, y) => s("path.arrow", { d: `M${x} ${y}l-8 -4.5v9z` });
const cut = (words, most) => (words.length > most ? `${words.slice(0, most - 1)}…` : words);
const chipWidth = (label) => 12 + 6.4 * label.length;

function chip(x, y, label, version, height = 17) {
  const width = chipWidth(label);
  return s(
    "g.chip",
    { class: `hue-${version % HUES}` },
    s("rect", { x: x - width / 2, y: y - height / 2, width, height, rx: height / 2 }),
    s("text.middle", { x, y: y + 3.6 }, label),
  );
}
