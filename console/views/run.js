// One run: its heading, and one of its tabs.

import { editsOf, get, hasEnded, hasSaved, poll, Refusal } from "../lib/api.js";
import { h } from "../lib/dom.js";
import { count, parentInWords } from "../lib/format.js";
import { duration, empty, phase, progress } from "../lib/parts.js";
import { Place } from "../lib/place.js";
import { change } from "./change.js";
import { compare } from "./compare.js";
import { graph } from "./graph.js";
import { preview } from "./preview.js";
import { queue } from "./queue.js";
import { rules } from "./rules.js";
import { state } from "./state.js";
import { workflow } from "./workflow.js";

const STATUS_GAP_MS = 500;
/** It can then only be deleted, and its id be given to another run. */
const SETTLED_GAP_MS = 5000;
/** The names under which an address has versions. */
const VERSIONS = ["version", "from", "to"];
/** By how a connection's name begins. */
const DESTINATIONS = new Map([
  ["delta.", "Delta"],
  ["iceberg.", "Iceberg"],
  ["kafka.", "Kafka"],
]);
const TABS = new Map([
  ["graph", { title: "Graph", view: graph }],
  ["state", { title: "State", view: state, needsSaved: true }],
  ["rules", { title: "Rules", view: rules, needsSaved: true }],
  ["queue", { title: "Review queue", view: queue, needsSaved: true }],
  ["preview", { title: "Steps", view: preview }],
  ["compare", { title: "Compare", view: compare, needsSaved: true }],
  ["change", { title: "Fork or amend", view: change, needsSaved: true }],
  ["workflow", { title: "Workflow", view: workflow }],
]);

/** Of the run that was shown last. */
let known = {};

/** Delivery may go on long after a run has ended. */
const isSettled = (status) =>
  hasEnded(status) && status.deliveries.every(({ version, reason }) => version >= status.saved_version && !reason);

export async function run(page) {
  const { place, signal, draw, drawHeading } = page;
  const tab = TABS.get(place.tab);
  if (!tab) throw new Refusal("there is no such page");
  const ask = () => get(["runs", place.run], {}, signal);
  // A tab reads the newest status here, and may have it followed: `redraw` is called at once, and after each look.
  let onchange;
  const live = { status: await ask(), follow: (redraw) => (onchange = redraw)() };
  const { uid } = live.status;
  let edits;
  const showHeading = () => drawHeading(heading(live.status, place, edits));
  showHeading();
  const showEdits = async () => showHeading((edits = await editsOf(live.status, signal)));

  const gapMs = () => (isSettled(live.status) ? SETTLED_GAP_MS : STATUS_GAP_MS);
  const follow = poll(gapMs, signal, async () => {
    const awaited = VERSIONS.map((name) => place.query[name]).filter((version) => version > live.status.saved_version);
    live.status = await ask();
    if (live.status.uid !== uid) throw new Refusal(`run ${place.run} was deleted, and another has its id now`);
    showHeading();
    onchange?.();
    // The refusal of a version that was still to come is out of date.
    if (awaited.some((version) => version <= live.status.saved_version)) dispatchEvent(new Event("hashchange"));
  });
  const showTab = async () => {
    await poll(STATUS_GAP_MS, signal, () => {
      if (!tab.needsSaved || hasSaved(live.status)) return false;
      draw(h("div.card", empty("No version is saved, and only what is saved is shown.")));
    });
    if (known.uid !== uid) known = { uid, tables: await get(["runs", place.run, "tables"], {}, signal) };
    await tab.view({ ...page, live, tables: known.tables });
  };
  await Promise.all([follow, showTab(), showEdits()]);
}

function heading(status, place, edits) {
  const { parent } = status;
  const fact = (name, value) => h("div", h("dt", name), h("dd", value));
  const link = ([name, { title }]) =>
    h("a", { href: new Place(place.run, name).href, "aria-current": name === place.tab }, title);
  return [
    h(
      "div.run-head",
      h("div", h("div.quiet", h("a", { href: "#/" }, "Runs"), " / ", status.id), h("h1", status.name, phase(status))),
      h(
        "dl.facts",
        fact("Saved versions", progress(status)),
        duration(status) && fact("Duration", duration(status)),
        status.ended_by && fact("Ended by", status.ended_by),
        fact("Owner", status.owner),
        parent && fact("Fork of", h("a", { href: new Place(parent.run, place.tab).href }, parentInWords(parent))),
        edits && fact("Edited", edits),
        fact("Runs on", count(status.workers.length, "worker")),
        status.coordinator && fact("Coordinator", status.coordinator),
        fact("Epoch", status.epoch ?? "not confirmed"),
        status.deliveries.map(({ connection, table, version }) =>
          fact(`${DESTINATIONS.get(connection.match(/^\w+\./)?.[0]) ?? "PostgreSQL"}: ${table}`, `through version ${version}`),
        ),
      ),
    ),
    status.reason && h("p.notice", { class: status.phase }, status.reason),
    status.converged === false && h("p.notice", "The iterations ran out, and “until” was never true."),
    status.deliveries.map(({ sink, reason }) => reason && h("p.notice", `${sink} is not being delivered: ${reason}`)),
    status.deliveries.map(
      ({ table, rows_not_taken: rows }) =>
        rows > 0 && h("p.notice", `${table} lacks ${count(rows, "row")} that a trigger dropped or put elsewhere`),
    ),
    status.deliveries.map(
      ({ table, values_adjusted: values }) =>
        values > 0 && h("p.notice", `${count(values, "value")} in ${table} lost nanoseconds or a U+0000`),
    ),
    h("nav.tabs", [...TABS].map(link)),
  ];
}
