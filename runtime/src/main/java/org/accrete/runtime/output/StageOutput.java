package org.accrete.runtime.output;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.usage.ResourceUsage;
import org.accrete.runtime.port.StageDecisions.WrittenTable;

/**
 * What some partitions have made durable, by store, or left to the {@link SmallResultCollector},
 * and the evaluation errors that they met.
 */
public record StageOutput(
    Map<Integer, WrittenTable> stores, List<InlineRows> inlineRows, Set<EvaluationError> errors) {
  public static final StageOutput NONE = new StageOutput(Map.of(), List.of(), Set.of());

  /** One partition's rows of a store, as an encoded {@code RowBlock}. */
  @SuppressWarnings("ArrayRecordComponent")
  public record InlineRows(int store, byte[] block) {}

  public StageOutput plus(StageOutput other) {
    Map<Integer, WrittenTable> bothStores = new TreeMap<>(stores);
    other.stores.forEach((store, written) -> bothStores.merge(store, written, StageOutput::join));
    int tables = bothStores.size();
    bothStores.replaceAll((_, written) -> written.asOneOf(tables));
    Set<EvaluationError> bothErrors = new LinkedHashSet<>(errors);
    bothErrors.addAll(other.errors);
    return new StageOutput(
        bothStores,
        Stream.concat(inlineRows.stream(), other.inlineRows.stream()).toList(),
        bothErrors);
  }

  /** What it took to store these parts, if that node made them all. */
  public ResourceUsage costOfStoring(NodeId maker) {
    ResourceUsage cost = ResourceUsage.NONE;
    for (DurablePart durable :
        stores.values().stream().flatMap(table -> table.parts().stream()).toList()) {
      long bytes = durable.part().bytes();
      for (NodeId holder : durable.holders()) {
        cost = cost.plus(new ResourceUsage(holder.equals(maker) ? 0 : bytes, bytes, 0));
      }
    }
    return cost;
  }

  private static WrittenTable join(WrittenTable left, WrittenTable right) {
    List<DurablePart> parts = Stream.concat(left.parts().stream(), right.parts().stream()).toList();
    return new WrittenTable(parts, left.statistics().plus(right.statistics()));
  }
}
