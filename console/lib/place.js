import { Refusal } from "./api.js";

/** Where the user is: `#/runs/ID/TAB?name=value`. */
export class Place {
  constructor(run, tab, query = {}) {
    Object.assign(this, { run, tab, query });
  }

  static current() {
    const [path, query] = location.hash.split("?");
    const [, , run, tab] = path.split("/");
    return new Place(run, tab ?? "graph", Object.fromEntries(new URLSearchParams(query)));
  }

  /** The same tab, with some of the query changed. What is undefined is left out. */
  with(changes) {
    return new Place(this.run, this.tab, { ...this.query, ...changes });
  }

  /** What the query has under `name` if that is one of `choices`, and else the first of those. */
  choice(name, choices) {
    return choices.includes(this.query[name]) ? this.query[name] : choices[0];
  }

  /** A whole number of the query, or else the `fallback` if it has nothing under `name`. */
  number(name, fallback) {
    const given = this.query[name];
    if (given === undefined) return fallback;
    if (!/^\d{1,15}$/.test(given)) throw new Refusal(`${name} must be a whole number of up to 15 digits, not "${given}"`);
    return Number(given);
  }

  get href() {
    const query = new URLSearchParams(Object.entries(this.query).filter(([, value]) => value !== undefined));
    return `#/runs/${this.run}/${this.tab}${query.size ? `?${query}` : ""}`;
  }

  go() {
    location.hash = this.href;
  }
}
