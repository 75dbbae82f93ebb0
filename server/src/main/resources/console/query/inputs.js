// What a query was given, since its answer means nothing without that.

import { post } from "../api.js";
import { h } from "../dom.js";
import { missingFacts } from "../editor/draft.js";
import { highlight } from "../editor/highlight.js";
import { describeLimits } from "../editor/limits.js";
import { symbol } from "../symbol.js";

export async function inputs(given) {
  // Only the program knows its defaults, and the data sets that it names.
  const checked = await post("check", given.program).catch(() => null);
  const { parameters, datasets } = checked ?? { parameters: [], datasets: [] };
  const defaults = parameters.filter(({ name }) => !Object.hasOwn(given.parameters, name));
  const setting = (name, value) => h("div", `${name} = `, symbol(value));
  const link = (name) => h("div", h("a", { href: `#/datasets/${name}` }, name));
  const entry = (title, kind, ...content) => {
    const present = content.flat().filter(Boolean);
    return [h("dt.quiet", title), h(`dd.${kind}`, present.length ? present : "none")];
  };
  return [
    h(
      "dl.inputs",
      entry(
        "Data sets",
        "datasets",
        [...new Set([...given.datasets, ...datasets])].map(link),
        Object.entries(given.use).map(([name, from]) => h("div", `${name} is from ${from}`)),
      ),
      entry(
        "Parameters",
        "parameters",
        Object.entries(given.parameters).map(([name, value]) => setting(name, value)),
        defaults.map(({ name, value }) => setting(name, value)),
      ),
      entry(
        "Facts",
        "facts",
        given.facts.map((fact) => h("div", fact)),
        !given.all_facts && h("div.quiet", missingFacts(given)),
      ),
      given.only.length > 0 && entry("Only these outputs", "only", given.only.join(", ")),
      describeLimits(given).map(([title, text]) => entry(title, "limit", text)),
    ),
    !checked && h("p.quiet", "The program may have other parameters, and name other data sets."),
    h("details", h("summary", "Program"), h("pre.listing", highlight(given.program.text))),
  ];
}
