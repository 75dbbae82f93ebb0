// Stages, recoveries, plots and each node's load, one above another on one axis of time.

import { fitTables, h, patch, table } from "../dom.js";
import { hasEnded, seconds } from "../units.js";
import { loadMap } from "./load-map.js";
import { plot } from "./plot.js";

const PLOTS = [
  { kind: "facts", label: "New facts a second", rgb: "79 107 216", field: "facts_per_second" },
  { kind: "pending", label: "Pending work", rgb: "32 150 150", field: "pending" },
];

export function tracks() {
  const [above, below] = [h("div"), h("div")];
  const stages = h("div");
  const plots = PLOTS.map((each) => {
    const [chart, overlay] = [plot(each.rgb), h("div.overlay")];
    const element = h(
      `div.track.plot.${each.kind}`,
      { hidden: "" },
      h("div.label", each.label),
      h("div.lane", chart.lane, overlay),
      chart.note,
    );
    return { ...each, chart, overlay, element };
  });

  function update(query, timeline, cluster) {
    const { samples } = timeline;
    const running = !hasEnded(query);
    const percent = (time) => Math.min(100, (100 * time) / Math.max(query.seconds, 0.001));
    const span = (from, length) =>
      `left: ${percent(from)}%; width: ${percent(from + length) - percent(from)}%`;
    const bands = () =>
      query.recoveries.map((each) =>
        h("span.band", { style: span(each.at_seconds, each.lost_seconds) }),
      );
    const track = (kind, label, content, note) =>
      h(
        `div.track.${kind}`,
        h("div.label", label),
        h("div.lane", content, bands()),
        h("div.note", note),
      );
    const stage = ({ title, at_seconds: at, seconds: length, sealed }) =>
      h(
        sealed ? "span.stage" : "span.stage.open",
        { style: span(at, length), title },
        h("span", title),
      );
    const times = query.stages.map((each) => [
      h("code", each.title),
      seconds(each.at_seconds),
      seconds(each.seconds),
    ]);
    patch(stages, table(["stage", "#began", "#took"], times, "No stage has begun."));

    patch(above, track("stages", "Stages", query.stages.map(stage)));
    for (const { chart, overlay, element, field } of plots) {
      element.hidden = samples.length < 2;
      const times = [0, ...samples.map((sample) => sample.at_seconds)];
      const values = [0, ...samples.map((sample) => sample[field])];
      chart.update(times, values, query.seconds, running);
      patch(overlay, bands());
    }
    patch(
      below,
      samples.length > 1 && loadMap(timeline, query, cluster, percent).map((row) => track(...row)),
      h("div.track.axis", h("div"), h("div.lane", ticks(query.seconds, percent))),
      query.recoveries.map(recovery),
    );
  }

  const elements = plots.map((each) => each.element);
  const list = h("details.stage-list", h("summary", "Every stage by name"), stages);
  list.addEventListener("toggle", fitTables);
  return { element: h("section.card", above, elements, below, list), update };
}

function recovery({ cause, at_seconds: at, lost_seconds: lost }) {
  const when = h("strong", `Recovery at ${seconds(at)}`);
  return h("p.recovery", when, ` ${cause} · cost ${seconds(lost)}`);
}

function ticks(end, percent) {
  const most = innerWidth < 860 ? 4 : 8;
  const steps = [0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 1800];
  const step = steps.find((each) => end / each < most) ?? 3600 * Math.ceil(end / 3600 / most);
  return Array.from({ length: Math.floor(end / step) + 1 }, (_, i) =>
    h("span", { style: `left: ${percent(i * step)}%` }, seconds(i * step)),
  );
}
