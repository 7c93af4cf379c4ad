// "Why was this claim flagged?": the versions in which a row appeared, and the state that judged it in one of them.

import { compute, firstVersion, get, outcomeOf } from "../lib/api.js";
import { h, s } from "../lib/dom.js";
import { areReasons, count, signed, span, stretches, text } from "../lib/format.js";
import { card, dataTable, empty, table } from "../lib/parts.js";

const STRIP_WIDTH = 1000;
const SEARCHED_VERSIONS = 1000;
const MAX_STRETCHES = 12;
const RULE_COLUMNS = ["rule_id", "weight", "predicate"];

/** Fills `why` in, a stretch of the versions around this `version` at a time. If that lacks the row, it also finds out why. */
export async function search(why, sinkPath, { version, status }, signal, redraw) {
  why.goal = Math.min(status.saved_version, Math.max(version + SEARCHED_VERSIONS / 2, SEARCHED_VERSIONS));
  why.first = Math.max(firstVersion(status), why.goal - SEARCHED_VERSIONS + 1);
  for (let from = why.first; !why.isDone; from = why.searched + 1) {
    const { value, refusal } = await outcomeOf(get([...sinkPath, "why"], { key: why.key, from, to: why.goal }, signal));
    if (refusal) return redraw(Object.assign(why, { refusal }));
    const { key, appearances, next } = value;
    why.title = key.map((term) => term.join(" ")).join(", ");
    why.appearances = why.appearances.concat(appearances);
    redraw(Object.assign(why, { searched: next - 1, isDone: next > why.goal }));
  }
  if (why.appearances.some((appearance) => appearance.version === version)) return;
  redraw(Object.assign(why, { not: {} }));
  why.not = await outcomeOf(compute([...sinkPath, "why-not"], { key: why.key, version }, signal));
  redraw();
}

function whyNot({ value, refusal }, version) {
  const title = h("h3", `Why not in version ${version}?`);
  if (!value) return [title, h("p.words", { class: refusal ? "bad" : "quiet" }, refusal ?? "Following the row…")];
  const { step, from, found, in_force } = value;
  if (!from) return [title, h("p.words", `It is not in ${step}, which is the first table that has this key.`)];
  return [
    title,
    h("p.words", "It dropped out at the step ", h("strong", step), `, which got it from ${from} like this.`),
    fieldsOrTable(found),
    in_force.map((state) => inForce(state, found)),
  ];
}

export function whyCard({ key, title, appearances, first, searched, goal, isDone, refusal, not }, here, version) {
  const close = h("button", { onclick: () => here.with({ why: undefined, and: undefined }).go() }, "Close");
  const frame = (...body) => h("aside", card(`Why ${title ?? key.join(", ")}?`, close, not && whyNot(not, version), body));
  const range = `${count(searched + 1 - first, "saved version")}${first > 1 ? ` from ${first} on` : ""}`;
  if (refusal) return frame(h("p.empty.bad", refusal));
  if (!appearances.length) {
    return frame(empty(isDone ? `It is in none of the ${range}.` : "Searching…"));
  }
  const versions = appearances.map((appearance) => appearance.version);
  const shown = appearances.findLast((appearance) => appearance.version <= version) ?? appearances[0];
  const words = stretches(versions).map((stretch) => span(...stretch));
  const listed = [...words.slice(0, MAX_STRETCHES), ...(words.length > MAX_STRETCHES ? ["…"] : [])].join(", ");
  const summary = `In ${versions.length} of ${range}${isDone ? "" : " so far"}: ${listed}`;
  const elsewhere = shown.version === version ? "" : ` (it is not in version ${version})`;
  const { rows, total } = shown.found;
  const cutOff = rows.length < total ? ` · the first ${rows.length} of ${total}` : "";
  return frame(
    h("div.history", h("p", summary), strip(versions, [first, goal], shown.version, here)),
    h("h3", `The ${total > 1 ? "rows" : "row"} in version ${shown.version}`, h("span.quiet", elsewhere + cutOff)),
    fieldsOrTable(shown.found),
    shown.in_force.map((state) => inForce(state, shown.found)),
    shown.carried.map((name) => h("p.words.quiet", `The carried table ${name} had a say too: see it under Steps.`)),
  );
}

/** The versions that were searched, from left to right. A click goes to the nearest that has the row. */
function strip(versions, [least, last], shown, here) {
  const step = STRIP_WIDTH / (last + 1 - least);
  const block = (kind, first, through) =>
    s("rect", { class: kind, x: (first - least) * step, width: Math.max(3, (through + 1 - first) * step), height: 20 });
  const onclick = ({ clientX, currentTarget }) => {
    const { left, width } = currentTarget.getBoundingClientRect();
    const distance = (version) => Math.abs((version - least + 0.5) * step - ((clientX - left) / width) * STRIP_WIDTH);
    here.with({ version: versions.reduce((a, b) => (distance(b) < distance(a) ? b : a)) }).go();
  };
  return [
    s(
      "svg.strip",
      { viewBox: `0 0 ${STRIP_WIDTH} 20`, preserveAspectRatio: "none", onclick },
      block("track", least, last),
      stretches(versions).map((stretch) => block("fill", ...stretch)),
      block("shown", shown, shown),
    ),
    h("div.ends.quiet", h("span", `v${least}`), h("span", `v${last}`)),
  ];
}

function inForce({ name, matched_by, hits, table: { columns, rows, total } }, found) {
  const many = found.rows.length > 1 && count(found.rows.length, "row");
  const isRuleSet = RULE_COLUMNS.every((column) => columns.includes(column));
  const notes = [
    matched_by.length > 0 && `for the ${many ? "rows'" : "row's"} ${matched_by.join(" and ")}`,
    hits !== null && `${hits} of ${count(total, "rule")} hit ${many ? `at least one of these ${many}` : "the row"}`,
    rows.length < total && `the first ${rows.length} of ${total}`,
  ];
  const mark = (_, position) => ({ class: hits !== null && (position < hits ? "hit" : "unchanged") });
  return [
    h(
      "h3",
      `${name} in force`,
      h(
        "span.quiet",
        notes.filter(Boolean).map((note) => ` · ${note}`),
      ),
    ),
    isRuleSet ? dataTable(RULE_COLUMNS, rows, mark) : fieldsOrTable({ columns, rows }),
  ];
}

/** A single row would be too wide for the panel. */
function fieldsOrTable({ columns, rows }) {
  if (rows.length !== 1) return dataTable(columns, rows);
  const [row] = rows;
  const fact = (name) => h("div", h("dt", name), h("dd", text(row[name])));
  return [
    h("dl.facts", columns.filter((name) => !areReasons(row[name])).map(fact)),
    columns.filter((name) => areReasons(row[name])).map((name) => [h("h3", name), reasonsTable(row[name], row)]),
  ];
}

/** A feature that is a column too has its value there. */
function reasonsTable(reasons, row) {
  const folded = (name) => name.replaceAll(" ", "_").toLowerCase();
  const values = new Map(Object.entries(row).map(([name, value]) => [folded(name), text(value)]));
  const valueOf = ({ feature }) => values.get(folded(feature)) ?? "";
  const greatest = Math.max(...reasons.map(({ contribution }) => Math.abs(contribution))) || 1;
  const bar = ({ contribution }) =>
    s(
      "svg.reason",
      { viewBox: "0 0 1 1", preserveAspectRatio: "none", "aria-hidden": "true" },
      s("rect", { class: contribution < 0 ? "lowers" : "raises", width: Math.abs(contribution) / greatest, height: 1 }),
    );
  const columns = [
    ["feature", ({ feature }) => feature],
    reasons.some(valueOf) && ["value", valueOf],
    ["contribution", ({ contribution }) => h("span", { title: text(contribution) }, signed(contribution)), "number"],
    ["", bar, "spare"],
  ];
  return table(columns.filter(Boolean), reasons);
}
