// Asks why a fact is in a complete query's answer, or why it is not.

import { getRows, newRequestId, post } from "../api.js";
import { button, card, h, patch } from "../dom.js";
import { hasEnded } from "../units.js";

const ESCAPES = { "\n": "\\n", "\r": "\\r", '"': '\\"', "\\": "\\\\" };

export function whyCard(id) {
  const outlet = h("div");
  const placeholder = "Click a row above, or write a fact of any relation";
  const field = h("input.grow", { name: "fact", placeholder, "aria-label": "Fact" });
  const unfolded = h("input", { name: "unfolded", type: "checkbox" });

  async function explain() {
    const request = { request_id: newRequestId(), fact: field.value, unfolded: unfolded.checked };
    while (element.isConnected) {
      const { wait_for: query, text } = await post(`queries/${id}/why`, request);
      if (!query) return patch(outlet, h("pre.listing", text));
      const link = h("a", { href: `#/queries/${query}` }, `query ${query}`);
      patch(outlet, h("p.quiet", "The rules are being evaluated again, in ", link, "."));
      while (element.isConnected && !hasEnded(await getRows(`queries/${query}?wait=5`)));
    }
  }

  /** Puts a row of an output in the field, as a program would write it. */
  function offer({ name, columns }, row) {
    const quoted = (value) => `"${value.replace(/[\n\r"\\]/g, (each) => ESCAPES[each])}"`;
    const values = row.map((value, at) => (columns[at].type === "symbol" ? quoted(value) : value));
    field.value = `${name}(${values.join(", ")})`;
  }

  const ask = button("button", "Why?", outlet, explain);
  field.addEventListener("keydown", ({ key }) => key === "Enter" && ask.click());
  const controls = h("div.row.wrapping", field, h("label.row", unfolded, "Every step"), ask);
  const element = h("div.why", { hidden: "" }, card("Why a fact holds, or not", controls, outlet));
  return { element, offer };
}
