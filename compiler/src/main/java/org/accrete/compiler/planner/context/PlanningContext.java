package org.accrete.compiler.planner.context;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.plan.Derivation;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.Hub;
import org.accrete.core.plan.Table;

/**
 * Everything that planning depends on besides the program. No iteration order here affects a plan.
 *
 * @param stored by relation, the data set's tables as they were when the query was submitted
 * @param supplied by relation, rows given with the query
 * @param sealed by {@code Seal} name, this query's intact tables and those kept by any query
 * @param errors all that this query's sealed stages have reported
 * @param hubs those for which one of its stages was given up
 * @param observedRows by store, the rows of a recursion that was given up as badly estimated
 * @param mostDerivedRows of any table that the query has sealed for itself, even one since dropped
 */
public record PlanningContext(
    int partitions,
    int nodes,
    Map<String, List<Table>> stored,
    Map<String, List<RowBlock>> supplied,
    Map<String, Table> sealed,
    Set<EvaluationError> errors,
    List<Hub> hubs,
    Map<String, Long> observedRows,
    long mostDerivedRows,
    PlannerThresholds thresholds,
    Optional<Saving> saving) {

  /** For a query that saves nothing. */
  public PlanningContext(
      int partitions,
      int nodes,
      Map<String, List<Table>> stored,
      Map<String, List<RowBlock>> supplied,
      Map<String, Table> sealed,
      Set<EvaluationError> errors,
      List<Hub> hubs,
      Map<String, Long> observedRows,
      long mostDerivedRows,
      PlannerThresholds thresholds) {
    this(
        partitions,
        nodes,
        stored,
        supplied,
        sealed,
        errors,
        hubs,
        observedRows,
        mostDerivedRows,
        thresholds,
        Optional.empty());
  }

  /** A cluster with no data, for explaining a program by itself. */
  public static PlanningContext withoutData(int partitions, int nodes) {
    return new PlanningContext(
        partitions,
        nodes,
        Map.of(),
        Map.of(),
        Map.of(),
        Set.of(),
        List.of(),
        Map.of(),
        0,
        PlannerThresholds.DEFAULT);
  }

  public PlanningContext with(Map<String, List<RowBlock>> rows, PlannerThresholds sizes) {
    return new PlanningContext(
        partitions,
        nodes,
        stored,
        rows,
        sealed,
        errors,
        hubs,
        observedRows,
        mostDerivedRows,
        sizes,
        saving);
  }

  public PlanningContext with(Optional<Saving> save) {
    return new PlanningContext(
        partitions,
        nodes,
        stored,
        supplied,
        sealed,
        errors,
        hubs,
        observedRows,
        mostDerivedRows,
        thresholds,
        save);
  }

  /** The same, without what belongs to the query's own stages, and without any index. */
  public PlanningContext beforeAnyStage() {
    Map<String, Table> cached = new TreeMap<>(sealed);
    cached
        .values()
        .removeIf(table ->
            !table.isCached() || table.derivation().orElseThrow() instanceof Derivation.ByIndexing);
    return new PlanningContext(
        partitions,
        nodes,
        stored,
        supplied,
        cached,
        Set.of(),
        List.of(),
        Map.of(),
        0,
        thresholds,
        saving);
  }

  /** Those of the stored relation that has this segment. */
  public List<Table> tombstonesOf(Table segment) {
    return segment
        .span()
        .map(span -> stored.get(StoredNames.removed(span.relation())))
        .orElse(List.of());
  }

  public Table table(String name) {
    return Objects.requireNonNull(sealed.get(name), name);
  }
}
