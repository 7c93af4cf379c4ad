// The tables under the graph. They say what `baton explain RUN` says.

import { h } from "../lib/dom.js";
import { bytes, time, whole } from "../lib/format.js";
import { card, table } from "../lib/parts.js";

const MAX_STEPS = 10;
const MAX_WORKERS = 10;

const some = (number, format) => (number ? format(number) : "");
const bar = (value, max) => h("progress", { value, max: max || 1 });
/** The plan's words have names between backticks. */
const withNames = (words) => words.split("`").map((piece, place) => (place % 2 ? h("b", piece) : piece));

export function stepsCard({ steps }) {
  const columns = [
    ["Step", (step) => withNames(step.name), "prose"],
    ["Rows", (step) => some(step.rows, whole), "number"],
    ["Bytes", (step) => some(step.bytes, bytes), "number"],
    ["Network", (step) => some(step.network_bytes, bytes), "number"],
    ["Busy", (step) => time(step.busy_s), "number"],
    ["", (step) => bar(step.busy_s, steps[0].busy_s)],
  ];
  const note = steps.length > MAX_STEPS && h("span.quiet", `the dearest ${MAX_STEPS} of ${steps.length}`);
  return card("Where the time goes", note, table(columns, steps.slice(0, MAX_STEPS)));
}

export function workersCard({ workers }, absent) {
  const columns = [
    ["Worker", (worker) => worker.worker],
    ["Sent", (worker) => bytes(worker.network_bytes), "number"],
    ["Busy", (worker) => time(worker.busy_s), "number"],
    ["", (worker) => bar(worker.busy_s, workers[0].busy_s)],
  ];
  const median = time(workers[Math.floor(workers.length / 2)].busy_s);
  return card(
    "Slowest workers",
    h("span.quiet", `the median of ${workers.length} is ${median}`),
    table(columns, workers.slice(0, MAX_WORKERS)),
    absent.length > 0 && h("p.card-foot.bad", `No figures from ${absent.join(", ")}`),
  );
}

export function stageCard({ stages, edges }, id) {
  const { title, slowest, operators, rows, reading_s, busy_s } = stages[id];
  const sent = (field, format) => (operator) => some(edges[operator.edge]?.[field], format);
  const columns = [
    ["Operator", (operator) => withNames(operator.line), "tree"],
    ["Rows out", (operator) => whole(operator.rows_out), "number"],
    ["Bytes", sent("bytes", bytes), "number"],
    ["Network", sent("network_bytes", bytes), "number"],
    ["Waited", sent("blocked_s", time), "number"],
    ["Busy", (operator) => time(operator.busy_s), "number"],
    ["", (operator) => bar(operator.busy_s, busy_s)],
  ];
  const source = { line: title.replace(/^stage \d+, /, ""), rows_out: rows, busy_s: reading_s };
  const note = slowest && h("span.quiet", `slowest on ${slowest[0]}, with ${time(slowest[1])} of ${time(busy_s)}`);
  return card(`Stage ${id}`, note, table(columns, [source, ...operators]));
}
