package org.accrete.control.query;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.accrete.control.api.Timeline;
import org.accrete.core.env.NodeId;
import org.accrete.runtime.port.StageProgress;

/** Turns the running totals of one query's stages into a {@link Timeline}. */
final class TimelineSampler {
  /** Beyond this many, neighbours are merged. */
  private static final int MOST_SAMPLES = 120;

  private static final long SHORTEST_SAMPLE_MILLIS = 500;
  private static final long MOST_UNSAVED_MILLIS = 30_000;

  /** What one node has done since the last sample. */
  private static final class NodeTotals {
    long stageBusyNanos;
    long unsampledNanos;
  }

  private final Map<NodeId, NodeTotals> nodes = new LinkedHashMap<>();
  private final List<Timeline.Sample> samples;
  private long stage;
  private long stageFacts;
  private long unsampledFacts;
  private long pending;
  private long savedUntilMillis;

  /** Whether the totals that are seen first were an earlier leader's to count. */
  private boolean inheritsTotals;

  TimelineSampler(Timeline saved, boolean inheritsTotals) {
    saved.nodes().forEach(node -> nodes.put(node, new NodeTotals()));
    samples = new ArrayList<>(saved.samples());
    savedUntilMillis = lastMillis();
    this.inheritsTotals = inheritsTotals;
  }

  Timeline timeline() {
    return new Timeline(List.copyOf(nodes.keySet()), List.copyOf(samples));
  }

  boolean isDue(long ageMillis) {
    return ageMillis - lastMillis() >= Math.max(SHORTEST_SAMPLE_MILLIS, ageMillis / MOST_SAMPLES);
  }

  /**
   * What is not saved is lost with the leader. That is less than half of a young query's timeline,
   * and at most thirty seconds of an old one's.
   */
  boolean isDueForSaving() {
    return samples.size() > 1
        && lastMillis() - savedUntilMillis >= Math.min(savedUntilMillis, MOST_UNSAVED_MILLIS);
  }

  void markSaved() {
    savedUntilMillis = lastMillis();
  }

  void observe(long stageId, StageProgress progress) {
    if (stageId != stage) {
      stage = stageId;
      stageFacts = 0;
      nodes.values().forEach(node -> node.stageBusyNanos = 0);
    }
    // During a rewind the totals drop for a moment. Facts that come back are not new.
    long facts =
        Math.max(stageFacts, progress.rowsByStore().stream().mapToLong(Long::longValue).sum());
    unsampledFacts += inheritsTotals ? 0 : facts - stageFacts;
    stageFacts = facts;
    pending = progress.pending();
    for (StageProgress.NodeLoad load : progress.nodes()) {
      NodeTotals node = nodes.computeIfAbsent(load.node(), _ -> new NodeTotals());
      node.unsampledNanos +=
          inheritsTotals ? 0 : Math.max(0, load.busyNanos() - node.stageBusyNanos);
      node.stageBusyNanos = load.busyNanos();
    }
    inheritsTotals &= facts == 0 || progress.nodes().isEmpty();
  }

  /** Ends a sample with all that was observed since the last. */
  void sample(long ageMillis, ToIntFunction<NodeId> threads) {

    long nanosPerPercent = Math.max(1, ageMillis - lastMillis()) * 10_000;
    // A very short sample would turn whatever is left over into an absurd rate.
    boolean isShort = !samples.isEmpty() && !isDue(ageMillis);
    byte[] busy = new byte[nodes.size()];
    int at = 0;
    for (Map.Entry<NodeId, NodeTotals> node : nodes.entrySet()) {
      long perPercent = nanosPerPercent * threads.applyAsInt(node.getKey());
      busy[at] = (byte) Math.min(100, node.getValue().unsampledNanos / perPercent);
      // Totals come with waves, out of step with samples, so what does not fit counts in the next.
      node.getValue().unsampledNanos -= busy[at++] * perPercent;
    }
    samples.add(new Timeline.Sample(ageMillis, unsampledFacts, pending, busy));
    unsampledFacts = 0;
    if (isShort) {
      mergeWithNext(samples.size() - 2);
    } else if (samples.size() > MOST_SAMPLES) {
      mergeShortestPair();
    }
  }

  private long lastMillis() {
    return samples.isEmpty() ? 0 : samples.getLast().atMillis();
  }

  private long startMillis(int sample) {
    return sample == 0 ? 0 : samples.get(sample - 1).atMillis();
  }

  private void mergeShortestPair() {
    int first =
        IntStream.range(0, samples.size() - 1)
            .boxed()
            .min(Comparator.comparingLong(i -> samples.get(i + 1).atMillis() - startMillis(i)))
            .orElseThrow();
    mergeWithNext(first);
  }

  private void mergeWithNext(int first) {
    Timeline.Sample early = samples.get(first);
    Timeline.Sample late = samples.remove(first + 1);
    double weight =
        (double) (early.atMillis() - startMillis(first))
            / Math.max(1, late.atMillis() - startMillis(first));
    byte[] busy = Arrays.copyOf(early.busyPercent(), late.busyPercent().length);
    for (int node = 0; node < busy.length; node++) {
      busy[node] = (byte) Math.round(weight * busy[node] + (1 - weight) * late.busyPercent()[node]);
    }
    samples.set(
        first,
        new Timeline.Sample(
            late.atMillis(), early.newFacts() + late.newFacts(), late.pending(), busy));
  }
}
