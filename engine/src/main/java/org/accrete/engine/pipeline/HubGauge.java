package org.accrete.engine.pipeline;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.accrete.base.columns.Type;
import org.accrete.base.table.Key;
import org.accrete.base.table.TableFile;
import org.accrete.language.plan.Binding;
import org.accrete.language.plan.Route;
import org.accrete.language.plan.Step;

/** Tells, before facts are fired, which of them will meet a sliced hub, and how large that is. */
public final class HubGauge {
  private final long table;
  private final Key key;
  private final long[] hubs;
  private final long[] hashes;

  private HubGauge(long table, Key key, List<Long> hubs, int vectorRows) {
    this.table = table;
    this.key = key;
    this.hubs = hubs.stream().mapToLong(Long::longValue).sorted().toArray();
    hashes = new long[vectorRows];
  }

  /** Present if one of the origin's pipelines probes a sliced table by the facts' own columns. */
  public static Optional<HubGauge> of(Blueprint.Origin origin, List<Type> types, int vectorRows) {
    for (Segment segment : origin.segments()) {
      List<Step> steps = segment.pipeline().steps();
      List<Integer> bound = segment.entry().stream().map(Binding::register).toList();
      for (int at = 1; at < steps.size(); at++) {
        if (steps.get(at - 1) instanceof Step.Exchange(Route.Sliced route)
            && steps.get(at) instanceof Step.Probe probe
            && bound.containsAll(probe.key())) {
          List<Integer> columns =
              probe.key().stream()
                  .map(register -> segment.entry().get(bound.indexOf(register)).column())
                  .toList();
          return Optional.of(
              new HubGauge(probe.table(), new Key(types, columns), route.hubs(), vectorRows));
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
  public int sliceRows(Site site, long[][] facts, int at) {
    TableFile file = site.index(table);
    if (file == null) {
      return 0;
    }
    long[][] sought =
        Arrays.stream(key.columns())
            .mapToObj(column -> new long[] {facts[column][at]})
            .toArray(long[][]::new);
    int[] group = new int[1];
    file.find(sought, new long[] {hashes[at]}, 1, group);
    return group[0] == TableFile.ABSENT ? 0 : file.start(group[0] + 1) - file.start(group[0]);
  }
}
