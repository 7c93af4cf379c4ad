// A run's saved state over its versions, and the lines that a plot makes of it.

import { get, hasEnded, poll } from "./api.js";
import { isNumber, text } from "./format.js";

const GAP_MS = 500;
/** The oldest versions are left out beyond either of these. */
const MAX_VERSIONS = 2000;
const MAX_HISTORY_ROWS = 500_000;

/** Gives `onchange` the newest versions, again and again until the run has ended. So many `runs` share the room for rows. */
export async function followHistory({ id, saved_version }, signal, onchange, runs = 1) {
  const rowsIn = (saved) => Object.values(saved.tables).reduce((sum, rows) => sum + rows.length, 1);
  let history = [];
  let from = Math.max(1, saved_version - MAX_VERSIONS + 1);
  let isBehind = false;
  await poll(
    () => (isBehind ? 0 : GAP_MS),
    signal,
    async () => {
      const read = (from) => get(["runs", id, "state"], { from }, signal);
      // A version that `retain` has let go is refused, and 1 stands for the oldest that is left.
      const { status, versions } = await read(from).catch(async (refusal) => {
        const oldest = await read(1);
        if (oldest.status.oldest_version <= from) throw refusal;
        return oldest;
      });
      if (versions.length) {
        const room = Math.min(MAX_VERSIONS, Math.ceil(MAX_HISTORY_ROWS / runs / rowsIn(versions.at(-1))));
        history = [...history, ...versions].slice(-room);
        from = versions.at(-1).version + 1;
        // What would only be dropped again is not fetched.
        if (from <= status.saved_version - room) [history, from] = [[], status.saved_version - room + 1];
        if (history.length) onchange(history);
      }
      isBehind = from <= status.saved_version;
      return isBehind || !hasEnded(status);
    },
  );
}

/** The columns that tell a state table's rows apart, and those others that have numbers. */
export function shapeOf({ name, columns, is_rule_set }, history) {
  const longest = (most, saved) => Math.max(most, keyLength(columns, saved.tables[name]));
  const key = is_rule_set ? ["rule_id"] : columns.slice(0, history.reduce(longest, 0));
  const hasNumbers = (column) => history.some((saved) => saved.tables[name].some((row) => isNumber(row[column])));
  return { key, values: columns.filter((column) => !key.includes(column) && hasNumbers(column)) };
}

const keyLengths = new WeakMap();

/** A state table declares no key. It is taken to be the fewest leading columns that tell the rows apart. */
function keyLength(columns, rows) {
  const isKey = (length) =>
    new Set(rows.map((row) => text(columns.slice(0, length).map((column) => row[column])))).size === rows.length;
  if (!keyLengths.has(rows)) keyLengths.set(rows, [...columns.keys()].find(isKey) ?? columns.length);
  return keyLengths.get(rows);
}

export function linesOf(history, table, key, column) {
  const lines = new Map();
  for (const { version, tables } of history) {
    for (const row of tables[table] ?? []) {
      const name = key.map((column) => `${column} ${text(row[column])}`).join(", ");
      if (!lines.has(name)) lines.set(name, { name, points: [] });
      if (isNumber(row[column])) lines.get(name).points.push([version, Number(row[column])]);
    }
  }
  return [...lines.values()].filter((line) => line.points.length);
}
