// The tab with the rows of any step in one saved version. The cluster computes them when they are asked for.

import { compute, firstVersion, outcomeOf } from "../lib/api.js";
import { h } from "../lib/dom.js";
import { count } from "../lib/format.js";
import { card, dataTable, empty, form, switcher, versionPicker } from "../lib/parts.js";

const MAX_ROWS = 200;

export async function preview({ place, signal, draw, live, tables }) {
  const version = place.number("version", Math.max(firstVersion(live.status), live.status.saved_version));
  const [here, { step, where }] = [place.with({ version }), place.query];
  const show = (note, body) => live.follow(() => redraw(note, body()));
  const redraw = (note, body) =>
    draw(
      h("div.toolbar", switcher(tables.steps.map((name) => [name, here.with({ step: name }), name === step]))),
      h(
        "div.toolbar",
        versionPicker("Version", "version", here, live.status),
        form(
          "finder",
          (fields) => here.with({ where: fields.where.trim() || undefined }).go(),
          h("input.long", { name: "where", value: where ?? "", placeholder: "a SQL condition", "aria-label": "Where" }),
          h("button", "Filter"),
        ),
      ),
      card(step ?? "Steps", h("span.quiet", note), body),
    );
  if (!step) return show("", () => empty("Choose a step, and its rows in that version are computed again."));
  show("", () => empty("Computing…"));
  const query = { version, where, limit: MAX_ROWS, uid: live.status.uid };
  const { value, refusal } = await outcomeOf(compute(["runs", place.run, "preview", step], query, signal));
  if (refusal) return show("", () => h("p.empty.bad", refusal));
  const { columns, rows, total } = value.table;
  const isCut = total === MAX_ROWS || rows.length < total;
  show(`${isCut ? "the first " : ""}${count(rows.length, "row")}`, () => dataTable(columns, rows));
}
