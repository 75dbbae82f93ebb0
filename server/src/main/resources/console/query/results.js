// A query's outputs. Rows are always drawn inside the frame that says whether they are partial, so
// that neither can be seen without the other.

import { post } from "../api.js";
import { button, h } from "../dom.js";
import { rowBrowsers } from "../rows.js";
import { hasEnded, seconds, several } from "../units.js";

/** `onpick` is as for `rowBrowsers`. */
export function results(id, onpick) {
  const content = h("div", h("p.quiet", "No answer yet. A snapshot shows the rows so far."));
  const take = button("button", "Take a snapshot", content, async () => {
    const at = latest.seconds;
    const snapshot = await post(`queries/${id}/snapshots`);
    if (hasEnded(latest)) return;
    content.replaceChildren(snapshot.complete ? final(snapshot) : partial(snapshot, at));
  });
  const rowBrowser = rowBrowsers(onpick);
  let latest;

  function browsers(outputs, selector, partial) {
    return Object.entries(outputs).map(([name, output]) => {
      const path = `queries/${id}/outputs/${encodeURIComponent(name)}?${selector}`;
      return rowBrowser({ ...output, name, path, partial });
    });
  }

  function final({ outputs, sizes = {} }) {
    const label = h("p.notice.good", "Complete: this is the exact answer.");
    const counts = Object.entries(sizes).map(([name, rows]) =>
      h("p.size", h("strong", name), ` has ${several(rows, "row")}.`),
    );
    return h("div.final", label, counts, browsers(outputs, "", false));
  }

  function partial({ outputs, sequence }, at) {
    const warning = ` Snapshot ${sequence}, at ${seconds(at)}. Rows are missing and values may change.`;
    const label = h("p", h("strong", "PARTIAL"), warning);
    return h("div.partial", label, browsers(outputs, `snapshot=${sequence}&`, true));
  }

  function update(query) {
    latest = query;
    take.hidden = hasEnded(query);
    if (query.state === "complete" || Object.keys(query.outputs).length) content.replaceChildren(final(query));
    else if (hasEnded(query)) {
      content.replaceChildren(h("p.quiet", `There is no answer: ${query.state}.`));
    }
  }

  take.hidden = true;
  return { element: h("div", content, take), update };
}
