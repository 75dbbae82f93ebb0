// A strip for each node, darker where its threads were busier.

import { badge, h } from "../dom.js";
import { count, hasEnded } from "../units.js";

/** A verdict rests on this many samples, so that it does not flicker. */
const RECENT_SAMPLES = 5;

/** Beyond this many nodes the strips are thin, and only those that need attention are labelled. */
const MOST_LABELLED = 24;

/** Returns [kind, label, content, note] for each node. */
export function loadMap({ nodes, samples }, query, cluster, percent) {
  const running = !hasEnded(query);
  const members = new Map(cluster.nodes.map((node) => [node.name, node]));
  const pending = new Map(query.progress?.nodes.map((load) => [load.node, load.pending]));
  const recent = samples.slice(-RECENT_SAMPLES);
  const loads = nodes.map((id, i) => ({
    id,
    busy: recent.reduce((sum, sample) => sum + (sample.busy[i] ?? 0), 0) / recent.length,
    pending: pending.get(id) ?? 0,
  }));
  const late = running ? stragglers(loads, members.get(nodes[0])?.threads || 1) : [];
  return loads.map((load, i) => {
    const { id } = load;
    const strip = h("span.strip", { title: id, style: `background: ${heat(samples, i, percent)}` });
    const figures =
      running && `${Math.round(100 * load.busy)}% busy · ${count(load.pending)} pending`;
    const state = members.get(id)?.state ?? "down";
    if (running && state !== "up") return ["load", id, strip, badge(state)];
    if (late.includes(load))
      return ["load.straggler", id, strip, [badge("stalled", "straggler"), figures]];
    return nodes.length > MOST_LABELLED ? ["load.thin", "", strip] : ["load", id, strip, figures];
  });
}

/** The nodes that the others wait for: far busier than most, or with far more still to do. */
function stragglers(loads, threads) {
  const median = (measure) => {
    const sorted = loads.map(measure).sort((a, b) => a - b);
    return sorted[Math.floor((sorted.length - 1) / 2)];
  };
  // One hot key occupies just one thread, however many a node has.
  const tooBusy = 2 * median((load) => load.busy) + 0.5 / threads;
  const tooFarBehind = 10_000 + 5 * median((load) => load.pending);
  return loads.filter((load) => load.busy > tooBusy || load.pending > tooFarBehind);
}

/** Each sample stands for the time since the one before it. */
function heat(samples, node, percent) {
  const stops = samples.map(({ at_seconds: to, busy }, i) => {
    const from = samples[i - 1]?.at_seconds ?? 0;
    const depth = 0.06 + 0.94 * (busy[node] ?? 0);
    return `rgb(var(--heat) / ${depth.toFixed(2)}) ${percent(from)}% ${percent(to)}%`;
  });
  return `linear-gradient(90deg, ${stops}, transparent 0)`;
}
