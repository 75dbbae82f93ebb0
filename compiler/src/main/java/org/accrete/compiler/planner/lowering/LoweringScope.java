package org.accrete.compiler.planner.lowering;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.RelationNames;

/**
 * Collects the relations that lowering adds for one stratum, or for one {@link ErrorCheck}.
 *
 * <p>An aggregate may need to be told its groups. If they come only from the recursion that reads
 * it, the stratum is evaluated in rounds, each knowing the groups that the last one asked for.
 */
final class LoweringScope {
  private final ProgramStatistics statistics;
  private final RelationNames names;
  private final Set<String> growing;
  private final List<Definition> definitions = new ArrayList<>();

  /**
   * @param recursive the relations of the stratum, whose rows are not known while its rules run
   */
  LoweringScope(ProgramStatistics statistics, RelationNames names, List<String> recursive) {
    this.statistics = statistics;
    this.names = names;
    growing = new HashSet<>(recursive);
  }

  ProgramStatistics statistics() {
    return statistics;
  }

  String name(String purpose, String relation) {
    return names.next("%s %s", purpose, relation);
  }

  String define(Definition definition) {
    definitions.add(definition);
    return definition.name();
  }

  List<Definition> definitions() {
    return definitions;
  }

  boolean isRecursive(Goal goal) {
    return goal.relation().filter(growing::contains).isPresent();
  }

  /** Whether the statistics cover all that the goal reads. */
  boolean isAnalysed(Goal goal) {
    return !isRecursive(goal) && goal.relationsRead().noneMatch(RelationNames::isGenerated);
  }
}
