package org.accrete.runtime.state;

import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Store;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunSchema;

/**
 * The facts of a set or of a store of best values, as runs hold them: in the order of their keys,
 * which are all the columns but a merged one.
 */
public record FactSchema(List<Type> types, RowMerge merge) {
  /** Gives nothing if a merger of runs could not apply the merge. */
  public static Optional<FactSchema> of(Store.Merge merge, List<Type> types) {
    return switch (merge) {
      case SET, COLLECT -> Optional.of(new FactSchema(types, RowMerge.SET));
      case MIN, MAX ->
          Optional.of(new FactSchema(types, merge == Store.Merge.MIN ? RowMerge.MIN : RowMerge.MAX))
              .filter(_ -> types.getLast() != Type.SYMBOL);
      default -> Optional.empty();
    };
  }

  int width() {
    return types.size();
  }

  boolean hasValue() {
    return merge != RowMerge.SET;
  }

  int keyWidth() {
    return hasValue() ? width() - 1 : width();
  }

  public RunSchema unstamped() {
    return new RunSchema(types, IntStream.range(0, keyWidth()).boxed().toList());
  }

  /** With the generation in which each fact fired as a last column. */
  RunSchema stamped() {
    return new RunSchema(
        Stream.concat(types.stream(), Stream.of(Type.NUMBER)).toList(), unstamped().key());
  }

  /** Ranks a fact by its last column, lower if it is better. The facts of a set are all alike. */
  LongUnaryOperator ranks() {
    Store.Merge order = merge == RowMerge.MIN ? Store.Merge.MIN : Store.Merge.MAX;
    return hasValue() ? ValueRanking.of(types.getLast(), order)::rank : _ -> 0;
  }
}
