// "Why was this claim flagged?": the versions in which a row appeared, and the state that judged it in one of them.

import { get, Refusal } from "../lib/api.js";
import { h, s } from "../lib/dom.js";
import { count, span, stretches, text } from "../lib/format.js";
import { card, dataTable, empty } from "../lib/parts.js";

const STRIP_WIDTH = 1000;
const MAX_STRETCHES = 12;
const RULE_COLUMNS = ["rule_id", "weight", "predicate"];

/** Fills `why` in, a stretch of versions at a time, through those that were saved when it began. */
export async function search(why, sinkPath, signal, redraw) {
  try {
    for (let from = 1; !why.isDone;) {
      const { status, key, appearances, next } = await get([...sinkPath, "why"], { key: why.key, from }, signal);
      why.goal ??= status.saved_version;
      why.title = key.map((term) => term.join(" ")).join(", ");
      Object.assign(why, {
        appearances: why.appearances.concat(appearances),
        searched: next - 1,
        isDone: next > why.goal,
      });
      from = next;
      redraw();
    }
  } catch (error) {
    if (!(error instanceof Refusal)) throw error;
    why.refusal = error.message;
    redraw();
  }
}

export function whyCard({ key, title, appearances, searched, goal, isDone, refusal }, here, version) {
  const close = h("button", { onclick: () => here.with({ why: undefined }).go() }, "Close");
  const frame = (...body) => h("aside", card(`Why ${title ?? key}?`, close, body));
  if (refusal) return frame(h("p.empty.bad", refusal));
  if (!appearances.length) {
    return frame(empty(isDone ? `It is in none of the ${count(searched, "saved version")}.` : "Searching…"));
  }
  const versions = appearances.map((appearance) => appearance.version);
  const shown = appearances.findLast((appearance) => appearance.version <= version) ?? appearances[0];
  const words = stretches(versions).map((stretch) => span(...stretch));
  const listed = [...words.slice(0, MAX_STRETCHES), ...(words.length > MAX_STRETCHES ? ["…"] : [])].join(", ");
  const summary = `In ${versions.length} of ${count(searched, "saved version")}${isDone ? "" : " so far"}: ${listed}`;
  const elsewhere = shown.version === version ? "" : ` (it is not in version ${version})`;
  const { rows, total } = shown.found;
  const cutOff = rows.length < total ? ` · the first ${rows.length} of ${total}` : "";
  return frame(
    h("div.history", h("p", summary), strip(versions, Math.max(goal, searched), shown.version, here)),
    h("h3", `The row in version ${shown.version}`, h("span.quiet", elsewhere + cutOff)),
    fieldsOrTable(shown.found),
    shown.in_force.map(inForce),
    shown.carried.map((name) => h("p.quiet", `The carried table ${name} had a say too; its past versions are not kept.`)),
  );
}

/** All versions, from left to right. A click goes to the nearest that has the row. */
function strip(versions, last, shown, here) {
  const step = STRIP_WIDTH / last;
  const block = (kind, first, through) =>
    s("rect", { class: kind, x: (first - 1) * step, width: Math.max(3, (through + 1 - first) * step), height: 20 });
  const onclick = ({ clientX, currentTarget }) => {
    const { left, width } = currentTarget.getBoundingClientRect();
    const distance = (version) => Math.abs(version - 0.5 - ((clientX - left) / width) * last);
    here.with({ version: versions.reduce((a, b) => (distance(b) < distance(a) ? b : a)) }).go();
  };
  return [
    s(
      "svg.strip",
      { viewBox: `0 0 ${STRIP_WIDTH} 20`, preserveAspectRatio: "none", onclick },
      block("track", 1, last),
      stretches(versions).map((stretch) => block("fill", ...stretch)),
      block("shown", shown, shown),
    ),
    h("div.ends.quiet", h("span", "v1"), h("span", `v${last}`)),
  ];
}

function inForce({ name, matched_by, hits, table: { columns, rows, total } }) {
  const isRuleSet = RULE_COLUMNS.every((column) => columns.includes(column));
  const notes = [
    matched_by.length > 0 && `for the row's ${matched_by.join(" and ")}`,
    hits !== null && `${hits} of ${count(total, "rule")} hit the row`,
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
  return h(
    "dl.facts",
    columns.map((name) => h("div", h("dt", name), h("dd", text(rows[0][name])))),
  );
}
