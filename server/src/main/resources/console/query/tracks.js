// Stages, recoveries, plots and each node's load, one above another on one axis of time.

import { h } from "../dom.js";
import { count, seconds } from "../units.js";
import { hasEnded } from "./history.js";
import { loadMap } from "./load-map.js";

export function tracks(query, samples, cluster) {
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

  const plot = (kind, label, value) => {
    const peak = Math.max(...samples.map(value));
    const latest = hasEnded(query) ? "" : h("strong", count(value(samples.at(-1))));
    const points = samples.map((each) => [
      percent(each.to),
      100 - (96 * value(each)) / (peak || 1),
    ]);
    const note = [latest, h("div.quiet", `peak ${count(peak)}`)];
    return track(`plot.${kind}`, label, curve(percent(samples[0].from), points), note);
  };
  const stage = ({ title, at_seconds: at, seconds: length, sealed }) =>
    h(sealed ? "span.stage" : "span.stage.open", { style: span(at, length), title }, title);

  return [
    track("stages", "Stages", query.stages.map(stage)),
    samples.length > 0 && [
      plot("facts", "New facts a second", (sample) => sample.factsPerSecond),
      plot("pending", "Pending work", (sample) => sample.pending),
      loadMap(samples, cluster, !hasEnded(query), percent).map((row) => track(...row)),
    ],
    h("div.track.axis", h("div"), h("div.lane", ticks(query.seconds, percent))),
    query.recoveries.map(({ cause, at_seconds: at, lost_seconds: lost }) =>
      h(
        "p.recovery",
        h("strong", `Recovery at ${seconds(at)}`),
        ` ${cause} · cost ${seconds(lost)}`,
      ),
    ),
    !samples.length &&
      h("p.quiet", "Plots and node loads are drawn while this page watches a query run."),
  ];
}

function curve(start, points) {
  const line = `M${start},${points[0][1]} L${points.join(" ")}`;
  return h(
    "svg",
    { viewBox: "0 0 100 100", preserveAspectRatio: "none" },
    h("path.area", { d: `${line} V100 H${start} Z` }),
    h("path.line", { d: line }),
  );
}

function ticks(end, percent) {
  const steps = [0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 1800];
  const step = steps.find((each) => end / each < 8) ?? 3600 * Math.ceil(end / 3600 / 8);
  return Array.from({ length: Math.floor(end / step) + 1 }, (_, i) =>
    h("span", { style: `left: ${percent(i * step)}%` }, seconds(i * step)),
  );
}
