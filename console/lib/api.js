// Requests to the worker that served the page. An outage is waited out, and a refusal is thrown.
// While any request has failed or is overdue, the page is stale: it says so, and claims nothing about the present.

import { h, render } from "./dom.js";
import { ExactNumber } from "./format.js";
import { askForToken, token } from "./token.js";

const RETRY_MS = 1000;
const OVERDUE_MS = 4000;
/** The `Date` of an answer has whole seconds, and takes a while to come. */
const CLOCK_SLACK_MS = 3000;
const JSON_TYPE = "application/json";
const SILENT = "This worker does not answer";
const outage = document.getElementById("outage");
/** Why the page is stale, by request. */
const troubles = new Map();
let clockOffsetMs = 0;

/** By the cluster's clock, which the browser's may be far from. */
export const nowMs = () => Date.now() + clockOffsetMs;

/** The cluster's own words. Asking again will not help. */
export class Refusal extends Error {}

/** `get(["runs", id], {from: 1}, signal)`. What is undefined in the query is left out, and a list repeats. */
export const get = (path, query, signal) => call(path, query, { signal });

/** The same, for an answer that the cluster has to compute, which may take any time. */
export const compute = (path, query, signal) => call(path, query, { signal, isSlow: true });

/** The same, for measurements, which are wanted as plain numbers. */
export const measure = (path, query, signal) => call(path, query, { signal, parse: JSON.parse });

/** The `body` has an id, so that it does no harm to send it again. */
export const post = (path, query, body, signal) => call(path, query, { signal, isSlow: true, body });

/** Has the browser save a table as CSV, wherever the user goes meanwhile. A plain link would lack the token. */
export async function download(run, query) {
  const name = `${run}-${query.table.split("/")[1]}-${query.version}.csv`;
  const [notice, { signal }] = [document.getElementById("not-downloaded"), new AbortController()];
  render(notice);
  const { value: csv, refusal } = await outcomeOf(compute(["runs", run, "csv"], query, signal));
  if (refusal) return render(notice, h("p.notice.failed", `${name} was not downloaded: ${refusal}`));
  // By that mark a spreadsheet knows UTF-8.
  const href = URL.createObjectURL(new Blob(["\ufeff", csv], { type: "text/csv" }));
  Object.assign(document.createElement("a"), { href, download: name }).click();
  URL.revokeObjectURL(href);
}

/** `{value}`, or else `{refusal}` with the cluster's words, for a view that goes on after one. */
export async function outcomeOf(request) {
  try {
    return { value: await request };
  } catch (error) {
    if (error instanceof Refusal) return { refusal: error.message };
    throw error;
  }
}

async function call(path, query, { signal, isSlow, body: sentBody, parse = parseExactly }) {
  const pairs = Object.entries(query).flatMap(([name, values = []]) => [values].flat().map((value) => [name, value]));
  const url = `/v1/${path.map(encodeURIComponent).join("/")}?${new URLSearchParams(pairs)}`;
  const request = Symbol(url);
  try {
    for (;;) {
      const sent = token();
      const overdue = setTimeout(() => isSlow || troubles.has(request) || report(request, SILENT), OVERDUE_MS);
      const { status, body } = await attempt(url, sent, signal, sentBody, parse);
      clearTimeout(overdue);
      signal.throwIfAborted();
      if (body && status === 200) return body;
      const cause = body?.diagnostics?.map(inWords).join("\n") ?? String(Object.values(body ?? {})[0] ?? SILENT);
      const isOutage = !body || status >= 500;
      report(request, isOutage && cause);
      if (isOutage) await sleep(RETRY_MS, signal);
      else if (status !== 401) throw new Refusal(cause);
      else if (sent === token()) await askForToken(sent ? cause : "");
    }
  } finally {
    report(request, false);
  }
}

const inWords = ({ line, cause, hint }) => `line ${line}: ${cause}${hint && `; ${hint}`}`;

function report(request, trouble) {
  if (trouble) troubles.set(request, trouble);
  else troubles.delete(request);
  const [cause] = troubles.values();
  outage.textContent = cause ? `${cause}, so this page may be out of date. Trying again…` : "";
  document.body.classList.toggle("stale", troubles.size > 0);
}

/**
 * Does `work` again and again, until it gives false or the user leaves. The gap is a number, or a function that gives
 * one. A tab that no one sees asks for nothing.
 */
export async function poll(gapMs, signal, work) {
  while ((await work()) !== false) {
    do await sleep(typeof gapMs === "function" ? gapMs() : gapMs, signal);
    while (document.hidden);
  }
}

/** The state tables of one saved version. */
export async function savedState(run, version, signal) {
  const { status, versions } = await get(["runs", run, "state"], { from: version }, signal);
  if (versions[0]?.version === version) return versions[0].tables;
  const oldest = firstVersion(status);
  if (version > (status.parent?.version ?? 0) && version < oldest) {
    throw new Refusal(`run ${run} no longer retains version ${version}; the oldest that is left is ${oldest}`);
  }
  throw new Refusal(`run ${run} has not saved version ${version}`);
}

/** What a fork was given in place of its parent's, in words. A workflow can be compared only while the parent is there. */
export async function editsOf({ id, parent }, signal) {
  if (!parent) return "";
  const show = async (run) => (await outcomeOf(get(["runs", run, "show"], {}, signal))).value;
  const [own, theirs] = await Promise.all([id, parent.run].map(show));
  if (!own) return "";
  const hasOtherWorkflow = theirs?.submitted_at_ms <= own.submitted_at_ms && theirs.workflow !== own.workflow;
  return [...(hasOtherWorkflow ? ["the workflow"] : []), ...own.given_state.map((it) => `the rows of ${it}`)].join(", ");
}

export const firstVersion = (status) => status.oldest_version;
export const hasSaved = (status) => status.saved_version >= firstVersion(status);
export const hasEnded = (status) => ["finished", "failed", "cancelled"].includes(status.phase);

async function attempt(url, token, signal, body, parse) {
  const headers = { ...(token && { Authorization: `Bearer ${token}` }), ...(body && { "Content-Type": JSON_TYPE }) };
  try {
    const response = await fetch(url, { signal, headers, method: body ? "POST" : "GET", body: JSON.stringify(body) });
    const offsetMs = Date.parse(response.headers.get("Date")) - Date.now();
    clockOffsetMs = Math.abs(offsetMs) > CLOCK_SLACK_MS ? offsetMs : 0;
    const text = await response.text();
    return { status: response.status, body: response.headers.get("Content-Type").includes("csv") ? text : parse(text) };
  } catch {
    return {};
  }
}

/** Every number keeps its digits. Else a long id would be rounded to its neighbour's, and -0.0 would lose its sign. */
function parseExactly(text) {
  const exactly = (_, value, { source } = {}) =>
    typeof value === "number" && source && source !== String(value) ? new ExactNumber(source) : value;
  if (/[{,]"\d+":/.test(text)) return parseInOrder(text, exactly);
  return JSON.parse(text, /[:,[]-?(\d+[.eE]|\d{16})/.test(text) ? exactly : undefined);
}

/** JavaScript sorts the keys that look like numbers, which would change a map. So all keys are read with a mark in front. */
export function parseInOrder(text, revive) {
  const mark = (string, colon) => (colon ? `"_${string.slice(1)}` : string);
  return JSON.parse(text.replace(/"[^"\\]*(?:\\.[^"\\]*)*"(\s*:)?/g, mark), (key, value, context) => {
    if (value?.constructor !== Object) return revive(key, value, context);
    const entries = Object.entries(value).map(([marked, field]) => [marked.slice(1), field]);
    return new Proxy(Object.fromEntries(entries), { ownKeys: () => entries.map(([name]) => name) });
  });
}

async function sleep(ms, signal) {
  await new Promise((resolve) => setTimeout(resolve, ms));
  signal.throwIfAborted();
}
