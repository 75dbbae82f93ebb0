// One query, live.

import { get, post } from "../api.js";
import { badge, button, card, h, patch } from "../dom.js";
import { draft } from "../editor/page.js";
import { bytes, count, seconds } from "../units.js";
import { hasEnded, historyOf } from "./history.js";
import { plan } from "./plan.js";
import { preview } from "./preview.js";
import { tracks } from "./tracks.js";

export function queryPage(id) {
  const [heading, complaints, body, stages] = [h("div.grow"), h("div"), h("div"), h("div")];
  const results = preview(id);
  const history = historyOf(id);
  let query;
  let settled = false;

  const edit = button("button", "Edit a copy", complaints, async () => {
    draft.set({ ...(await get(`queries/${id}/program`)), dataset: query?.dataset, facts: "" });
    location.hash = "#/editor";
  });
  const cancel = button("button", "Cancel", complaints, async () => {
    if (confirm(`Cancel query ${id}?`)) await post(`queries/${id}/cancel`);
  });

  async function refresh(cluster) {
    if (settled) return;
    query = await get(`queries/${id}`);
    history.add(query, cluster);
    cancel.hidden = hasEnded(query);
    patch(heading, title(query));
    patch(
      body,
      query.reason && h(query.state === "failed" ? "pre.notice.bad" : "pre.notice", query.reason),
      figures(query),
      h("section.card", tracks(query, history.samples, cluster)),
    );
    patch(stages, plan(query));
    await results.update(query);
    settled = hasEnded(query);
  }

  cancel.hidden = true;
  const element = h(
    "div",
    h("div.row.heading", heading, edit, cancel),
    complaints,
    body,
    h(
      "div.halves",
      card("Plan, and tuples joined by rule", stages),
      card("Results", results.element),
    ),
  );
  return { title: `Query ${id}`, element, refresh };
}

function title({ id, program, state, dataset, owner, submitted_millis: submitted }) {
  const when = new Date(submitted).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
  return [
    h("div.row", h("h1", program), badge(state)),
    h("div.quiet", `Query ${id}${dataset ? ` on ${dataset}` : ""} · ${owner} · ${when}`),
  ];
}

function figures(query) {
  const figure = (label, value) => h("div", h("strong", value), h("span.quiet", label));
  return h(
    "div.figures",
    figure("since submission", seconds(query.seconds)),
    figure("tuples joined", count(query.tuples_joined)),
    figure("sent", bytes(query.bytes_sent)),
    figure(query.recoveries.length === 1 ? "recovery" : "recoveries", query.recoveries.length),
    query.progress && figure("in memory", bytes(query.progress.memory_bytes)),
  );
}
