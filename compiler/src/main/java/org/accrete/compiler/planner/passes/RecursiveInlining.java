package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.query.Cancellation;

/**
 * Takes out of a recursion the relations that only hand rows on, as {@code step} does in {@code
 * step(x, y) :- reach(x), edge(x, y). reach(y) :- step(_, y).} Every store on a cycle adds to each
 * hop's latency, and holds its rows in memory. Such a relation is derived afterwards, if it is
 * still needed.
 *
 * <p>A {@code min} or {@code max} relation can go too. Its readers then see values that it would
 * have discarded, but the compiler allows only uses for which a worse value derives nothing better.
 */
final class RecursiveInlining {
  private final List<Definition> recursion;
  private final List<Definition> takenOut = new ArrayList<>();
  private final Map<String, Integer> uses;
  private final ProgramStatistics statistics;

  /**
   * @param uses how many goals in the whole program read each relation
   */
  RecursiveInlining(
      List<Definition> recursion, Map<String, Integer> uses, ProgramStatistics statistics) {
    this.recursion = new ArrayList<>(recursion);
    this.uses = uses;
    this.statistics = statistics;
  }

  /** The new definitions of all of the recursion's relations. */
  List<Definition> result() {
    for (String name : new LogicalProgram.Stratum(recursion).names()) {
      Cancellation.check();
      tryToTakeOut(name);
    }
    return Lists.concat(recursion, takenOut);
  }

  private void tryToTakeOut(String name) {
    LogicalProgram.Stratum stratum = new LogicalProgram.Stratum(List.copyOf(recursion));
    Definition relation = recursion.get(stratum.names().indexOf(name));
    List<Clause> readers =
        stratum.clauses().stream().filter(clause -> clause.relationsRead().contains(name)).toList();
    if (relation.form() instanceof Definition.Free
        && relation.merge() != Merge.COUNT
        && !relation.relationsRead().contains(name)
        && relation.clauses().size() * readers.size() <= InlineRelations.MOST_CLAUSES
        && readers.stream().allMatch(reader -> pays(relation, reader, stratum))) {
      recursion.remove(relation);
      takenOut.add(relation);
      recursion.replaceAll(each ->
          each.rewriteClauses(
              clause -> readers.contains(clause) ? inline(clause, relation) : List.of(clause)));
    }
  }

  /** A reader that joins would do so for each repeat that the relation's store removes. */
  private boolean pays(Definition relation, Clause reader, LogicalProgram.Stratum stratum) {
    boolean handsOn = reader.joins() == 1 && reader.relationsRead().size() == 1;
    if (reader.body().size() > InlineRelations.MOST_GOALS
        || reader.matches(List.of(relation.name())).size() != 1
        || (statistics.mayFail(relation) && reader.projected().isEmpty())) {
      return false;
    }
    List<Clause> clauses = relation.clauses();
    if (uses.getOrDefault(relation.name(), 0) > 1) {
      // It will be derived anyway. That is worth it only to spare the recursion a join's rows.
      return handsOn
          && clauses.size() == 1
          && clauses.getFirst().joins() == 2
          && clauses.getFirst().matches(stratum.names()).size() == 1;
    }
    int growing = reader.matches(stratum.names()).size();
    if (handsOn) {
      return true;
    }
    if (clauses.size() == 1) {
      Clause only = clauses.getFirst();
      return only.head().variables().containsAll(Goal.boundBy(only.body()))
          && only.matches(stratum.names()).size() + growing == 2;
    }
    // Otherwise all of an input would be copied into the recursion.
    return clauses.stream().anyMatch(this::copiesLargeInput)
        && clauses.stream()
            .allMatch(clause ->
                makesNoRepeats(clause) && clause.matches(stratum.names()).size() + growing <= 2);
  }

  private boolean copiesLargeInput(Clause clause) {
    return clause.isFilter()
        && statistics
            .input(clause.relationsRead().getFirst())
            .filter(input -> input.rows() > statistics.thresholds().broadcastRows())
            .isPresent();
  }

  private boolean makesNoRepeats(Clause clause) {
    return clause.joins() == clause.atoms().size()
        && clause.atoms().stream()
            .allMatch(atom ->
                atom.columns().size() == statistics.arity(atom.relation())
                    && clause.head().variables().containsAll(atom.variables()));
  }

  /** A reader that only copies takes the rule number of the clause whose rows it copies. */
  private List<Clause> inline(Clause reader, Definition relation) {
    Goal.Match use = reader.matches(List.of(relation.name())).getFirst();
    List<Clause> inlined = InlineRelations.inline(reader, use, relation);
    return Lists.upTo(inlined.size()).stream()
        .map(at ->
            reader.projected().isPresent()
                ? inlined.get(at).ofRule(relation.clauses().get(at).rule())
                : inlined.get(at))
        .map(clause -> Normalize.normalize(clause, statistics))
        .toList();
  }
}
