package org.accrete.compiler.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store.Merge;

/**
 * Plans a recursion again once it has waited for very many hops, with little work at each. Its
 * links and its facts are gathered in one partition, where a step crosses no network, and its
 * result is then spread again.
 *
 * <p>Each link gives the whole key of a fact, so there are no more facts than links and seeds.
 */
public final class GatheredRecursion implements SecondAttempt {
  /** What a link and its fact take of a partition's memory, with room to spare. */
  private static final int BYTES_PER_LINK = 128;

  private final LogicalProgram.Stratum stratum;
  private final List<Definition> links;
  private final Definition gathered;
  private final long affordableRows;

  private GatheredRecursion(
      LogicalProgram.Stratum stratum, List<Definition> links, Definition gathered, long rows) {
    this.stratum = stratum;
    this.links = links;
    this.gathered = gathered;
    affordableRows = rows;
  }

  /** The name under which to observe how many rows one worker could have handled in the hops. */
  public static String observationOf(String store) {
    return "rows for the hops of " + store;
  }

  static Optional<SecondAttempt> of(LogicalProgram.Stratum stratum, long affordableRows) {
    Definition written = stratum.definitions().getFirst();
    String name = RelationNames.helper(written.name(), "gathered");
    List<Definition> links = new ArrayList<>();
    List<Clause> clauses = new ArrayList<>();
    for (Clause clause : written.clauses()) {
      Optional<Clause> local =
          stratum.isRecursive(clause) ? overLinks(clause, written, links) : Optional.of(clause);
      local.ifPresent(
          each -> clauses.add(each.onRelations(read -> read.equals(written.name()) ? name : read)));
    }
    if (clauses.size() < written.clauses().size() || written.merge() == Merge.COUNT) {
      return Optional.empty();
    }
    Definition gathered =
        inOnePartition(written.renamedTo(name, clauses), written.keyColumns().size());
    return Optional.of(new GatheredRecursion(stratum, links, gathered, affordableRows));
  }

  /** Adds a relation for all that the clause reads besides its own, and has it read that. */
  private static Optional<Clause> overLinks(
      Clause clause, Definition written, List<Definition> links) {
    Goal.Match source = clause.matches(List.of(written.name())).getFirst();
    List<Goal> rest = Lists.minus(clause.body(), source);
    List<Goal> link = Goal.evaluable(rest);
    List<Goal> later = Lists.without(rest, link);
    List<Register> bound = Goal.boundBy(link);
    if (clause.matches(List.of(written.name())).size() > 1
        || !source.atom().columns().containsAll(written.keyColumns())
        || !bound.containsAll(source.atom().at(written.keyColumns()))
        || !bound.containsAll(clause.head().at(written.keyColumns()))
        || later.stream().anyMatch(Goal::needsOrdering)) {
      return Optional.empty();
    }
    List<Register> from = source.atom().at(written.keyColumns()).stream().distinct().toList();
    List<Register> others =
        Lists.without(clause.liveVariables(link, Lists.plus(later, source)), from);
    Atom row =
        Atom.of(
            RelationNames.helper(written.name(), "gathered links " + (links.size() + 1)),
            Lists.concat(from, others));
    links.add(
        inOnePartition(Definition.of(Merge.SET, List.of(clause.with(row, link))), from.size()));
    return Optional.of(
        clause.with(clause.head(), Lists.concat(List.of(source, new Goal.Match(row)), later)));
  }

  private static Definition inOnePartition(Definition relation, int keyColumns) {
    return relation.as(
        new Definition.Keyed(
            new Seal.Temporary(), keyColumns, new Route.Hashed(List.of()), Optional.empty()));
  }

  /** Values that improve along the links might yet need a {@link TopologicalRecursion}. */
  @Override
  public boolean pays(LogicalProgram program, ProgramStatistics statistics) {
    statistics.update(program);
    Merge merge = gathered.merge();
    double rows =
        statistics.seeds(stratum)
            + links.stream()
                .mapToDouble(each -> statistics.estimate(each.clauses().getFirst().body()).rows())
                .sum();
    return rows <= (double) affordableRows
        && rows * BYTES_PER_LINK <= (double) statistics.thresholds().partitionBytes()
        && (merge == Merge.SET
            || stratum.clauses().stream()
                .flatMap(clause -> LinkedStep.of(clause).stream())
                .noneMatch(step -> step.mayImprove(merge, statistics)));
  }

  @Override
  public void enter(Worklist worklist) {
    Definition written = stratum.definitions().getFirst();
    Lists.plus(links, gathered).forEach(worklist::define);
    worklist.define(
        written.with(List.of(Clause.copying(written.name(), gathered.name(), written.types()))));
  }
}
