// Writing a query: the library, the rules, their errors, and what to run them on.

import { get, newRequestId, post } from "../api.js";
import { taggedNames } from "../dataset.js";
import { button, card, h, patch } from "../dom.js";
import { codeArea } from "./code.js";
import { draft, enterEditor } from "./draft.js";
import { parameterFields, sourceFields } from "./inputs.js";
import { limitFields } from "./limits.js";

const TYPING_PAUSE_MILLIS = 250;
const MOST_FACT_LINES_SHOWN = 8;

/** The compiler's names for what comes from the fields, whose lines the user never sees. */
const FIELDS = new Map([
  ["<parameters>", "In a parameter"],
  ["<outputs>", "In the outputs"],
  ["<use>", "In the choice of data sets"],
  ["<stored relations>", "In the data set"],
  ["fact", "In a fact"],
]);

export function editorPage() {
  enterEditor();
  const opened = draft.get();
  const [library, verdict, outlet] = [h("div.library"), h("div.verdict"), h("div")];
  const name = h("input", { name: "name", oninput: edited });
  const sources = sourceFields(opened, edited);
  const limits = limitFields(opened.limits, edited);
  const facts = h("textarea", { name: "facts", placeholder: "galaxy(42)", oninput: wrote });
  const parameters = parameterFields(opened.parameters, wrote);
  const code = codeArea(wrote, () => run.click());
  const program = () => ({ name: name.value, text: code.text() });
  let timer;
  let listed = false;
  let typed = opened.typed;
  /** A reply to a request that was sent before the last edit is about something else. */
  let edits = 0;

  function save() {
    const inputs = { ...sources.values(), facts: facts.value, parameters: parameters.values() };
    draft.change({ ...program(), ...inputs, limits: limits.texts(), typed });
  }

  function edited() {
    edits++;
    patch(outlet);
    facts.rows = Math.min(facts.value.split("\n").length, MOST_FACT_LINES_SHOWN);
    clearTimeout(timer);
    timer = setTimeout(check, TYPING_PAUSE_MILLIS);
    save();
  }

  function wrote() {
    typed = true;
    edited();
  }

  function open(source) {
    name.value = source.name;
    code.setText(source.text);
    edited();
  }

  async function check() {
    const [asked, askedAt] = [program(), edits];
    const { datasets, use, only } = sources.values();
    const supplied = facts.value.match(/^\s*[\w.?]+/gm)?.map((relation) => relation.trim());
    const outcome = await post("check", { ...asked, datasets, use, supplied }).catch((e) => e);
    if (askedAt !== edits || !sheet.isConnected) return;
    const here = (diagnostics = []) => diagnostics.filter((each) => each.file === asked.name);
    code.mark(here(outcome.diagnostics), here(outcome.warnings));
    if (outcome.parameters) parameters.offer(outcome.parameters);
    save();
    if (outcome instanceof Error) return patch(verdict, complaints(outcome));
    const refusal = draft.get().missing ? null : await refusalOf(outcome);
    if (askedAt === edits) patch(verdict, signature(outcome, datasets, only, refusal));
  }

  /** Sound rules may still lack an input, or have a bad fact or parameter, which planning finds. */
  async function refusalOf({ missing: inputs }) {
    const planned = await send("explain");
    if (planned instanceof Error) return complaints(planned);
    const remedy = "Choose a data set that has them, or give them as facts.";
    return inputs.length > 0 && h("p.notice.bad", `No rows for ${inputs.join(", ")}. ${remedy}`);
  }

  function submission() {
    if (draft.get().missing) throw new Error("First say whether to go on without those facts.");
    const lines = facts.value.split("\n").filter((line) => line.trim());
    const inputs = { ...sources.values(), facts: lines, parameters: parameters.values() };
    return { program: program(), ...inputs, ...limits.values() };
  }

  /** Gives the reply, or the error that a field or the cluster has. */
  async function send(path, more) {
    try {
      return await post(path, { ...submission(), ...more });
    } catch (error) {
      return error;
    }
  }

  const run = button("button.primary", "Run", outlet, async () => {
    const query = await send("queries", { request_id: newRequestId() });
    if (query instanceof Error) return patch(outlet, complaints(query));
    typed = false;
    draft.change({ typed });
    location.hash = `#/queries/${query.id}`;
  });
  const explain = button("button", "Explain", outlet, async () => {
    const askedAt = edits;
    const outcome = await send("explain");
    if (askedAt !== edits) return;
    patch(outlet, outcome instanceof Error ? complaints(outcome) : h("pre.listing", outcome.plan));
  });
  const goOn = button("button", "Go on without them", outlet, () => {
    draft.change({ missing: null });
    missing.remove();
    edited();
  });
  const missing = opened.missing && h("p.notice.warning.missing", opened.missing, " ", goOn);

  function libraryButton(entry) {
    const label = [h("strong", entry.name), h("span.quiet", entry.summary)];
    return button("button", label, outlet, async () => {
      if (typed && !confirm(`Replace what you have typed by ${entry.name}?`)) return;
      const source = await get(`rules/${entry.name}`);
      typed = false;
      parameters.clear();
      sources.clear();
      limits.clear();
      facts.value = "";
      draft.change({ missing: null });
      missing?.remove();
      open(source);
    });
  }

  async function refresh() {
    if (listed) return;
    const [{ rules }, { datasets }] = await Promise.all([get("rules"), get("datasets")]);
    library.append(...rules.map(libraryButton));
    sources.offer(datasets.flatMap((each) => [each.name, ...taggedNames(each)]));
    listed = true;
  }

  facts.value = opened.facts;
  open(opened);
  const controls = h(
    "div.row.controls",
    h("label", "Name", name),
    sources.elements,
    limits.elements,
    h("label.grow", "Facts for this query, one a line", facts),
    explain,
    run,
  );
  const above = [controls, parameters.element, missing, outlet];
  const sheet = h("section.card", above, code.element, verdict);
  return { title: "New query", element: h("div.editor", card("Library", library), sheet), refresh };
}

function signature({ inputs, outputs, datasets, warnings }, chosen, only, refusal) {
  const others = datasets.filter((name) => !chosen.includes(name)).join(", ");
  const names = (schemas) => schemas.map((schema) => schema.name).join(", ") || "nothing";
  const relations = `Reads ${names(inputs)}; gives ${only.join(", ") || names(outputs)}.`;
  return [
    refusal ? [refusal, h("p.notice", relations)] : h("p.notice.good", `No errors. ${relations}`),
    others && h("p.notice.warning", `The rules themselves name the data set ${others}.`),
    warnings.map((warning) => diagnostic("warning", warning)),
  ];
}

function complaints(error) {
  if (!error.diagnostics?.length) return h("p.notice.bad", error.message);
  return error.diagnostics.map((each) => diagnostic("bad", each));
}

function diagnostic(tone, { file, line, column, message, remedy, text }) {
  const quoted = text.split("\n")[1].trim();
  const place = FIELDS.has(file) ? `${FIELDS.get(file)}, ${quoted}:` : `${file}:${line}:${column}`;
  return h(`p.notice.${tone}`, h("strong", `${place} ${message}`), h("br"), remedy);
}
