// What is being written. It outlasts a reload, and a visit to another page.

import { get } from "../api.js";
import { keepPrivately, privateText } from "../private-storage.js";
import { limitsOf } from "./limits.js";

/**
 * Nothing that stands in for a data set's rows or a program's outputs. `missing` says which facts a
 * copied query had that the cluster did not keep.
 */
export const NO_INPUTS = { use: {}, only: [], limits: {}, facts: "", missing: null };

/** `typed` says that the rules, facts or parameters have edits that no query has kept. */
const BLANK = {
  name: "untitled.dl",
  text: `// Write rules here, or take a program from the library.
.decl square(n: number, value: number)
.output square
square(1, 1).
square(n + 1, v + 2 * n + 1) :- square(n, v), n < 100.
`,
  typed: false,
  datasets: [],
  parameters: {},
  ...NO_INPUTS,
};

/** What linking adds to a program's end. The last section ties each input to a data set. */
const LINKED_SECTION = /\n#line 1 "<(parameters|outputs|stored relations)>"\n(?:\..*\n)+$/;

/** Browsers keep about as many pages in a tab's history. */
const MOST_VISITS = 50;

/** The latest draft, with which a new visit to the editor begins. */
export const draft = {
  get: () => ({ ...BLANK, ...JSON.parse(privateText("draft")) }),
  change(fields) {
    const text = JSON.stringify({ ...draft.get(), ...fields });
    store("draft", text);
    if (history.state?.visit) store(`draft ${history.state.visit}`, text);
  },
};

/** Each visit to the editor in the tab's history has its own draft, which Back brings back. */
export function enterEditor() {
  if (history.state?.visit) {
    store("draft", privateText(`draft ${history.state.visit}`));
  } else {
    const visit = lastVisit() + 1;
    sessionStorage.setItem("visits", visit);
    store(`draft ${visit - MOST_VISITS}`, null);
    history.replaceState({ ...history.state, visit }, "");
  }
}

const lastVisit = () => Number(sessionStorage.getItem("visits"));

/** When the tab's storage is full, the oldest visits lose their drafts at the next reload. */
function store(name, text) {
  const oldest = lastVisit() - MOST_VISITS + 1;
  const ofVisits = Array.from({ length: MOST_VISITS }, (_, later) => `draft ${oldest + later}`);
  keepPrivately(name, text, ofVisits);
}

/** Makes the draft a query's program, with everything that the query was given. */
export async function copyQuery(id) {
  const given = await get(`queries/${id}/submission`);
  const { program, library, source, datasets, use, only, parameters, facts } = given;
  const text = library ? (await get(`rules/${library}`)).text : (source ?? unlinked(given));
  const copy = { name: program.name, text, datasets, use, only, parameters, limits: limitsOf(given) };
  const missing = given.all_facts ? null : missingFacts(given);
  draft.change({ ...BLANK, ...copy, facts: facts.join("\n"), missing });
}

/** Describes the facts that came with a query, but that the cluster cannot list. */
export function missingFacts({ facts, fact_rows: rows }) {
  const unlisted = Object.entries(rows).filter(([, count]) => !count || !facts.length);
  const counts = unlisted.map(([relation, count]) => `${relation} (${count} rows)`);
  return counts.length
    ? `The query was given ${counts.join(", ")}, which the cluster does not keep as text.`
    : "An earlier release ran the query, and did not keep its facts.";
}

/** A query of an earlier release has its options nowhere but in its text, so there they stay. */
function unlinked({ program, parameters, only }) {
  const recorded = {
    "stored relations": true,
    outputs: only.length > 0,
    parameters: Object.keys(parameters).length > 0,
  };
  let text = program.text;
  while (recorded[text.match(LINKED_SECTION)?.[1]]) text = text.replace(LINKED_SECTION, "");
  return text;
}
