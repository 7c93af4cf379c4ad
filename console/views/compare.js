// The tab that puts other runs beside this one: their state on one plot, and the rows in which a sink differs.

import { compute, editsOf, get, hasEnded, hasSaved, outcomeOf, poll } from "../lib/api.js";
import { h } from "../lib/dom.js";
import { identity, text } from "../lib/format.js";
import { followHistory, linesOf, shapeOf } from "../lib/history.js";
import { card, chooser, duration, empty, form, phase, table } from "../lib/parts.js";
import { Place } from "../lib/place.js";
import { HUES, plot } from "../lib/plot.js";

const PAGE_ROWS = 200;
const DIFF_GAP_MS = 1000;
/** The names under which an address has the columns of the key. */
const KEY_NAMES = ["key", "key2", "key3", "key4", "key5", "key6", "key7", "key8"];
const TONES = { entered: "added", left: "removed", changed: "changed" };

export async function compare({ place, signal, draw, live, tables }) {
  const named = (place.query.with ?? live.status.parent?.run ?? "").split(/[\s,]+/).filter(Boolean);
  const found = await Promise.all(named.map((id) => outcomeOf(get(["runs", id], {}, signal))));
  const statuses = [live.status, ...found.flatMap(({ value }) => value ?? [])];
  const runs = statuses.map((status) => ({ status, history: [] }));
  const other = place.choice(
    "other",
    statuses.slice(1).map((status) => status.id),
  );
  const sink = tables.sinks.find(({ name }) => name === place.query.sink) ?? tables.sinks[0];
  const key = sink ? keyIn(place, sink) : [];
  const keyPlaces = KEY_NAMES.map((name, at) => [name, key[at]]);
  const here = place.with({ other, sink: sink?.name, ...Object.fromEntries(keyPlaces) });
  let [pointed, differences, shownRows] = [undefined, undefined, PAGE_ROWS];
  const showMore = () => redraw((shownRows *= 2));
  const point = (at) => {
    pointed = at;
    redraw();
  };
  const redraw = () =>
    draw(
      card(
        "Runs",
        form(
          "finder",
          (fields) => place.with(fields).go(),
          h("input.long", { name: "with", value: named.join(", "), placeholder: "ids", "aria-label": "Other runs" }),
          h("button", "Compare"),
        ),
        table(
          RUNS,
          runs.map(({ status, edits }) => ({ ...status, edits })),
        ),
        found.map(({ refusal }) => refusal && h("p.card-foot.bad", refusal)),
      ),
      tables.state.length > 0 && runs[0].history.length > 0 && plotCard(place, tables.state, runs, pointed, point),
      other && sink && differenceCard(here, tables.sinks, sink, statuses, differences, shownRows, showMore),
    );
  const follow = (run) =>
    followHistory(run.status, signal, (history, status) => redraw(Object.assign(run, { history, status })), runs.length);
  const findEdits = async (run) => redraw((run.edits = await editsOf(run.status, signal)));
  const diff = async () => {
    const pair = [other, place.run].map((id) => runs.find(({ status }) => status.id === id).status);
    const title = `From ${pair.map(({ id, saved_version }) => `version ${saved_version} of ${id}`).join(" to ")}`;
    const lacking = pair.find((status) => !hasSaved(status));
    if (lacking) redraw((differences = { refusal: `run ${lacking.id} has no saved version` }));
    else if (title !== differences?.title) {
      const query = { key, version: pair[0].saved_version, other_version: pair[1].saved_version };
      const outcome = await outcomeOf(compute(["runs", other, "sinks", sink.name, "diff", place.run], query, signal));
      redraw((differences = { ...outcome, title }));
    }
    return !pair.every(hasEnded);
  };
  redraw();
  await Promise.all([other && sink && poll(DIFF_GAP_MS, signal, diff), ...runs.map(follow), ...runs.map(findEdits)]);
}

/** The columns that the address names, each once. */
function keyIn(place, sink) {
  const further = KEY_NAMES.slice(1).map((name) => place.query[name]);
  const first = place.choice("key", [sink.key, ...sink.columns]);
  return [...new Set([first, ...further.filter((column) => sink.columns.includes(column))])];
}

const RUNS = [
  ["", (_, position) => h("span.swatch", { class: `hue-${position % HUES}` })],
  ["Run", (run) => h("a", { href: new Place(run.id, "state").href }, run.id)],
  ["Parameters", (run) => run.settings],
  ["Edited", (run) => run.edits],
  ["Phase", phase],
  ["Duration", duration, "number"],
  ["", () => "", "spare"],
];

/** One number of the state, with a line for each run. */
function plotCard(place, outlines, runs, pointed, point) {
  const outline = outlines.find(({ name }) => name === place.query.table) ?? outlines[0];
  const { key, values } = shapeOf(outline, ...runs.map(({ history }) => history));
  const column = place.choice("column", values);
  const all = runs.map(({ history }) => linesOf(history, outline.name, key, column));
  const rows = all[0].map(({ name }) => name);
  const here = place.with({ table: outline.name, column, row: place.choice("row", rows) });
  const lines = runs.map(({ status }, run) => ({
    name: status.id,
    points: all[run].find(({ name }) => name === here.query.row)?.points ?? [],
  }));
  const tools = [
    chooser(
      "Table",
      "table",
      here,
      outlines.map(({ name }) => name),
    ),
    chooser("Column", "column", here, values),
    key.length > 0 && chooser("Row", "row", here, rows),
  ];
  return card("One plot", tools, column ? h("div.plots", plot(lines, pointed, point)) : empty("It has no numbers."));
}

function differenceCard(here, sinks, sink, statuses, differences, shownRows, showMore) {
  const tools = [
    chooser(
      "From",
      "other",
      here,
      statuses.slice(1).map(({ id }) => id),
    ),
    chooser(
      "Sink",
      "sink",
      here,
      sinks.map(({ name }) => name),
    ),
    chooser("Key", "key", here, sink.columns),
    // One more than are chosen, which may be left empty.
    KEY_NAMES.slice(1, Math.min(KEY_NAMES.filter((name) => here.query[name]).length + 1, sink.columns.length)).map(
      (name) => chooser("and", name, here.with({ [name]: here.query[name] ?? "" }), ["", ...sink.columns]),
    ),
  ];
  const frame = (...body) => card("Differences", tools, body);
  if (!differences?.value) return frame(differences ? h("p.empty.bad", differences.refusal) : empty("Comparing…"));
  const all = differences.value;
  const cell =
    (column) =>
    ({ before, after }) => {
      // A column that only one run has is not compared.
      const values = [before, after].filter((row) => row && Object.hasOwn(row, column)).map((row) => row[column]);
      const [old, now] = values.map(text);
      return new Set(values.map(identity)).size > 1 ? [h("del", old), " ", h("ins", now)] : old;
    };
  const columns = [
    ["", ({ change }) => h("span.pill", { class: TONES[change] }, change)],
    ...sink.columns.map((column) => [column, cell(column)]),
  ];
  const tallies = Object.keys(TONES).map((change) => `${all.filter((row) => row.change === change).length} ${change}`);
  const limit = all.length > shownRows ? [`the first ${shownRows} are shown`] : [];
  return frame(
    h("p.card-foot", [differences.title, ...tallies, ...limit].join(" · ")),
    all.length > 0 && table(columns, all.slice(0, shownRows)),
    all.length > shownRows && h("p.card-foot", h("button", { onclick: showMore }, "Show more")),
  );
}
