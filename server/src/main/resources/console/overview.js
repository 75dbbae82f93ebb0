// The cluster at a glance: its nodes, the queue, past queries and data sets.

import { get } from "./api.js";
import { declaration } from "./dataset.js";
import { badge, button, card, h, patch, table } from "./dom.js";
import { isRunning, loadTable } from "./loads.js";
import { bytes, count, exact, hasEnded, seconds, several } from "./units.js";

const PAST_QUERIES_SHOWN = 25;

/** Listings cost the leader more than a query's status does. */
const LISTING_MILLIS = 1500;

export function overviewPage() {
  const [nodes, loading] = [h("div"), h("div.loads")];
  const [waiting, ended, sets] = [h("div.queue"), h("div.ended"), h("div")];
  let listedAt = -Infinity;
  let members = [];
  let past = [];
  let shown = PAST_QUERIES_SHOWN;

  const more = button("button", "Show more", ended, () => {
    shown *= 4;
    listPast();
  });
  more.hidden = true;

  function listPast() {
    patch(ended, queryTable(past.slice(0, shown), "No query has ended yet."));
    more.hidden = past.length <= shown;
  }

  /** Without a leader, nothing is known of a node unless the refusal names it as missing. */
  function unanswered({ message }) {
    const named = message.replace(/\.$/, "").split(/[\s,;]+/);
    const state = (node) => (named.includes(node.id) ? "missing" : "unknown");
    const tiles = members.map((node) =>
      tile({ ...node, state: state(node), leader: false, sick: false }),
    );
    patch(nodes, card("Nodes", h("div.nodes", tiles)));
  }

  async function refresh(cluster) {
    members = cluster.nodes;
    patch(
      nodes,
      card(
        "Nodes",
        h("div.nodes", cluster.nodes.map(tile)),
        h("p.quiet", facts(cluster)),
        cluster.redundancy_warning && h("p.quiet", cluster.redundancy_warning),
        cluster.warnings.map((warning) => h("p", `Warning: ${warning}.`)),
      ),
    );
    if (performance.now() - listedAt < LISTING_MILLIS) return;
    const [{ queries }, { datasets }, { loads }] = await Promise.all(
      ["queries", "datasets", "loads"].map((listing) => get(listing)),
    );
    listedAt = performance.now();
    const queue = queries.filter((query) => !hasEnded(query)).reverse();
    past = queries.filter(hasEnded);
    patch(loading, loads.length > 0 && card("Loads", loadTable(loads)));
    const none = loads.some(isRunning) ? "No query" : "Nothing";
    patch(waiting, queryTable(queue, `${none} is running or waiting.`));
    listPast();
    patch(sets, datasetTable(datasets));
  }

  const cards = [card("Queue", waiting), card("Ended lately", ended, more), card("Data sets", sets)];
  return { title: "Cluster", element: h("div", nodes, loading, cards), refresh, unanswered };
}

export function health(cluster) {
  const up = cluster.nodes.filter((node) => node.state === "up").length;
  const all = cluster.nodes.length;
  const sick = cluster.nodes.filter((node) => node.sick).length;
  return [
    badge(up === all ? "up" : "joining", `${up} of ${several(all, "node")} up`),
    !cluster.redundant && badge("joining", "no redundancy"),
    cluster.degraded && badge("down", "degraded"),
    cluster.lost.length > 0 && badge("down", "data lost"),
    sick > 0 && badge("down", `${several(sick, "node")} sick`),
    cluster.coordinators_voting < cluster.coordinators &&
      badge("joining", `${cluster.coordinators_voting} of ${cluster.coordinators} coordinators voting`),
    cluster.under_replicated > 0 &&
      badge("joining", `${several(cluster.under_replicated, "partition")} short of a copy`),
  ];
}

function facts({ epoch, partitions, moving }) {
  return `Epoch ${epoch} · ${several(partitions, "partition")}${moving ? `, ${moving} moving` : ""}`;
}

function tile(node) {
  const role = node.leader ? "leader" : node.coordinator ? "coordinator" : "worker";
  return h(
    "div",
    { class: `node ${node.state}` },
    h("div.row", h("strong.grow", node.name === node.id ? node.id : `${node.id} (${node.name})`), node.sick ? badge("down", "sick") : badge(node.state)),
    h("div.quiet", `${node.host} · ${role}${node.draining ? " · draining" : ""}`),
    h("div.quiet", `${several(node.threads, "thread")} · ${several(node.partitions, "partition")}`),
    node.sick && h("div", node.sick_reason),
  );
}

function queryTable(queries, whenEmpty) {
  const rows = queries.map((query) => [
    h("a", { href: `#/queries/${query.id}` }, `${query.id} · ${query.program}`),
    badge(query.state),
    query.dataset,
    query.owner,
    seconds(query.seconds),
    count(query.tuples_joined),
    h("span.quiet.brief", query.reason ?? query.recoveries.at(-1)?.cause),
  ]);
  return table(["query", "state", "data set", "owner", "#time", "#joined", ""], rows, whenEmpty);
}

function rowCount(relation) {
  if (relation.exact) return exact(relation.rows);
  return relation.rows === relation.loaded_rows
    ? h("span", exact(relation.rows), " loaded")
    : h("span", "at most ", exact(relation.rows));
}

function datasetTable(datasets) {
  const rows = datasets.flatMap((dataset) =>
    dataset.relations.map((relation, i) => [
      i === 0 && h("a", { href: `#/datasets/${dataset.name}` }, dataset.name),
      i === 0 && dataset.owner,
      h(
        "span",
        h("code", declaration(relation)),
        " ",
        relation.stale && badge("stalled", "stale"),
        relation.lost && badge("down", "lost"),
      ),
      rowCount(relation),
      bytes(relation.bytes),
    ]),
  );
  return table(["name", "owner", "relation", "#rows", "#size"], rows, "Nothing is loaded yet.");
}
