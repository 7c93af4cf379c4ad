// Figures in words.

const short = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const whole = (number) => number.toLocaleString("en");
export const roughly = (number) => short.format(number);
export const count = (number, noun) => `${whole(number)} ${noun}${number === 1 ? "" : "s"}`;
export const time = (seconds) => (seconds < 1 ? `${(seconds * 1e3).toFixed(1)} ms` : `${seconds.toFixed(2)} s`);
export const parentInWords = ({ run, version }) => `${run} at version ${version}`;
export const isId = (column) => /(^|_)id$/i.test(column);
export const isNumber = (value) => typeof value === "number" || value instanceof ExactNumber;
/** Two values of a table are the same if this is. Their `text` would not tell a NULL from the word. */
export const identity = (value) => JSON.stringify(value);

/** A number that JavaScript would write otherwise than the cluster has. It is plotted as the nearest double. */
export class ExactNumber extends Number {
  constructor(digits) {
    super(digits);
    this.digits = digits;
  }

  toString() {
    return this.digits;
  }

  toJSON() {
    return JSON.rawJSON?.(this.digits) ?? this.digits;
  }
}

/** `after - before` with its sign, worked out exactly from the digits that are shown. */
export function increase(before, after) {
  const terms = [before, after].map((number) => {
    const [, integer, fraction = "", exponent = 0] = String(number).match(/^(-?\d+)(?:\.(\d+))?(?:e(.+))?$/i);
    return { units: BigInt(integer + fraction), places: fraction.length - exponent };
  });
  const scale = Math.max(0, ...terms.map(({ places }) => places));
  const [old, now] = terms.map(({ units, places }) => units * 10n ** BigInt(scale - places));
  const digits = String(now < old ? old - now : now - old).padStart(scale + 1, "0");
  const point = digits.length - scale;
  return `${now < old ? "-" : "+"}${digits.slice(0, point)}${`.${digits.slice(point)}`.replace(/\.?0*$/, "")}`;
}

export function elapsed(seconds) {
  const minutes = Math.floor(seconds / 60);
  if (minutes >= 60) return `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
  return minutes ? `${minutes} min ${Math.floor(seconds % 60)} s` : `${seconds.toFixed(1)} s`;
}

export function bytes(number) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, number)) / 10));
  return `${(number / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

/** A value of a table, in full. */
export function text(value) {
  if (value === null || value === undefined) return "NULL";
  if (Array.isArray(value)) return `[${value.map(text).join(", ")}]`;
  if (typeof value !== "object" || isNumber(value)) return String(value);
  return `{${Object.entries(value)
    .map(([name, field]) => `${name}: ${text(field)}`)
    .join(", ")}}`;
}

/** Whether a value is a list of a model's reasons, as `top_reasons` gives them. */
export const areReasons = (value) =>
  Array.isArray(value) &&
  value.length > 0 &&
  value.every((it) => typeof it?.feature === "string" && isNumber(it.contribution) && Object.keys(it).length === 2);

/** With its sign, and at least three significant digits, down to a millionth. */
export function signed(number) {
  const size = Math.abs(number);
  const places = size && Math.min(6, Math.max(0, 2 - Math.floor(Math.log10(size))));
  return `${number < 0 ? "-" : "+"}${size.toFixed(places)}`;
}

/** Ascending versions as `[first, last]` of each unbroken stretch. */
export function stretches(versions) {
  const found = [];
  for (const version of versions) {
    if (found.at(-1)?.[1] === version - 1) found.at(-1)[1] = version;
    else found.push([version, version]);
  }
  return found;
}

export const span = (first, last) => (first === last ? `${first}` : `${first}–${last}`);
