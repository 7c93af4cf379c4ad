// The tab with what the run was given: its parameters, its inputs as they were fixed, and its workflow.

import { get } from "../lib/api.js";
import { h } from "../lib/dom.js";
import { bytes, text, whole } from "../lib/format.js";
import { card, table } from "../lib/parts.js";

const PARAMETERS = [
  ["Name", ([name]) => name],
  ["Value", ([, value]) => text(value)],
  ["", () => "", "spare"],
];
const INPUTS = [
  ["Input", (input) => input.name],
  ["Path", (input) => [input.path, h("span.quiet", part(input))]],
  ["Files", (input) => whole(input.file_count), "number"],
  ["Size", (input) => bytes(input.bytes), "number"],
  ["Rows", (input) => whole(input.rows), "number"],
  ["Digest", (input) => h("code", input.digest)],
];
const AMENDMENTS = [
  ["Version", (it) => it.version, "number"],
  ["Table", (it) => it.table],
  ["By", (it) => it.by],
  ["At", (it) => new Date(it.at_ms).toLocaleString()],
  ["Id", (it) => it.id],
  ["", (it) => ["void", "replaced"].filter((fate) => it[fate]).map((fate) => h("span.pill", fate)), "spare"],
];

export async function workflow({ place, signal, draw }) {
  const given = await get(["runs", place.run, "show"], {}, signal);
  const params = Object.entries(given.params);
  draw(
    params.length > 0 && card("Parameters", null, table(PARAMETERS, params)),
    given.amendments.length > 0 && card("Amendments", null, table(AMENDMENTS, given.amendments)),
    given.inputs.length > 0 &&
      card("Inputs", h("span.quiet", `in ${given.data}, as they were fixed`), table(INPUTS, given.inputs)),
    card("Workflow", null, h("pre.scroll.source", given.workflow)),
  );
}

function part({ path, version }) {
  if (version !== null) return ` · version ${version}`;
  return path.includes("{iteration}") && " · first batch";
}
