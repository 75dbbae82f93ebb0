package org.accrete.engine.sealing;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.accrete.engine.port.Decisions.Durable;
import org.accrete.engine.port.Decisions.Written;
import org.accrete.language.plan.Fault;

/**
 * What some partitions have made durable, by store, or left to the {@link Gatherer}, and the faults
 * that they met.
 */
public record Harvest(Map<Integer, Written> stores, List<Loose> loose, Set<Fault> faults) {
  public static final Harvest NONE = new Harvest(Map.of(), List.of(), Set.of());

  /** One partition's rows of a store, as an encoded {@code RowBlock}. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Loose(int store, byte[] block) {}

  public Harvest plus(Harvest other) {
    Map<Integer, Written> bothStores = new TreeMap<>(stores);
    other.stores.forEach((store, written) -> bothStores.merge(store, written, Harvest::join));
    Set<Fault> bothFaults = new LinkedHashSet<>(faults);
    bothFaults.addAll(other.faults);
    return new Harvest(
        bothStores, Stream.concat(loose.stream(), other.loose.stream()).toList(), bothFaults);
  }

  private static Written join(Written left, Written right) {
    List<Durable> parts = Stream.concat(left.parts().stream(), right.parts().stream()).toList();
    return new Written(parts, left.statistics().plus(right.statistics()));
  }
}
