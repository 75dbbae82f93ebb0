package org.accrete.compiler.planner.passes;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.CanonicalForm;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.StructuralIdentity;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;

/**
 * What a relation is to every query: its definition, and those of all that it reads, down to stored
 * tables and to facts. No name that a program chose is part of it.
 *
 * @param sources the stored relations that it is made of
 */
record ViewIdentity(String digest, List<Long> sources) {
  /**
   * Empty if the relation depends on a recursion, or on a rule that may fail: a query that found
   * the view would never evaluate that rule.
   */
  static Optional<ViewIdentity> of(
      Definition view, LogicalProgram program, ProgramStatistics statistics) {
    Map<String, String> digests = new HashMap<>();
    Set<Long> sources = new TreeSet<>();
    LogicalProgram beneath =
        new LogicalProgram(Lists.plus(program.needed(), view), List.of(view.name()));
    for (LogicalProgram.Stratum stratum : beneath.strata()) {
      Definition relation = stratum.definitions().getFirst();
      if (stratum.isRecursive() || statistics.mayFail(relation)) {
        return Optional.empty();
      }
      for (String name : Lists.without(stratum.inputs(), digests.keySet())) {
        RelationStats input = statistics.input(name).orElseThrow();
        digests.put(name, contents(input));
        sources.addAll(input.sources());
      }
      digests.put(relation.name(), digest(relation, digests));
    }
    return Optional.of(
        new ViewIdentity(Objects.requireNonNull(digests.get(view.name())), List.copyOf(sources)));
  }

  private static String contents(RelationStats input) {
    List<RelationSource.OfBlock> facts =
        Lists.ofKind(RelationSource.OfBlock.class, input.rowSources());
    return RelationStats.sharedIdentity(input.rowSources())
        + facts.stream().map(each -> UUID.nameUUIDFromBytes(each.block().encode())).toList();
  }

  private static String digest(Definition relation, Map<String, String> digests) {
    List<Clause> clauses =
        relation.clauses().stream()
            .map(clause -> clause.onRelations(name -> digests.getOrDefault(name, "")))
            .toList();
    return StructuralIdentity.digest(
        List.of(relation.merge(), relation.method(), CanonicalForm.of(clauses)).toString());
  }
}
