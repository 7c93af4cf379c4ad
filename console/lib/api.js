// Requests to the worker that served the page. An outage is waited out, and a refusal is thrown.
// While any request has failed or is overdue, the page is stale: it says so, and claims nothing about the present.

import { LongNumber } from "./format.js";
import { askForToken, token } from "./token.js";

const RETRY_MS = 1000;
const OVERDUE_MS = 4000;
const JSON_TYPE = "application/json";
const SILENT = "This worker does not answer";
const outage = document.getElementById("outage");
/** Why the page is stale, by request. */
const troubles = new Map();

/** The cluster's own words. Asking again will not help. */
export class Refusal extends Error {}

/** `get(["runs", id], {from: 1}, signal)`. What is undefined in the query is left out. */
export const get = (path, query, signal) => call(path, query, { signal });

/** The same, for an answer that the cluster has to compute, which may take any time. */
export const compute = (path, query, signal) => call(path, query, { signal, isSlow: true });

/** The `body` has an id, so that it does no harm to send it again. */
export const post = (path, query, body, signal) => call(path, query, { signal, isSlow: true, body });

/** Has the browser save a table as CSV. A plain link would lack the token. */
export async function download(run, query, signal) {
  const csv = await call(["runs", run, "csv"], query, { signal, isSlow: true });
  // By that mark a spreadsheet knows UTF-8.
  const href = URL.createObjectURL(new Blob(["\ufeff", csv], { type: "text/csv" }));
  const name = `${run}-${query.table.split("/")[1]}-${query.version}.csv`;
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

async function call(path, query, { signal, isSlow, body: sentBody }) {
  const pairs = Object.entries(query).filter(([, value]) => value !== undefined);
  const url = `/v1/${path.map(encodeURIComponent).join("/")}?${new URLSearchParams(pairs)}`;
  const request = Symbol(url);
  try {
    for (;;) {
      const sent = token();
      const overdue = setTimeout(() => isSlow || troubles.has(request) || report(request, SILENT), OVERDUE_MS);
      const { status, body } = await attempt(url, sent, signal, sentBody);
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
  const { versions } = await get(["runs", run, "state"], { from: version }, signal);
  if (versions[0]?.version !== version) throw new Refusal(`run ${run} has not saved version ${version}`);
  return versions[0].tables;
}

export const firstVersion = (status) => status.oldest_version;
export const hasEnded = (status) => ["finished", "failed", "cancelled"].includes(status.phase);

async function attempt(url, token, signal, body) {
  const headers = { ...(token && { Authorization: `Bearer ${token}` }), ...(body && { "Content-Type": JSON_TYPE }) };
  try {
    const response = await fetch(url, { signal, headers, method: body ? "POST" : "GET", body: JSON.stringify(body) });
    const text = await response.text();
    return { status: response.status, body: response.headers.get("Content-Type").includes("csv") ? text : parse(text) };
  } catch {
    return {};
  }
}

/** A long id would be rounded to its neighbour's, and a click would then ask about the wrong claim. */
function parse(text) {
  const exactly = (_, value, { source } = {}) => {
    if (!/^-?[\d.]{16,}$/.test(source)) return value;
    const digits = source.includes(".") ? source.replace(/\.?0*$/, "") : source;
    return digits === String(value) ? value : new LongNumber(digits);
  };
  return JSON.parse(text, /[:,[]-?[\d.]{16,}/.test(text) ? exactly : undefined);
}

async function sleep(ms, signal) {
  await new Promise((resolve) => setTimeout(resolve, ms));
  signal.throwIfAborted();
}
