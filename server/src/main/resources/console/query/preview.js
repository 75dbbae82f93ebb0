// The first rows of each output. Rows and the mark that says whether they are partial are always
// drawn in one step, so that neither can be seen without the other.

import { getRows, post } from "../api.js";
import { button, h, patch, table } from "../dom.js";
import { exact, seconds, several } from "../units.js";
import { hasEnded } from "./history.js";

const ROWS_SHOWN = 6;

export function preview(id) {
  const content = h(
    "div",
    h("p.quiet", "There is no answer yet. A snapshot shows the rows so far."),
  );
  const take = button("button", "Take a snapshot", content, async () => {
    const at = latest.seconds;
    const snapshot = await post(`queries/${id}/snapshots`);
    const rows = await firstRows(id, snapshot.outputs, `&snapshot=${snapshot.sequence}`);
    if (hasEnded(latest)) return;
    patch(content, snapshot.complete ? final(rows) : partial(rows, snapshot.sequence, at));
  });
  let latest;

  async function update(query) {
    latest = query;
    take.hidden = hasEnded(query);
    if (query.state === "complete") patch(content, final(await firstRows(id, query.outputs, "")));
    else if (hasEnded(query)) patch(content, h("p.quiet", `There is no answer: ${query.state}.`));
  }

  take.hidden = true;
  return { element: h("div", content, take), update };
}

function final(outputs) {
  return h(
    "div.final",
    h("p.notice.good", "Complete: this is the exact answer."),
    tables(outputs, ""),
  );
}

function partial(outputs, sequence, at) {
  const warning = ` Snapshot ${sequence}, at ${seconds(at)}. Rows are missing and values may change.`;
  return h("div.partial", h("p", h("strong", "PARTIAL"), warning), tables(outputs, " so far"));
}

function tables(outputs, qualifier) {
  return outputs.map(({ name, columns, total, rows }) => {
    const shown = rows.length < total ? `${exact(rows.length)} of ` : "";
    const headings = columns.map((each) => (each.type === "symbol" ? "" : "#") + each.name);
    return h(
      "div.output",
      h(
        "div.row",
        h("strong.grow", name),
        h("span.quiet", shown + several(total, "row") + qualifier),
      ),
      table(headings, rows, ""),
    );
  });
}

function firstRows(id, outputs, selector) {
  return Promise.all(
    Object.entries(outputs).map(async ([name, { columns, rows: total }]) => {
      const path = `queries/${id}/outputs/${encodeURIComponent(name)}?limit=${ROWS_SHOWN}`;
      return { name, columns, total, rows: (await getRows(path + selector)).rows };
    }),
  );
}
