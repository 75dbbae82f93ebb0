// One query, live.

import { get, newRequestId, post } from "../api.js";
import { badge, button, card, figure, h, patch } from "../dom.js";
import { copyQuery, draft } from "../editor/draft.js";
import { bytes, count, hasEnded, seconds } from "../units.js";
import { inputs } from "./inputs.js";
import { machinesCard } from "./machines.js";
import { profile } from "./profile.js";
import { results } from "./results.js";
import { tracks } from "./tracks.js";
import { whyCard } from "./why.js";

export function queryPage(id) {
  const [heading, errors, body, rules] = [h("div.grow"), h("div"), h("div"), h("div")];
  const [given, saved] = [h("div"), h("div")];
  const why = whyCard(id);
  const outputs = results(id, why.offer);
  const timeline = tracks();
  const machines = machinesCard(async () => (await get(`queries/${id}/profile?time=slices`)).time);
  let settled = false;
  /** A refresh saves some time after each of its queries has ended. */
  let awaitsSave = false;
  let submission;

  const edit = button("button", "Edit a copy", errors, async () => {
    if (draft.get().typed && !confirm(`Replace what you have typed in the editor by query ${id}?`)) {
      return;
    }
    await copyQuery(id);
    location.hash = "#/editor";
  });
  const cancel = button("button", "Cancel", errors, async () => {
    if (confirm(`Cancel query ${id}?`)) {
      await post(`queries/${id}/cancel?request_id=${newRequestId()}`);
    }
  });

  async function refresh(cluster) {
    if (settled && !awaitsSave) return;
    const query = await get(`queries/${id}`);
    submission ??= await get(`queries/${id}/submission`);
    patch(saved, submission.save_as && saving(query, submission.save_as));
    awaitsSave = query.save === "pending";
    if (settled) return;
    const [series, costs] = await Promise.all([
      get(`queries/${id}/timeline`),
      get(`queries/${id}/profile?time=none`),
    ]);
    cancel.hidden = hasEnded(query);
    patch(heading, title(query));
    patch(
      body,
      query.reason && h(query.state === "failed" ? "pre.notice.bad" : "pre.notice", query.reason),
      query.notes.map((note) => h("p.notice.warning", note)),
      figures(query),
    );
    timeline.update(query, series, cluster);
    patch(rules, profile(costs));
    outputs.update(query);
    why.element.hidden = query.state !== "complete";
    if (!given.hasChildNodes()) patch(given, await inputs(submission));
    await machines.refresh(hasEnded(query));
    settled = hasEnded(query);
  }

  cancel.hidden = true;
  const element = h(
    "div",
    h("div.row.heading", heading, edit, cancel),
    errors,
    saved,
    body,
    timeline.element,
    card("Inputs", given),
    card("Results", outputs.element),
    why.element,
    card("Time of all workers, rows derived and tuples joined, by rule", rules),
    machines.element,
  );
  return { title: `Query ${id}`, element, refresh };
}

function title({ id, program, state, dataset, owner, submitted_millis: submitted }) {
  const when = new Date(submitted).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
  return [
    h("div.row.wrapping", h("h1", program), badge(state)),
    h("div.quiet", `Query ${id}${dataset ? ` on ${dataset}` : ""} · ${owner} · ${when}`),
  ];
}

function saving({ state, save }, dataset) {
  const link = h("a", { href: `#/datasets/${dataset}` }, dataset);
  const orElse = (ofRefresh) => (state === "complete" ? ofRefresh : ".");
  const words = {
    pending: ["will be saved in ", link, orElse(" if the rest of its refresh completes.")],
    saved: ["were saved in ", link, "."],
    not_saved: ["were not saved in ", link, orElse(", because its refresh did not complete.")],
    unknown: ["were for a refresh of ", link, ", whose outcome is no longer on record."],
  };
  return h(`p.notice.saved${save === "not_saved" ? ".warning" : ""}`, "Its outputs ", words[save]);
}

function figures(query) {
  return h(
    "div.figures",
    figure("since submission", seconds(query.seconds)),
    figure("tuples joined", count(query.tuples_joined)),
    figure("sent", bytes(query.network_bytes)),
    figure(query.recoveries.length === 1 ? "recovery" : "recoveries", query.recoveries.length),
    query.progress && figure("in memory", bytes(query.progress.memory_bytes)),
  );
}
