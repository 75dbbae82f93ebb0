// A strip for each node, darker where its threads were busier.

import { badge, h } from "../dom.js";
import { count } from "../units.js";

/** A verdict rests on this many samples, so that it does not flicker. */
const RECENT_SAMPLES = 5;

/** Beyond this many nodes the strips are thin, and only those that need attention are labelled. */
const MOST_LABELLED = 24;

/** Returns [kind, label, content, note] for each node. */
export function loadMap(samples, cluster, running, percent) {
  const seen = new Set(samples.flatMap((sample) => [...sample.nodes.keys()]));
  const nodes = cluster.nodes.filter((node) => seen.has(node.id));
  const loads = recentLoads(samples);
  const late = running ? stragglers(loads, nodes[0]?.threads || 1) : [];
  return nodes.map(({ id, state }) => {
    const strip = h("span.strip", {
      title: id,
      style: `background: ${heat(samples, id, percent)}`,
    });
    const load = running && loads.get(id);
    const figures = load && `${Math.round(100 * load.busy)}% busy · ${count(load.pending)} pending`;
    if (state !== "up") return ["load", id, strip, badge(state)];
    if (late.includes(id))
      return ["load.straggler", id, strip, [badge("stalled", "straggler"), figures]];
    return nodes.length > MOST_LABELLED ? ["load.thin", "", strip] : ["load", id, strip, figures];
  });
}

/** The nodes that the others wait for: far busier than most, or with far more still to do. */
function stragglers(loads, threads) {
  const usual = (measure) => {
    const sorted = [...loads.values()].map(measure).sort((a, b) => a - b);
    return sorted[Math.floor((sorted.length - 1) / 2)];
  };
  const busy = usual((load) => load.busy);
  const pending = usual((load) => load.pending);
  // One hot key occupies just one thread, however many a node has.
  const tooBusy = 2 * busy + 0.5 / threads;
  return [...loads]
    .filter(([, load]) => load.busy > tooBusy || load.pending > 10_000 + 5 * pending)
    .map(([id]) => id);
}

function recentLoads(samples) {
  const recent = samples.slice(-RECENT_SAMPLES);
  const mean = (id, measure) =>
    recent.reduce((sum, sample) => sum + (sample.nodes.get(id)?.[measure] ?? 0), 0) / recent.length;
  const ids = [...recent.at(-1).nodes.keys()];
  return new Map(ids.map((id) => [id, { busy: mean(id, "busy"), pending: mean(id, "pending") }]));
}

function heat(samples, id, percent) {
  const stops = samples.map(({ from, to, nodes }) => {
    const depth = nodes.has(id) ? 0.06 + 0.94 * nodes.get(id).busy : 0;
    return `rgb(var(--heat) / ${depth.toFixed(2)}) ${percent(from)}% ${percent(to)}%`;
  });
  return `linear-gradient(90deg, transparent ${percent(samples[0].from)}%, ${stops}, transparent 0)`;
}
