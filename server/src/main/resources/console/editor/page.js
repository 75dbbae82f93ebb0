// Writing a query: the library, the rules, their errors, and what to run them on.

import { get, post } from "../api.js";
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
  const dataset = h("select", { name: "dataset", onchange: save });
  const facts = h("textarea", { name: "facts", rows: 1, placeholder: "galaxy(42)", oninput: save });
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
    const outcome = await post("check", asked).catch((error) => error);
    if (asked.text !== code.text()) return;
    code.mark(outcome.diagnostics ?? []);
    patch(verdict, outcome instanceof Error ? complaints(outcome) : signature(outcome));
  }

  function submission() {
    const lines = facts.value.split("\n").filter((line) => line.trim());
    return { program: program(), dataset: dataset.value || null, facts: lines };
  }

  const run = button("button.primary", "Run", outlet, async () => {
    const requestId = crypto.getRandomValues(new Uint32Array(4)).join("-");
    const query = await post("queries", { ...submission(), request_id: requestId });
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
  const sheet = h("section.card", controls, outlet, code.element, verdict);
  return { title: "New query", element: h("div.editor", card("Library", library), sheet), refresh };
}

function signature({ inputs, outputs }) {
  const names = (schemas) => schemas.map((schema) => schema.name).join(", ") || "nothing";
  return h("p.notice.good", `No errors. Reads ${names(inputs)}; gives ${names(outputs)}.`);
}

function complaints(error) {
  if (!error.diagnostics.length) return h("p.notice.bad", error.message);
  return error.diagnostics.map(({ line, column, message, remedy }) =>
    h("p.notice.bad", h("strong", `${line}:${column} ${message}`), h("br"), remedy),
  );
}
