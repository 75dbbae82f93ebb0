// One data set: each relation's columns and rows.

import { get, getRows, NOT_FOUND } from "./api.js";
import { button, h, patch } from "./dom.js";
import { draft, NO_INPUTS } from "./editor/draft.js";
import { isRunning, loadNotice } from "./loads.js";
import { rowBrowsers } from "./rows.js";
import { bytes, several } from "./units.js";

export function declaration({ name, columns }) {
  return `${name}(${columns.map((each) => `${each.name}: ${each.type}`).join(", ")})`;
}

export function taggedNames({ name, tags }) {
  return tags.map((tag) => `${name}@${tag.name}`);
}

const stateOf = ({ name, version, stale_reason: why }) => JSON.stringify([name, version, why]);

export function datasetPage(name) {
  const [summary, errors, relations] = [h("div.quiet"), h("div"), h("div")];
  const loading = h("div");
  const address = `datasets/${encodeURIComponent(name)}`;
  /** By all that a card shows, so that an unchanged relation keeps its page and its order. */
  let cards = new Map();
  const rowBrowser = rowBrowsers();

  const query = button("button", "Query it", errors, () => {
    const { typed, facts } = draft.get();
    if (typed && facts.trim() && !confirm("Discard the facts in the editor?")) return;
    draft.change({ ...NO_INPUTS, datasets: [name] });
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
          rowBrowser({ ...stored, stale: relation.stale }),
          h(
            "p.quiet",
            h("code", `.decl ${declaration(stored)}`),
            ` · ${bytes(relation.bytes)}`,
            mayRepeat ? " · A row that was loaded twice is shown and downloaded twice." : "",
          ),
        );
      },
      (error) => {
        card.append(h("pre.notice.bad", `${relation.name}: ${error.message}`));
        cards.delete(stateOf(relation));
      },
    );
    return card;
  }

  async function refresh() {
    // In this order, so that a first load that is committed in between is not missed by both.
    const loads = (await get(`loads?dataset=${encodeURIComponent(name)}`)).loads.filter(isRunning);
    patch(loading, loads.map(loadNotice));
    const dataset = await get(address).catch((error) => {
      if (error.status !== NOT_FOUND || !loads.length) throw error;
    });
    query.hidden = !dataset;
    if (!dataset) {
      patch(summary);
      patch(relations);
      return;
    }
    patch(
      summary,
      `Data set of ${dataset.owner} · ${several(dataset.relations.length, "relation")}`,
      dataset.indexes ? ` · ${bytes(dataset.index_bytes)} of kept indexes` : "",
      ...taggedNames(dataset).flatMap((tag) => [" · ", h("a", { href: `#/datasets/${tag}` }, tag)]),
    );
    const cardOf = (relation) => cards.get(stateOf(relation)) ?? relationCard(relation);
    cards = new Map(dataset.relations.map((each) => [stateOf(each), cardOf(each)]));
    const wanted = [...cards.values()];
    const isDrawn = wanted.every((card, at) => card === relations.children[at]);
    if (!isDrawn || wanted.length !== relations.children.length) relations.replaceChildren(...wanted);
  }

  const heading = h("div.row.heading", h("div.grow", h("h1", name), summary), query);
  return { title: name, element: h("div", heading, errors, loading, relations), refresh };
}
