// The tab that shows what changed in the rule sets between two saved versions.

import { firstVersion, outcomeOf, savedState } from "../lib/api.js";
import { h } from "../lib/dom.js";
import { identity, increase, isNumber, text } from "../lib/format.js";
import { card, empty, refused, table, versionPicker } from "../lib/parts.js";

const MAX_RULES = 1000;

export async function rules({ place, signal, draw, live, tables }) {
  const ruleSets = tables.state.filter((outline) => outline.is_rule_set);
  if (!ruleSets.length) return draw(h("div.card", empty("This workflow has no rule set.")));
  const [from, to] = [place.number("from", firstVersion(live.status)), place.number("to", live.status.saved_version)];
  const both = Promise.all([from, to].map((version) => savedState(place.run, version, signal)));
  const { value: [before, after] = [], refusal } = await outcomeOf(both);
  const picker = (label, name) => versionPicker(label, name, place.with({ from, to }), live.status);
  const compared = (outline) => ruleSetCard(outline, before[outline.name], after[outline.name], from, to);
  live.follow(() =>
    draw(
      h("div.toolbar", picker("From version", "from"), picker("To version", "to")),
      refusal ? refused(refusal) : ruleSets.map(compared),
    ),
  );
}

function ruleSetCard({ name, columns }, before, after, from, to) {
  const pairs = new Map(before.map((rule) => [text(rule.rule_id), { before: rule }]));
  for (const rule of after) pairs.set(text(rule.rule_id), { ...pairs.get(text(rule.rule_id)), after: rule });
  const differs = ({ before, after }, column) =>
    before && after && identity(before[column]) !== identity(after[column]);
  const change = (pair) => {
    if (!pair.before || !pair.after) return pair.after ? "added" : "removed";
    return columns.some((column) => differs(pair, column)) ? "changed" : "unchanged";
  };
  const all = [...pairs.values()].map((pair) => ({ ...pair, change: change(pair), rule: pair.after ?? pair.before }));
  const isSame = (pair) => pair.change === "unchanged";
  all.sort((a, b) => isSame(a) - isSame(b) || Number(a.rule.rule_id) - Number(b.rule.rule_id));

  const others = columns.filter((column) => !["predicate", "weight"].includes(column));
  const shown = ["predicate", "weight", ...others.filter((column) => all.some((pair) => differs(pair, column)))];
  const cell = (column) => (pair) =>
    differs(pair, column) ? difference(pair.before[column], pair.after[column]) : text(pair.rule[column]);
  const heads = [
    ["rule_id", (pair) => text(pair.rule.rule_id), "number"],
    ["", (pair) => h("span.pill", { class: pair.change }, pair.change)],
    ...shown.map((column) => [column, cell(column), column === "predicate" && "sql"]),
  ];
  const tally = (change) => `${all.filter((pair) => pair.change === change).length} ${change}`;
  const limit = all.length > MAX_RULES ? [`the first ${MAX_RULES} are shown`] : [];
  const tallies = ["added", "removed", "changed", "unchanged"].map(tally);
  const summary = [`version ${from} to ${to}`, ...tallies, ...limit].join(" · ");
  return card(
    name,
    h("span.quiet", summary),
    table(heads, all.slice(0, MAX_RULES), (pair) => ({ class: pair.change })),
  );
}

/** Of a text, only the words between a common start and a common end are marked. */
function difference(before, after) {
  if (isNumber(before) && isNumber(after)) {
    return [h("del", text(before)), " ", h("ins", text(after)), h("span.quiet", ` ${increase(before, after)}`)];
  }
  const [old, now] = [before, after].map((value) => text(value).split(/(\s+)/));
  const shorter = Math.min(old.length, now.length);
  let [start, end] = [0, 0];
  while (start < shorter && old[start] === now[start]) start++;
  while (start + end < shorter && old.at(-1 - end) === now.at(-1 - end)) end++;
  const [removed, added] = [old, now].map((words) => words.slice(start, words.length - end).join(""));
  const middle = [removed && h("del", removed), removed && added && " ", added && h("ins", added)];
  return [now.slice(0, start).join(""), middle, now.slice(now.length - end).join("")];
}
