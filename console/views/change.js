// The tab that forks a run, or amends a live one. It begins with what the run had in one version, and sends what is edited.

import { firstVersion, get, hasEnded, outcomeOf, post, Refusal, savedState } from "../lib/api.js";
import { h } from "../lib/dom.js";
import { text } from "../lib/format.js";
import { card, field, form, versionPicker } from "../lib/parts.js";
import { Place } from "../lib/place.js";

const MAX_EDITED_ROWS = 2000;
/** Who acts, on a cluster that asks for no token. */
const NAME = "console";

export async function change({ place, signal, draw, live }) {
  const { status } = live;
  const version = place.number(
    "version",
    status.saved_version - (status.phase === "finished"),
    firstVersion(status),
    status.saved_version,
  );
  const [given, state] = await Promise.all([
    get(["runs", place.run, "show"], {}, signal),
    savedState(place.run, version, signal),
  ]);
  const tables = Object.entries(state).filter(([, rows]) => rows.length <= MAX_EDITED_ROWS);
  // By field: `kind.name`, and the text that it begins with.
  const original = new Map([
    ...Object.entries(given.params).map(([name, value]) => [`params.${name}`, text(value)]),
    ...tables.map(([name, rows]) => [`state.${name}`, `[\n${rows.map((row) => JSON.stringify(row)).join(",\n")}\n]`]),
    ["workflow.text", given.workflow.replaceAll("\r\n", "\n")],
  ]);
  const send = (verb, body, quote) => post(["runs", place.run, verb], { uid: status.uid, ...quote }, body, signal);
  const fork = async (fields, edited) => {
    const [params, state, { text: workflow }] = [edited("params"), edited("state", parseRows), edited("workflow")];
    const [id, refresh, deliver] = [fields.id || newId("fork"), Object.keys(edited("refresh")), "deliver" in fields];
    await send("fork", { id, version, params, state, workflow, refresh, deliver, owner: NAME });
    new Place(id, "compare").go();
  };
  const amend = async (fields, edited) => {
    const rows = edited("state", parseRows)[fields.amend];
    if (!rows) throw new Refusal(`Edit the rows of ${fields.amend} first.`);
    // Should the request be held up, any later order voids it.
    const { orders } = await get(["runs", place.run], {}, signal);
    const amendment = { id: newId("amendment"), table: fields.amend, rows, by: NAME };
    const { version } = await send("amend", amendment, { orders });
    return `${fields.amend} has these rows in version ${version}.`;
  };
  const submit = async (fields) => {
    const edited = (kind, parse = (value) => value) => {
      const isEdited = ([name, value]) => name.startsWith(`${kind}.`) && value !== original.get(name);
      const pairs = Object.entries(fields).filter(isEdited);
      return Object.fromEntries(pairs.map(([name, value]) => [name.slice(kind.length + 1), parse(value)]));
    };
    show({ isBusy: true, value: "Waiting for the cluster…" });
    show(await outcomeOf((fields.amend ? amend : fork)(fields, edited)));
  };

  const editor = (name, label) => h("textarea", { name, "aria-label": label, spellcheck: "false" }, original.get(name));
  const checkbox = (name, label) =>
    field(label, h("input", { type: "checkbox", name, checked: document.getElementsByName(name)[0]?.checked }));
  const parameter = (name) =>
    field(`$${name}`, h("input", { name: `params.${name}`, value: original.get(`params.${name}`) }));
  const show = ({ isBusy, value, refusal }) => {
    const amendButton = (name) => h("button", { name: "amend", value: name, disabled: isBusy }, "Amend the live run");
    const forkButton = h("button.primary", { disabled: isBusy }, `Fork at version ${version}`);
    draw(
      h("div.toolbar", versionPicker("Version", "version", place.with({ version }), status)),
      form(
        "change",
        submit,
        h("p.notice.outcome", { class: refusal ? "failed" : "running", role: "status" }, refusal ?? value),
        card(
          "Fork",
          [h("input", { name: "id", placeholder: "its id (optional)", "aria-label": "Id" }), forkButton],
          h(
            "div.fields",
            Object.keys(given.params).map(parameter),
            given.inputs.map(({ name }) => checkbox(`refresh.${name}`, `Read ${name} anew`)),
            checkbox("deliver", "Deliver to databases"),
          ),
        ),
        tables.map(([name]) => card(name, !hasEnded(status) && amendButton(name), editor(`state.${name}`, name))),
        card("Workflow", null, editor("workflow.text", "Workflow")),
      ),
    );
  };
  show({});
}

const newId = (kind) => `${kind}-${crypto.getRandomValues(new BigUint64Array(1))[0].toString(16).slice(0, 12)}`;

/** Each number is sent as the text that was typed, so that none is rounded. */
function parseRows(typed) {
  try {
    return { json: JSON.parse(typed, (_, value, { source } = {}) => (typeof value === "number" && source) || value) };
  } catch (error) {
    throw new Refusal(`The rows are not JSON: ${error.message}`);
  }
}
