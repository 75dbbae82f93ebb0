package org.accrete.compiler.planner.stage;

import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;

/**
 * A {@code count} column in two levels. A hub's witnesses are spread over all partitions, each
 * witness to one. Each partition counts its own, and a {@link Store.Merge#TOTAL} adds them up.
 */
record SlicedCount(Definition relation, List<Integer> key, List<Long> hubs) {
  List<Type> totalTypes() {
    return Lists.plus(relation.sealedTypes(), Type.NUMBER);
  }

  /** Adds the store of witnesses, which reports to the total, and returns its number. */
  int addTo(StageBuilder stage, int total, double rows) {
    List<Integer> columns = Lists.upTo(relation.types().size());
    int slices =
        stage.add(
            new Store(
                StageBuilder.displayName(relation.name()),
                relation.types(),
                Store.Merge.COUNT,
                new Route.Sliced(key, hubs, columns),
                List.of(),
                Optional.empty()),
            rows);
    int count = columns.getLast();
    int slice = count + 1;
    stage.add(
        new Pipeline(
            Clause.NO_RULE,
            totalTypes(),
            new Source.Fired(slices, columns.stream().map(at -> new Binding(at, at)).toList()),
            List.of(
                new Step.PartitionNumber(slice),
                new Step.Emit(total, Lists.concat(relation.keyColumns(), List.of(slice, count))))),
        Lists.concat(
            relation.keyColumns().stream().map(column -> "column " + (column + 1)).toList(),
            List.of("count", "slice")));
    return slices;
  }
}
