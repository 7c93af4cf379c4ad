// The tab that plots the saved state over the versions, and lists that of one.

import { download, firstVersion, savedState } from "../lib/api.js";
import { h } from "../lib/dom.js";
import { count, whole } from "../lib/format.js";
import { followHistory, linesOf, shapeOf } from "../lib/history.js";
import { card, dataTable, empty, versionPicker } from "../lib/parts.js";
import { plot } from "../lib/plot.js";

const MAX_LINES = 1000;
const MAX_TABLE_ROWS = 500;

export async function state({ place, signal, draw, live, tables }) {
  if (!tables.state.length) return draw(h("div.card", empty("This workflow has no state.")));
  const version = place.number("version", Infinity, firstVersion(live.status), live.status.saved_version);
  // Unless a version is picked, the tables follow the run.
  const picked = place.query.version && { version, tables: await savedState(place.run, version, signal) };
  const pointed = new Map();
  await followHistory(live.status, signal, (history) => {
    const listed = picked || history.at(-1);
    const save = (name) => download(place.run, { table: `state/${name}`, version: listed.version }, signal);
    const cards = tables.state.map((outline) => tableCard(outline, history, listed, save));
    const status = { ...live.status, saved_version: history.at(-1).version };
    const redraw = () =>
      draw(
        h(
          "div.toolbar",
          versionPicker("Tables of version", "version", place.with({ version: listed.version }), status),
        ),
        cards.map((make) => make({ pointed, redraw })),
      );
    redraw();
  });
}

/** Works out the lines once, and gives what draws them: that is done again whenever the pointer moves. */
function tableCard(outline, history, saved, save) {
  const { name, columns } = outline;
  const [newest, rows] = [history.at(-1), saved.tables[name]];
  const { key, values } = shapeOf(outline, history);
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
      h("div.caption", `version ${saved.version}: ${count(rows.length, "row")}${cutOff}`),
      dataTable(columns, listed),
    );
    const tools = [h("span.quiet", note), h("button", { onclick: () => save(name) }, "Download")];
    return card(name, tools, h("div.plots", shown.map(figure), listing));
  };
}

const byEnd = (a, b) => a.points.at(-1)[0] - b.points.at(-1)[0];
