// A run's saved state over its versions, and the lines that a plot makes of it.

import { get, hasEnded, poll, Refusal } from "./api.js";
import { identity, isId, isNumber, text } from "./format.js";

const GAP_MS = 500;
/** The oldest versions are left out beyond either of these. */
const MAX_VERSIONS = 2000;
const MAX_HISTORY_ROWS = 500_000;

/**
 * Gives `onchange` the newest versions and the status, again and again until the run has ended. So many `runs` share
 * the room for rows.
 */
export async function followHistory({ id, uid, saved_version }, signal, onchange, runs = 1) {
  const rowsIn = (saved) => Object.values(saved.tables).reduce((sum, rows) => sum + rows.length, 1);
  let history = [];
  let from = Math.max(1, saved_version - MAX_VERSIONS + 1);
  let isBehind = false;
  let told;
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
      if (status.uid !== uid) throw new Refusal(`run ${id} was deleted, and another has its id now`);
      if (versions.length) {
        const room = Math.min(MAX_VERSIONS, Math.ceil(MAX_HISTORY_ROWS / runs / rowsIn(versions.at(-1))));
        history = [...history, ...versions].slice(-room);
        from = versions.at(-1).version + 1;
        // What would only be dropped again is not fetched.
        if (from <= status.saved_version - room) [history, from] = [[], status.saved_version - room + 1];
      }
      if (versions.length || told !== identity(status)) onchange(history, status);
      told = identity(status);
      isBehind = from <= status.saved_version;
      return isBehind || !hasEnded(status);
    },
  );
}

/** The columns that tell a state table's rows apart, and those others that have numbers. */
export function shapeOf({ name, columns, is_rule_set }, ...histories) {
  const runs = histories.map((history) => history.map(({ tables }) => tables[name] ?? []));
  const key = is_rule_set ? ["rule_id"] : keyOf(columns, runs);
  const hasNumbers = (column) => runs[0].some((rows) => rows.some((row) => isNumber(row[column])));
  return { key, values: columns.filter((column) => !key.includes(column) && hasNumbers(column)) };
}

/** A state table declares no key. It is what remains once all columns that can be spared are, the most changeable first. */
function keyOf(columns, runs) {
  const isKey = (key) =>
    runs.flat().every(remembered(["is key", key], (rows) => new Set(identities(rows, key)).size === rows.length));
  const changes = new Map(columns.map((column) => [column, countChanges(runs[0], [column])]));
  // A leading id is spared last, however often its members change.
  if (isId(columns[0])) changes.set(columns[0], -1);
  const spare = (key, column) => [key.filter((other) => other !== column)].find(isKey) ?? key;
  return columns.toSorted((a, b) => changes.get(a) - changes.get(b)).reduceRight(spare, columns);
}

/** How many of a table's consecutive `versions` differ from the one before in these columns. */
export function countChanges(versions, columns) {
  const contents = (rows) => identities(rows, columns).sort().join();
  const differs = remembered(["differs", columns], (rows, place) => contents(rows) !== contents(versions[place]));
  return versions.slice(1).filter(differs).length;
}

const identities = (rows, columns) => rows.map((row) => identity(columns.map((column) => row[column])));
const answers = new WeakMap();

/** `answer`, but worked out once for each version's rows. */
function remembered(question, answer) {
  const name = identity(question);
  return (rows, place) => {
    if (!answers.has(rows)) answers.set(rows, {});
    return (answers.get(rows)[name] ??= answer(rows, place));
  };
}

export function linesOf(history, table, key, column) {
  const lines = new Map();
  for (const { version, tables } of history) {
    for (const row of tables[table] ?? []) {
      const name = key.map((column) => `${column} ${text(row[column])}`).join(", ");
      if (!lines.has(name)) lines.set(name, { name, points: [] });
      if (isNumber(row[column])) lines.get(name).points.push([version, row[column]]);
    }
  }
  return [...lines.values()].filter((line) => line.points.length);
}
