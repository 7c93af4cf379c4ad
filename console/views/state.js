// The tab that plots the saved state over the versions, and lists that of one.

import { download, outcomeOf, savedState } from "../lib/api.js";
import { h } from "../lib/dom.js";
import { count, whole } from "../lib/format.js";
import { countChanges, followHistory, linesOf, shapeOf } from "../lib/history.js";
import { card, dataTable, empty, refused, versionPicker } from "../lib/parts.js";
import { Place } from "../lib/place.js";
import { plot } from "../lib/plot.js";

const MAX_LINES = 1000;
const MAX_TABLE_ROWS = 500;

export async function state({ place, signal, draw, live, tables }) {
  if (!tables.state.length) return draw(h("div.card", empty("This workflow has no state.")));
  const toolbar = (version, status) =>
    h("div.toolbar", versionPicker("Tables of version", "version", place.with({ version }), status));
  const picked = place.number("version");
  const { value, refusal } = picked === undefined ? {} : await outcomeOf(savedState(place.run, picked, signal));
  if (refusal) return live.follow(() => draw(toolbar(picked, live.status), refused(refusal)));
  let listed = value && { version: picked, tables: value };
  // The address may be ahead of what is drawn.
  const save = (name) =>
    download(place.run, { table: `state/${name}`, version: Place.current().query.version ?? listed.version });
  const pointed = new Map();
  await followHistory(live.status, signal, (history, status) => {
    if (!history.length) return;
    // Unless a version is picked, or is being typed, the tables follow the run.
    if (!listed || !(picked || document.activeElement.matches(".picker input"))) listed = history.at(-1);
    const cards = tables.state.map((outline) => tableCard(outline, history, listed, save));
    const redraw = () =>
      draw(
        toolbar(listed.version, status),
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
  const versions = history.map(({ tables }) => tables[name]);
  const plots = values.map((column) => ({
    title: column,
    lines: linesOf(history, name, key, column),
    hasChanged: countChanges(versions, [...key, column]) > 0,
  }));
  const sizes = history.map(({ version, tables }) => [version, tables[name].length]);
  const hasChanged = sizes.some(([, size]) => size !== versions[0].length);
  plots.push({ title: "number of rows", lines: [{ name: "", points: sizes }], hasChanged });
  const changes = (plot) => plot.hasChanged;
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
