// The tab with the operator graph, what each step has cost, and one stage in full.

import { drawing, legend, versionChip } from "../graph/drawing.js";
import { stageCard, stepsCard, workersCard } from "../graph/figures.js";
import { Trends } from "../graph/trends.js";
import { hasEnded, measure, poll, Refusal } from "../lib/api.js";
import { h } from "../lib/dom.js";
import { count, time } from "../lib/format.js";
import { card, empty, switcher } from "../lib/parts.js";

const MAX_CHIPS = 6;
/** Each look calls every worker of the run, so a wide run is looked at less often. */
const gapMs = ({ phase, workers }) => Math.max(phase === "running" ? 400 : 1500, 3 * workers.length);

export async function graph({ place, signal, draw, live }) {
  const trends = new Trends();
  let explanation, selected;
  const select = (stage) => {
    selected = stage;
    redraw();
  };
  const redraw = () => {
    const isPreparing = explanation.stages.some(({ when, progress }) => when === "once" && progress?.oldest === 0);
    const when = (place.query.part ?? (isPreparing ? "once" : "in_loop")) === "once" ? "once" : "in_loop";
    const ids = [...explanation.stages.keys()].filter((id) => explanation.stages[id].when === when);
    const busiest = ids.toSorted((a, b) => explanation.stages[b].busy_s - explanation.stages[a].busy_s)[0];
    const stage = ids.includes(selected) ? selected : busiest;
    const isLive = explanation.status.phase === "running";
    const parts = switcher([
      ["Before the loop", place.with({ part: "once" }), when === "once"],
      ["In the loop", place.with({ part: "in_loop" }), when === "in_loop"],
    ]);
    draw(
      card(
        "Operator graph",
        [isLive && when === "in_loop" && inFlight(explanation), summary(explanation, when), parts],
        h("div.scroll.canvas", drawing({ explanation, ids, trends, isLive, selected: stage, select })),
        h("div.card-foot", legend(), h("div.findings.now", isLive && trends.findings(explanation, ids))),
      ),
      h("div.columns", stepsCard(explanation[when]), workersCard(explanation[when], explanation.absent)),
      stage !== undefined && stageCard(explanation, stage),
    );
  };

  await poll(
    () => gapMs(live.status),
    signal,
    async () => {
      try {
        explanation = await measure(["runs", place.run, "explain"], {}, signal);
      } catch (error) {
        if (!(error instanceof Refusal)) throw error;
        draw(h("div.card", empty(error.message)));
        return !hasEnded(live.status);
      }
      trends.add(explanation, performance.now() / 1e3);
      redraw();
      return !hasEnded(explanation.status);
    },
  );
}

function summary(explanation, when) {
  const { versions, first_version } = explanation;
  const took = time(explanation[when].elapsed_s);
  const since = first_version > 1 ? `, since version ${first_version}` : "";
  return h("span.quiet", when === "once" ? took : `${count(versions, "iteration")} in ${took}${since}`);
}

/** The versions that some stage is working on. */
function inFlight({ stages }) {
  const open = stages.filter(({ when, progress }) => when === "in_loop" && progress?.oldest <= progress?.newest);
  if (!open.length) return null;
  const oldest = Math.min(...open.map(({ progress }) => progress.oldest));
  const length = Math.max(...open.map(({ progress }) => progress.newest)) + 1 - oldest;
  const chips = Array.from({ length: Math.min(length, MAX_CHIPS) }, (_, place) => versionChip(oldest + place));
  return h("span.in-flight.now.quiet", "in flight", chips, length > MAX_CHIPS && `and ${length - MAX_CHIPS} more`);
}
