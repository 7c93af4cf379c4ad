// What several views are made of.

import { firstVersion, hasEnded, nowMs } from "./api.js";
import { h } from "./dom.js";
import { areReasons, elapsed, isNumber, signed, text } from "./format.js";
import { Place } from "./place.js";

export const card = (title, tools, ...body) =>
  h("section.card", h("div.card-head", h("h2", title), h("div.tools", tools)), body);

export const empty = (...words) => h("p.empty.quiet", words);

export const refused = (words) => h("div.card", h("p.empty.bad", words));

/** Whatever has the class `now` is hidden while the page is stale. */
export const phase = ({ phase, unconfirmed }) =>
  h("span.pill.now", { class: !unconfirmed && phase }, unconfirmed ? `${phase}, unconfirmed` : phase);

/** From its beginning to its end, or else to now. */
export function duration(status) {
  const [began, ended] = [status.began_at_ms, hasEnded(status) ? status.ended_at_ms : nowMs()];
  if (began === null || ended === null) return null;
  const title = `began ${new Date(began).toLocaleString()}`;
  return h("span", { class: !hasEnded(status) && "now", title }, elapsed(Math.max(0, ended - began) / 1e3));
}

/** A finished run may have stopped early, by `until`. */
export function progress({ phase, saved_version, iterations }) {
  const max = phase === "finished" ? saved_version : iterations;
  if (max === null) return h("span.progress", `${saved_version}, endless`);
  return h("span.progress", h("progress", { value: saved_version, max }), `${saved_version} of ${max}`);
}

/** `columns` are `[title, cell of a row, class]`. */
export function table(columns, rows, attributesOf = () => ({})) {
  const head = h(
    "tr",
    columns.map(([title, , kind]) => h("th", { class: kind }, title)),
  );
  const line = (row, position) =>
    h(
      "tr",
      attributesOf(row, position),
      columns.map(([, cell, kind]) => h("td", { class: kind }, cell(row, position))),
    );
  return h("div.scroll", h("table", h("thead", head), h("tbody", rows.map(line))));
}

/** Rows of a state table or a sink. An empty last column takes the spare width, and keeps the others together. */
export function dataTable(names, rows, attributesOf, titleOf = (name) => name) {
  const column = (name) => [
    titleOf(name),
    (row) => shown(row[name]),
    rows.some((row) => isNumber(row[name])) && "number",
  ];
  return table([...names.map(column), ["", () => "", "spare"]], rows, attributesOf);
}

function shown(value) {
  if (value === null) return h("span.quiet", "NULL");
  if (!areReasons(value)) return text(value);
  return h("span", { title: text(value) }, value.map((it) => `${it.feature} ${signed(it.contribution)}`).join(", "));
}

/** A form, whose fields go to `submit` by their names. */
export function form(kind, submit, ...children) {
  const onsubmit = (event) => {
    event.preventDefault();
    submit(Object.fromEntries(new FormData(event.target, event.submitter)));
  };
  return h(`form.${kind}`, { onsubmit }, children);
}

export const field = (label, control) => h("label.field", h("span.quiet", label), control);

/** One of `choices`, which is `name` in the query of `here`. */
export const chooser = (label, name, here, choices) =>
  field(
    label,
    h(
      "select",
      { onchange: ({ target }) => here.with({ [name]: target.value }).go() },
      choices.map((choice) => h("option", { value: choice, selected: choice === here.query[name] }, choice)),
    ),
  );

/** Links, of which one is the current. `choices` are `[title, place, whether it is current]`. */
export const switcher = (choices) =>
  h(
    "nav.switcher",
    choices.map(([title, place, is]) => h("a", { href: place.href, "aria-current": is }, title)),
  );

/** A version, by number or by a step. It is `name` in the query of `here`, which spells out all that is shown. */
export function versionPicker(label, name, here, status) {
  const [first, newest] = [firstVersion(status), status.saved_version];
  const version = here.query[name];
  // The box and the address may be ahead of what is drawn, so a change starts from them.
  const go =
    (choose) =>
    ({ currentTarget }) => {
      const box = currentTarget.parentNode.querySelector("input");
      const picked = choose(box.value ? box.valueAsNumber : version);
      box.value = box.defaultValue = picked;
      here.with({ ...Place.current().query, [name]: picked }).go();
    };
  const step = (by, sign, title) =>
    h(
      "button",
      { onclick: go((now) => now + by), disabled: version + by < first || version + by > newest, title },
      sign,
    );
  const onchange = go((typed) => typed);
  return h(
    "span.picker",
    h("span.quiet", label),
    step(-1, "‹", "The version before"),
    h("input", { type: "number", min: first, max: newest, value: version, "aria-label": label, onchange }),
    step(1, "›", "The version after"),
    h("button", { onclick: go(() => newest), disabled: version === newest }, "Newest"),
  );
}
