// Loads: their table, their notice on a data set's page, and one load's page.

import { get } from "./api.js";
import { badge, bar, card, figure, h, patch, table } from "./dom.js";
import { machinesCard } from "./query/machines.js";
import { bytes, count, seconds, several } from "./units.js";

const COMMITTED_SHOWN = 3;

export const isRunning = (load) => load.phase !== "committed";

const percent = (fraction) => `${Math.floor(100 * fraction)}%`;

const link = (load) => h("a", { href: `#/loads/${load.id}` }, `Load ${load.id}`);

const datasetLink = ({ dataset }) => h("a", { href: `#/datasets/${dataset}` }, dataset);

const words = ({ phase }) => (phase === "storing" ? "storing blocks" : phase);

function phaseBadge(load) {
  const running = load.reason ? "stalled" : "running";
  return badge(isRunning(load) ? running : "complete", words(load));
}

/** The running loads, and the few latest that are committed. */
export function loadTable(loads) {
  const committed = loads.filter((load) => !isRunning(load)).slice(0, COMMITTED_SHOWN);
  const rows = [...loads.filter(isRunning), ...committed].map((load) => [
    link(load),
    phaseBadge(load),
    load.progress !== null && h("span", percent(load.progress), bar(load.progress)),
    load.dataset,
    load.owner,
    seconds(load.seconds),
    count(load.rows),
    h("span.quiet.brief", load.reason ?? load.recoveries.at(-1)?.cause),
  ]);
  return table(["load", "phase", "done", "data set", "owner", "#time", "#rows", ""], rows);
}

export function loadNotice(load) {
  const done = load.progress === null ? "" : `, ${percent(load.progress)}`;
  return h(
    "p.notice.running.loading",
    `${load.dataset} is being loaded by ${load.owner}. `,
    link(load),
    ` is ${words(load)}${done}, with ${count(load.rows)} rows. They appear here once it is committed.`,
  );
}

export function loadPage(id) {
  const body = h("div");
  const machines = machinesCard(async () => (await get(`loads/${id}/profile?time=slices`)).time);
  let settled = false;

  async function refresh() {
    if (settled) return;
    const load = await get(`loads/${id}`);
    patch(
      body,
      h(
        "div.heading",
        h("div.row.wrapping", h("h1", `Load ${id}`), phaseBadge(load)),
        h("div.quiet", "Into ", datasetLink(load), ` · ${load.owner}`),
      ),
      load.reason && h("p.notice.warning", `Held up: ${load.reason}.`),
      h(
        "div.figures",
        figure(isRunning(load) ? "since it began" : "until its commit", seconds(load.seconds)),
        load.progress !== null && figure(`of ${words(load)} done`, percent(load.progress)),
        figure("rows", count(load.rows)),
        figure("sent", bytes(load.network_bytes)),
        figure("written", bytes(load.disk_bytes)),
      ),
      card("Recoveries", recoveries(load)),
    );
    await machines.refresh(!isRunning(load));
    settled = !isRunning(load);
  }

  return { title: `Load ${id}`, element: h("div", body, machines.element), refresh };
}

function recoveries(load) {
  const rows = load.recoveries.map((each) => [seconds(each.at_seconds), each.cause]);
  return h(
    "div.recoveries",
    table(["#at", "cause"], rows, "No node was lost or lagged."),
    load.remade_blocks > 0 && h("p", `Made again: ${several(load.remade_blocks, "block")}.`),
  );
}
