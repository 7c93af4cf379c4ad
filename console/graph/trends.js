// What only several looks at a run can tell. At any one moment some worker is behind and some lane waits; it matters
// when it stays so.

import { h } from "../lib/dom.js";

const LOOKS = 6;
/** A worker's channels are slow if it was the one behind in so many of the last looks. */
const LOOKS_BEHIND = 4;
/** An edge is under back-pressure if, in the mean, so many of its lanes were waiting for credit. */
const LANES_WAITING = 0.5;

export class Trends {
  #looks = [];

  add(explanation, seconds) {
    const isSameEpoch = (look) => look.status.epoch === explanation.status.epoch;
    this.#looks = [...this.#looks.filter(isSameEpoch), { ...explanation, seconds }].slice(-LOOKS);
  }

  /** How many lanes wait for credit on an edge, in the mean. It is 0 unless that is worth telling. */
  backPressure(edge) {
    const [first, last] = [this.#looks[0], this.#looks.at(-1)];
    const ended = (last.edges[edge].blocked_s - first.edges[edge].blocked_s) / (last.seconds - first.seconds) || 0;
    const lasting = Math.min(...this.#looks.slice(-2).map((look) => look.edges[edge].blocked_lanes));
    const lanes = Math.max(ended, lasting);
    return lanes >= LANES_WAITING ? lanes : 0;
  }

  /** Of these stages, the first in which one worker keeps being behind. The later ones may only be waiting for it. */
  slowChannel(stages) {
    for (const stage of stages) {
      const behind = this.#looks.map((look) => look.stages[stage].progress?.behind).filter(Boolean);
      const worker = behind.find((name) => behind.filter((other) => other === name).length >= LOOKS_BEHIND);
      if (worker) return { stage, worker };
    }
  }

  /** The same in words. */
  findings({ edges }, stages) {
    const slow = this.slowChannel(stages);
    const pressed = [...edges.keys()].filter((id) => stages.includes(edges[id].from) && this.backPressure(id));
    const worst = pressed.toSorted((a, b) => this.backPressure(b) - this.backPressure(a))[0];
    const target = (edge) => edge.end ?? `stage ${edge.readers.join(", ")}`;
    return [
      slow && h("span.finding.slow", `Slow channel: from ${slow.worker}, in stage ${slow.stage}`),
      worst !== undefined &&
        h("span.finding.pressed", `Back-pressure: stage ${edges[worst].from} waits for ${target(edges[worst])}`),
    ];
  }
}
