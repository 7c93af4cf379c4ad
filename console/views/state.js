// The tab that plots the saved state over the versions.

import { get, hasEnded, poll } from "../lib/api.js";
import { h } from "../lib/dom.js";
import { count, isNumber, text, whole } from "../lib/format.js";
import { card, dataTable, empty } from "../lib/parts.js";
import { plot } from "../lib/plot.js";

const GAP_MS = 500;
/** The oldest versions are left out beyond either of these. */
const MAX_VERSIONS = 2000;
const MAX_HISTORY_ROWS = 500_000;
const MAX_LINES = 1000;
const MAX_TABLE_ROWS = 500;

export async function state({ place, signal, draw, live, tables }) {
  if (!tables.state.length) return draw(h("div.card", empty("This workflow has no state.")));
  const rowsIn = (saved) => Object.values(saved.tables).reduce((sum, rows) => sum + rows.length, 1);
  const pointed = new Map();
  let history = [];
  let from = Math.max(1, live.status.saved_version - MAX_VERSIONS + 1);
  let cards = () => [];
  const redraw = () => draw(cards({ pointed, redraw }));
  let isBehind = false;
  await poll(
    () => (isBehind ? 0 : GAP_MS),
    signal,
    async () => {
      const { status, versions } = await get(["runs", place.run, "state"], { from }, signal);
      if (versions.length) {
        const room = Math.min(MAX_VERSIONS, Math.ceil(MAX_HISTORY_ROWS / rowsIn(versions.at(-1))));
        history = [...history, ...versions].slice(-room);
        from = versions.at(-1).version + 1;
        // What would only be dropped again is not fetched.
        if (from <= status.saved_version - room) [history, from] = [[], status.saved_version - room + 1];
        if (history.length) {
          const prepared = tables.state.map((outline) => tableCard(outline, history));
          cards = (pointer) => prepared.map((make) => make(pointer));
          redraw();
        }
      }
      isBehind = from <= status.saved_version;
      return isBehind || !hasEnded(status);
    },
  );
}

/** Works out the lines once, and gives what draws them: that is done again whenever the pointer moves. */
function tableCard({ name, columns, is_rule_set }, history) {
  const newest = history.at(-1);
  const rows = newest.tables[name];
  const lengths = is_rule_set ? [] : history.map((saved) => keyLength(columns, saved.tables[name]));
  const key = is_rule_set ? ["rule_id"] : columns.slice(0, Math.max(...lengths));
  const hasNumbers = (column) => history.some((saved) => saved.tables[name].some((row) => isNumber(row[column])));
  const values = columns.filter((column) => !key.includes(column) && hasNumbers(column));
  const plots = values.map((column) => ({ title: column, lines: linesOf(history, name, key, column) }));
  const sizes = history.map(({ version, tables }) => [version, tables[name].length]);
  plots.push({ title: "number of rows", lines: [{ name: "", points: sizes }] });
  const changes = ({ lines }) => lines.some(({ points }) => points.some(([, value]) => value !== points[0][1]));
  const shown = plots.some(changes) ? plots.filter(changes) : plots.slice(0, 1);
  const flat = plots.filter((plot) => !shown.includes(plot)).map(({ title }) => title);

  const lines = key.length ? `a line for each ${key.join(" and ")}` : "one row";
  const unchanged = flat.length ? ` · unchanged: ${flat.join(", ")}` : "";
  const note = `${lines} · versions ${history[0].version} to ${newest.version}${unchanged}`;
  const listed = rows.slice(0, MAX_TABLE_ROWS);
  const cutOff = listed.length < rows.length ? `, of which the first ${listed.length} are shown` : "";
  return ({ pointed, redraw }) => {
    const figure = ({ title, lines }) => {
      const id = `${name}.${title}`;
      const point = (at) => {
        pointed.set(id, at);
        redraw();
      };
      const drawn = lines.length > MAX_LINES ? lines.toSorted(byEnd).slice(-MAX_LINES) : lines;
      const limit = drawn !== lines && ` · the newest ${whole(MAX_LINES)} of ${count(lines.length, "line")}`;
      return h("figure", h("figcaption", title, h("span.quiet", limit)), plot(drawn, pointed.get(id), point));
    };
    const listing = h(
      "div.listing",
      h("div.caption", `version ${newest.version}: ${count(rows.length, "row")}${cutOff}`),
      dataTable(columns, listed),
    );
    return card(name, h("span.quiet", note), h("div.plots", shown.map(figure), listing));
  };
}

const byEnd = (a, b) => a.points.at(-1)[0] - b.points.at(-1)[0];
const keyLengths = new WeakMap();

/** A state table declares no key. It is taken to be the fewest leading columns that tell the rows apart. */
function keyLength(columns, rows) {
  const isKey = (length) =>
    new Set(rows.map((row) => text(columns.slice(0, length).map((column) => row[column])))).size === rows.length;
  if (!keyLengths.has(rows)) keyLengths.set(rows, [...columns.keys()].find(isKey) ?? columns.length);
  return keyLengths.get(rows);
}

function linesOf(history, table, key, column) {
  const lines = new Map();
  for (const { version, tables } of history) {
    for (const row of tables[table]) {
      const name = key.map((column) => `${column} ${text(row[column])}`).join(", ");
      if (!lines.has(name)) lines.set(name, { name, points: [] });
      if (isNumber(row[column])) lines.get(name).points.push([version, Number(row[column])]);
    }
  }
  return [...lines.values()].filter((line) => line.points.length);
}
