package org.accrete.compiler.planner;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.stage.StageBuilder;
import org.accrete.compiler.planner.worklist.Worklist;

/** Another way to derive a recursion of one relation, for data that only running it could show. */
sealed interface SecondAttempt permits TopologicalRecursion, GatheredRecursion {
  /** Those that the observations call for, and that the program's recursions allow. */
  static List<SecondAttempt> in(LogicalProgram program, Map<String, Long> observedRows) {
    return observedRows.isEmpty()
        ? List.of()
        : program.strata().stream()
            .filter(each -> each.definitions().size() == 1 && each.isPlain() && each.isRecursive())
            .flatMap(each -> of(each, observedRows).stream())
            .toList();
  }

  private static Optional<SecondAttempt> of(
      LogicalProgram.Stratum stratum, Map<String, Long> observedRows) {
    String store = StageBuilder.displayName(stratum.names().getFirst());
    return Optional.ofNullable(observedRows.get(TopologicalRecursion.observationOf(store)))
        .flatMap(joins -> TopologicalRecursion.of(stratum, joins))
        .or(() ->
            Optional.ofNullable(observedRows.get(GatheredRecursion.observationOf(store)))
                .flatMap(rows -> GatheredRecursion.of(stratum, rows)));
  }

  /** Whether the running stage should be given up for it. The program is the whole query's. */
  boolean pays(LogicalProgram program, ProgramStatistics statistics);

  /** Replaces the relation's definition. */
  void enter(Worklist worklist);
}
