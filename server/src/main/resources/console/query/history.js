// Turns a query's running totals into rates over time. The cluster keeps no such series, so it
// covers only the time for which this tab has watched.

const MOST_SAMPLES = 400;
const MOST_QUERIES = 20;

/** Totals change only when a wave returns. Until this long has passed, no change is no news. */
const QUIET_SECONDS = 2;

const histories = new Map();

export const hasEnded = (query) => ["complete", "failed", "cancelled"].includes(query.state);

export function historyOf(id) {
  if (!histories.has(id)) histories.set(id, new History());
  if (histories.size > MOST_QUERIES) histories.delete(histories.keys().next().value);
  return histories.get(id);
}

class History {
  /** Each is {from, to, factsPerSecond, pending, nodes: Map of id to {busy, pending}}. */
  samples = [];
  #last = null;

  add({ seconds: now, progress }, cluster) {
    if (!progress) return;
    const last = this.#last;
    const unchanged = JSON.stringify(progress) === JSON.stringify(last?.progress);
    if (unchanged && now - last.at < QUIET_SECONDS) return;
    const before = last?.progress.stages_done === progress.stages_done ? last.progress : null;
    // During a rewind the totals drop for a moment. Facts that come back are not new.
    if (before?.facts > 0 && progress.facts === 0) return;
    const known = before ? last.mostFacts : 0;
    this.#last = { at: now, progress, mostFacts: Math.max(known, progress.facts) };
    if (!last || now <= last.at) return;

    const elapsed = now - last.at;
    const busyBefore = new Map(before?.nodes.map((load) => [load.node, load.busy_seconds]));
    const threads = new Map(cluster.nodes.map((node) => [node.id, node.threads]));
    const nodes = progress.nodes.map(({ node, busy_seconds: total, pending }) => {
      const earlier = busyBefore.get(node) ?? 0;
      // A node's total starts again after a rewind.
      const busy = (total < earlier ? total : total - earlier) / elapsed / (threads.get(node) || 1);
      return [node, { busy: Math.min(1, busy), pending }];
    });
    this.samples.push({
      from: last.at,
      to: now,
      factsPerSecond: Math.max(0, progress.facts - known) / elapsed,
      pending: progress.pending,
      nodes: new Map(nodes),
    });
    if (this.samples.length > MOST_SAMPLES) this.#thin();
  }

  /** Every second sample comes to stand for the one before it too. */
  #thin() {
    this.samples = this.samples.flatMap((sample, i, all) =>
      i % 2 ? [] : [{ ...sample, from: all[Math.max(0, i - 1)].from }],
    );
  }
}
