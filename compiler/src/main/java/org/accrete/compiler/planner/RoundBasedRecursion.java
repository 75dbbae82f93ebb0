package org.accrete.compiler.planner;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.query.Cancellation;

/**
 * Evaluates a recursion that must tell an aggregate its groups. Each round computes the aggregates
 * for the groups that the last one asked for, and continues the recursion from the last one's rows,
 * until it asks for no new group.
 */
final class RoundBasedRecursion {
  private final Worklist worklist;
  private final LogicalProgram.Stratum stratum;

  /** The program's relations and the sets of groups, which one stage derives together. */
  private final List<Definition> growing;

  private final List<Definition> groups;
  private final List<LogicalProgram.Stratum> aggregates;

  /** For each set of groups and each aggregate, the round in which its rows last changed. */
  private final Map<String, Integer> versions = new HashMap<>();

  RoundBasedRecursion(Worklist worklist, LogicalProgram.Stratum stratum) {
    this.worklist = worklist;
    this.stratum = stratum;
    groups = stratum.definitions().stream().filter(RoundBasedRecursion::isGroups).toList();
    growing =
        stratum.definitions().stream()
            .filter(each -> isGroups(each) || !RelationNames.isGenerated(each.name()))
            .toList();
    aggregates =
        new LogicalProgram(Lists.without(stratum.definitions(), growing), List.of()).allStrata();
  }

  /** Defines the stratum's relations as those of the last round, or needs the next round. */
  void define() {
    for (Definition asked : groups) {
      versions.put(asked.name(), 0);
      worklist.define(
          asked.renamedTo(inRound(asked.name(), 0), List.of()).by(new Definition.Fixpoint()));
    }
    for (int round = 1; ; round++) {
      Cancellation.check();
      int current = round;
      defineRound(round);
      if (!worklist.needAll(groups.stream().map(each -> inRound(each.name(), current)).toList())) {
        worklist.needAll(growing.stream().map(each -> inRound(each.name(), current)).toList());
        // Or what only an aggregate reads would be dropped, and derived again in each round.
        worklist.needAll(stratum.inputs());
        return;
      }
      List<Definition> grown =
          groups.stream()
              .filter(each -> rows(inRound(each.name(), current)) > rows(latest(each.name())))
              .toList();
      if (grown.isEmpty()) {
        Lists.without(growing, groups).forEach(relation -> conclude(relation, current));
        return;
      }
      grown.forEach(each -> versions.put(each.name(), current));
    }
  }

  /** An aggregate whose groups have not changed keeps its name, and so its table. */
  private void defineRound(int round) {
    for (LogicalProgram.Stratum aggregate : aggregates) {
      int version =
          aggregate.inputs().stream()
              .mapToInt(name -> versions.getOrDefault(name, 0))
              .max()
              .orElse(0);
      aggregate.names().forEach(name -> versions.put(name, version));
      StratumRegistrar.enter(
          new LogicalProgram.Stratum(
              aggregate.definitions().stream().map(each -> each.renamed(this::latest)).toList()),
          worklist);
    }
    UnaryOperator<String> reading =
        name ->
            stratum.contains(name) && !versions.containsKey(name)
                ? inRound(name, round)
                : latest(name);
    List<Definition> group = new ArrayList<>();
    for (Definition relation : growing) {
      String name = inRound(relation.name(), round);
      List<Clause> clauses = new ArrayList<>(relation.renamed(reading).clauses());
      // A count cannot go on from where it was, since its witnesses are not kept.
      if (round > 1 && relation.merge() != Merge.COUNT && !isGroups(relation)) {
        clauses.add(Clause.copying(name, inRound(relation.name(), round - 1), relation.types()));
      }
      List<Clause> headed =
          clauses.stream().map(each -> each.deriving(name, each.head().variables())).toList();
      group.add(
          new Definition(name, relation.types(), relation.merge(), new Definition.Free(), headed)
              .stored());
    }
    worklist.define(group);
  }

  private void conclude(Definition relation, int round) {
    Clause copy =
        Clause.copying(relation.name(), inRound(relation.name(), round), relation.sealedTypes());
    worklist.define(Definition.of(Merge.SET, List.of(copy)).as(relation.form()));
  }

  private String latest(String name) {
    return versions.containsKey(name) ? inRound(name, versions.get(name)) : name;
  }

  private long rows(String relation) {
    return worklist.need(relation).map(RelationStats::rows).orElse(0L);
  }

  private static boolean isGroups(Definition definition) {
    return definition.method() instanceof Definition.PreviousRound;
  }

  private static String inRound(String name, int round) {
    return name + RelationNames.SUFFIX + "round" + round;
  }
}
