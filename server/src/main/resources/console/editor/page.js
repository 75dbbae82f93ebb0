// Writing a query: the library, the rules, their errors, and what to run them on.

import { get, newRequestId, post } from "../api.js";
import { button, card, h, patch } from "../dom.js";
import { codeArea } from "./code.js";

const TYPING_PAUSE_MILLIS = 250;
const FIRST_DRAFT = {
  name: "untitled.dl",
  text: `// Write rules here, or take a program from the library.
.decl square(n: number, value: number)
.output square
square(1, 1).
square(n + 1, v + 2 * n + 1) :- square(n, v), n < 100.
`,
  dataset: "",
  facts: "",
};

/** What is being written, which outlasts a visit to another page. */
export const draft = {
  get: () => JSON.parse(sessionStorage.getItem("draft")) ?? FIRST_DRAFT,
  set: (value) => sessionStorage.setItem("draft", JSON.stringify(value)),
};

export function editorPage() {
  const [library, verdict, outlet] = [h("div.library"), h("div.verdict"), h("div")];
  const name = h("input", { name: "name", oninput: save });
  const dataset = h("select", { name: "dataset", onchange: edited });
  const facts = h("textarea", { name: "facts", rows: 1, placeholder: "galaxy(42)" });
  const parameters = h("div.row.controls.parameters");
  const code = codeArea(
    () => {
      typed = true;
      edited();
    },
    () => run.click(),
  );
  const program = () => ({ name: name.value, text: code.text() });
  let timer;
  let listed = false;
  let typed = draft.get().typed;

  function save() {
    const chosen = listed ? dataset.value : draft.get().dataset;
    draft.set({ ...program(), dataset: chosen, facts: facts.value, typed });
  }

  function edited() {
    save();
    clearTimeout(timer);
    timer = setTimeout(check, TYPING_PAUSE_MILLIS);
  }

  function open(source) {
    name.value = source.name;
    code.setText(source.text);
    patch(outlet);
    edited();
  }

  async function check() {
    const asked = program();
    const chosen = listed ? dataset.value : draft.get().dataset;
    const context = { datasets: chosen ? [chosen] : [], supplied: facts.value.match(/^\s*\w+/gm) };
    context.supplied = context.supplied?.map((relation) => relation.trim());
    const outcome = await post("check", { ...asked, ...context }).catch((error) => error);
    if (asked.text !== code.text()) return;
    const here = (diagnostics = []) => diagnostics.filter((each) => each.file === asked.name);
    code.mark(here(outcome.diagnostics), here(outcome.warnings));
    if (outcome.parameters) offer(outcome.parameters);
    patch(verdict, outcome instanceof Error ? complaints(outcome) : signature(outcome));
  }

  /** A field for each parameter. One that is left empty keeps its default. */
  function offer(declared) {
    const given = givenParameters();
    const field = ({ name, value }) =>
      h("label", name, h("input", { name, placeholder: value, value: given[name] ?? "" }));
    parameters.replaceChildren(...declared.map(field));
  }

  function givenParameters() {
    const fields = [...parameters.querySelectorAll("input")].filter((field) => field.value);
    return Object.fromEntries(fields.map((field) => [field.name, field.value]));
  }

  function submission() {
    const lines = facts.value.split("\n").filter((line) => line.trim());
    return {
      program: program(),
      dataset: dataset.value || null,
      facts: lines,
      parameters: givenParameters(),
    };
  }

  const run = button("button.primary", "Run", outlet, async () => {
    const query = await post("queries", { ...submission(), request_id: newRequestId() });
    location.hash = `#/queries/${query.id}`;
  });
  const explain = button("button", "Explain", outlet, async () => {
    patch(outlet, h("pre.listing", (await post("explain", submission())).plan));
  });

  function libraryButton(entry) {
    const label = [h("strong", entry.name), h("span.quiet", entry.summary)];
    return button("button", label, outlet, async () => {
      if (typed && !confirm(`Replace your rules by ${entry.name}?`)) return;
      typed = false;
      open(await get(`rules/${entry.name}`));
    });
  }

  async function refresh() {
    if (listed) return;
    const [{ rules }, { datasets }] = await Promise.all([get("rules"), get("datasets")]);
    library.append(...rules.map(libraryButton));
    const options = datasets.map((each) => new Option(each.name, each.name));
    dataset.append(new Option("none", ""), ...options);
    dataset.value = draft.get().dataset ?? "";
    listed = true;
  }

  facts.addEventListener("input", edited);
  facts.value = draft.get().facts;
  open(draft.get());
  const controls = h(
    "div.row.controls",
    h("label", "Name", name),
    h("label", "Data set", dataset),
    h("label.grow", "Facts for this query, one a line", facts),
    explain,
    run,
  );
  const sheet = h("section.card", controls, parameters, outlet, code.element, verdict);
  return { title: "New query", element: h("div.editor", card("Library", library), sheet), refresh };
}

function signature({ inputs, outputs, warnings }) {
  const names = (schemas) => schemas.map((schema) => schema.name).join(", ") || "nothing";
  return [
    h("p.notice.good", `No errors. Reads ${names(inputs)}; gives ${names(outputs)}.`),
    warnings.map((warning) => diagnostic("warning", warning)),
  ];
}

function complaints(error) {
  if (!error.diagnostics.length) return h("p.notice.bad", error.message);
  return error.diagnostics.map((each) => diagnostic("bad", each));
}

function diagnostic(tone, { file, line, column, message, remedy }) {
  const place = h("strong", `${file}:${line}:${column} ${message}`);
  return h(`p.notice.${tone}`, place, h("br"), remedy);
}
