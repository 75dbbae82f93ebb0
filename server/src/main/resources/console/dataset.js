// One data set: each relation's columns and rows.

import { get, getRows } from "./api.js";
import { button, h } from "./dom.js";
import { draft } from "./editor/draft.js";
import { rowBrowser } from "./rows.js";
import { bytes, several } from "./units.js";

export function declaration({ name, columns }) {
  return `${name}(${columns.map((each) => `${each.name}: ${each.type}`).join(", ")})`;
}

export function taggedNames({ name, tags }) {
  return tags.map((tag) => `${name}@${tag.name}`);
}

export function datasetPage(name) {
  const [summary, errors, relations] = [h("div.quiet"), h("div"), h("div")];
  const address = `datasets/${encodeURIComponent(name)}`;
  let dataset;

  const query = button("button", "Query it", errors, () => {
    draft.change({ datasets: [name], use: {} });
    location.hash = "#/editor";
  });

  function relationCard(relation) {
    const path = `${address}/relations/${encodeURIComponent(relation.name)}?`;
    const card = h(
      "section.card",
      relation.stale &&
        h("p.notice.warning", `${relation.name} is stale: ${relation.stale_reason}.`),
    );
    getRows(`${path}limit=0`).then(
      ({ version, columns, loaded_rows: rows }) => {
        const stored = { name: relation.name, columns, rows, path: `${path}version=${version}&` };
        const mayRepeat = !relation.exact || relation.rows !== rows;
        card.append(
          rowBrowser(stored),
          h(
            "p.quiet",
            h("code", `.decl ${declaration(stored)}`),
            ` · ${bytes(relation.bytes)}`,
            mayRepeat ? " · A row that was loaded twice is shown and downloaded twice." : "",
          ),
        );
      },
      (error) => card.append(h("pre.notice.bad", `${relation.name}: ${error.message}`)),
    );
    return card;
  }

  async function refresh() {
    if (dataset) return;
    dataset = await get(address);
    summary.append(
      `Data set of ${dataset.owner} · ${several(dataset.relations.length, "relation")}`,
      dataset.indexes ? ` · ${bytes(dataset.index_bytes)} of kept indexes` : "",
      ...taggedNames(dataset).flatMap((tag) => [" · ", h("a", { href: `#/datasets/${tag}` }, tag)]),
    );
    relations.append(...dataset.relations.map(relationCard));
  }

  const heading = h("div.row.heading", h("div.grow", h("h1", name), summary), query);
  return { title: name, element: h("div", heading, errors, relations), refresh };
}
