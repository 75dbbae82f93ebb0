package org.accrete.runtime.operator;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.core.table.KeyColumns;

/** Tells, before facts are fired, which of them will meet a sliced hub, and how large that is. */
public final class HubDetector {
  private final long table;
  private final KeyColumns key;
  private final long[] hubs;
  private final long[] hashes;

  private HubDetector(long table, KeyColumns key, List<Long> hubs, int vectorRows) {
    this.table = table;
    this.key = key;
    this.hubs = hubs.stream().mapToLong(Long::longValue).sorted().toArray();
    hashes = new long[vectorRows];
  }

  /** Present if one of the source's pipelines probes a sliced table by the facts' own columns. */
  public static Optional<HubDetector> of(
      StagePlan plan, FragmentedPlan.FiringSource firingSource, List<Type> types, int vectorRows) {
    for (PlanFragment fragment : firingSource.fragments()) {
      List<Step> steps = fragment.pipeline().steps();
      List<Integer> bound = fragment.entry().stream().map(Binding::register).toList();
      for (int at = 1; at < steps.size(); at++) {
        if (steps.get(at - 1) instanceof Step.Exchange(Route.Sliced route)
            && steps.get(at) instanceof Step.Probe probe
            && bound.containsAll(probe.key())) {
          List<Integer> columns =
              probe.key().stream()
                  .map(register -> fragment.entry().get(bound.indexOf(register)).column())
                  .toList();
          return Optional.of(
              new HubDetector(
                  probe.table(), new KeyColumns(types, columns), route.hubs(), vectorRows));
        }
      }
    }
    return Optional.empty();
  }

  /** Takes the facts that the other methods will be asked about, by position. */
  public void consider(long[][] facts, int count) {
    key.hashAll(facts, count, hashes);
  }

  public boolean isHub(int at) {
    return Arrays.binarySearch(hubs, hashes[at]) >= 0;
  }

  /** How many of the hub's rows this partition holds. */
  public int sliceRows(PartitionContext partition, long[][] facts, int at) {
    long[][] sought =
        Arrays.stream(key.columns())
            .mapToObj(column -> new long[] {facts[column][at]})
            .toArray(long[][]::new);
    long[] rows = new long[1];
    partition.index(table).addGroupSizes(sought, new long[] {hashes[at]}, 1, rows);
    return (int) Math.min(Integer.MAX_VALUE, rows[0]);
  }
}
