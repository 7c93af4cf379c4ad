// The tab that pages through what one saved version gave a sink. The version stays put while the run goes on.

import { get } from "../lib/api.js";
import { h } from "../lib/dom.js";
import { text, whole } from "../lib/format.js";
import { card, dataTable, empty, switcher, versionPicker } from "../lib/parts.js";
import { Place } from "../lib/place.js";
import { search, whyCard } from "./why.js";

const PAGE_ROWS = 25;

export async function queue({ place, signal, draw, live, tables }) {
  const sink = tables.sinks.find(({ name }) => name === place.query.sink) ?? tables.sinks[0];
  if (!sink) return draw(h("div.card", empty("This workflow has no sink.")));
  const version = place.number("version", Infinity, 1, live.status.saved_version);
  const here = place.with({ sink: sink.name, version });
  const path = ["runs", place.run, "sinks", sink.name];
  const { offset, page } = await pageAt(place, path, version, signal);

  const keyOf = (row) => (row[sink.key] === null ? undefined : `${sink.key}=${text(row[sink.key])}`);
  const clickable = (row) => {
    const onclick = () => here.with({ why: keyOf(row) }).go();
    const onkeydown = (event) => event.key === "Enter" && onclick();
    return keyOf(row)
      ? { class: ["clickable", keyOf(row) === place.query.why && "selected"], tabindex: 0, onclick, onkeydown }
      : {};
  };
  const sinks = tables.sinks.map(({ name }) => [
    name,
    new Place(place.run, "queue", { sink: name, version }),
    name === sink.name,
  ]);
  const rows = () =>
    page.rows.length
      ? dataTable(page.columns, page.rows, clickable)
      : empty(`Version ${version} gave this sink no ${page.total ? "more " : ""}rows.`);
  const why = place.query.why ? { key: place.query.why, appearances: [] } : undefined;
  const redraw = () => {
    const picker = versionPicker("Version", "version", here, live.status.saved_version);
    draw(
      h("div.toolbar", sinks.length > 1 && switcher(sinks), picker, finder(sink, here)),
      h(
        "div.review",
        { class: why && "with-why" },
        card(
          sink.name,
          pager(here, offset, page),
          rows(),
          h("p.card-foot.quiet", "Click a row to see why it is here."),
        ),
        why && whyCard(why, here, version),
      ),
    );
  };
  live.onchange = redraw;
  redraw();
  if (why) await search(why, path, signal, redraw);
}

/** A worker cuts a page of wide rows short. The page before a row must still reach that row, which `end` names. */
async function pageAt(place, path, version, signal) {
  const [first, end] = ["offset", "end"].map((name) => place.number(name, 0, 0, Number.MAX_SAFE_INTEGER));
  for (let offset = first; ;) {
    const { table: page } = await get(path, { version, offset, limit: PAGE_ROWS }, signal);
    if (!page.rows.length || offset + page.rows.length >= Math.min(end, page.total)) return { offset, page };
    offset += page.rows.length;
  }
}

function pager(here, offset, { rows, total }) {
  const button = (label, to, isDisabled, end) =>
    h("button", { onclick: () => here.with({ offset: Math.max(0, to), end }).go(), disabled: isDisabled }, label);
  return [
    h("span.quiet", rows.length ? `${whole(offset + 1)}–${whole(offset + rows.length)} of ${whole(total)}` : ""),
    button("First", 0, offset === 0),
    button("Previous", offset - PAGE_ROWS, offset === 0, offset),
    button("Next", offset + rows.length, offset + rows.length >= total),
  ];
}

function finder(sink, here) {
  const onsubmit = (event) => {
    event.preventDefault();
    here.with({ why: event.target.elements.key.value.trim() }).go();
  };
  const input = h("input", { name: "key", placeholder: sink.key, "aria-label": "Key", required: true });
  return h("form.finder", { onsubmit }, input, h("button", "Why?"));
}
