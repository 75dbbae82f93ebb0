// One data set: each relation's columns and rows.

import { get } from "./api.js";
import { button, h } from "./dom.js";
import { draft } from "./editor/page.js";
import { rowBrowser } from "./rows.js";
import { bytes, several } from "./units.js";

export function declaration({ name, columns }) {
  return `${name}(${columns.map((each) => `${each.name}: ${each.type}`).join(", ")})`;
}

export function datasetPage(name) {
  const [summary, errors, relations] = [h("div.quiet"), h("div"), h("div")];
  const address = `datasets/${encodeURIComponent(name)}`;
  let dataset;

  const query = button("button", "Query it", errors, () => {
    draft.set({ ...draft.get(), dataset: name });
    location.hash = "#/editor";
  });

  function relationCard(relation) {
    const path = `${address}/relations/${encodeURIComponent(relation.name)}?`;
    return h(
      "section.card",
      rowBrowser({ ...relation, path }),
      h("p.quiet", h("code", `.decl ${declaration(relation)}`), ` · ${bytes(relation.bytes)}`),
    );
  }

  async function refresh() {
    if (dataset) return;
    dataset = await get(address);
    summary.append(
      `Data set of ${dataset.owner} · ${several(dataset.relations.length, "relation")}`,
      dataset.indexes ? ` · ${bytes(dataset.index_bytes)} of kept indexes` : "",
    );
    relations.append(...dataset.relations.map(relationCard));
  }

  const heading = h("div.row.heading", h("div.grow", h("h1", name), summary), query);
  return { title: name, element: h("div", heading, errors, relations), refresh };
}
