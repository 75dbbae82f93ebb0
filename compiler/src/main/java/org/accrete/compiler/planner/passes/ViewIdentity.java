package org.accrete.compiler.planner.passes;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.incremental.Maintenance;
import org.accrete.compiler.planner.incremental.Tombstones;
import org.accrete.compiler.planner.logical.CanonicalForm;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.StructuralIdentity;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.plan.Derivation;
import org.accrete.core.plan.Table;

/**
 * What a relation is to every query: its definition, and those of all that it reads, down to stored
 * tables and to facts. No name that a program chose is part of it.
 *
 * @param sources the stored relations that it is made of
 * @param state the same digest for every version of those, and their present versions
 */
record ViewIdentity(String digest, List<Long> sources, Optional<Derivation.State> state) {
  /**
   * Empty if the relation depends on a recursion, or on a rule that may fail: a query that found
   * the view would never evaluate that rule.
   */
  static Optional<ViewIdentity> of(
      Definition view, LogicalProgram program, ProgramStatistics statistics) {
    LogicalProgram beneath =
        new LogicalProgram(Lists.plus(program.needed(), view), List.of(view.name()));
    if (beneath.strata().stream()
        .anyMatch(stratum ->
            stratum.isRecursive() || statistics.mayFail(stratum.definitions().getFirst()))) {
      return Optional.empty();
    }
    Map<String, String> present = new HashMap<>();
    Map<String, String> series = new HashMap<>();
    Set<Long> sources = new TreeSet<>();
    Set<Table.Span> spans = new HashSet<>();
    for (RelationStats input : Maintenance.inputsOf(beneath, statistics)) {
      var tombstones =
          new RelationStats(
              input.name(),
              input.types(),
              Tombstones.of(input, statistics.context()),
              statistics.context());
      present.put(
          input.name(), contents(input) + (tombstones.rows() > 0 ? contents(tombstones) : ""));
      series.put(
          input.name(),
          input.state().map(Derivation.State::series).orElse(present.get(input.name())));
      for (RelationStats stored : List.of(input, tombstones)) {
        sources.addAll(stored.sources());
        Lists.ofKind(RelationSource.OfTable.class, stored.rowSources())
            .forEach(each -> spans.addAll(Table.spansOf(each.segments())));
      }
    }
    Map<Long, Long> versions = new TreeMap<>();
    spans.forEach(span -> versions.put(span.relation(), span.lastVersion()));
    var state = new Derivation.State(digest(beneath, series), versions, Optional.empty());
    // One relation may be read at two versions.
    return Optional.of(
        new ViewIdentity(
            digest(beneath, present),
            List.copyOf(sources),
            Optional.of(state).filter(_ -> versions.size() == spans.size())));
  }

  private static String digest(LogicalProgram view, Map<String, String> inputs) {
    Map<String, String> digests = new HashMap<>(inputs);
    view.needed().forEach(relation -> digests.put(relation.name(), digest(relation, digests)));
    return Objects.requireNonNull(digests.get(view.answers().getFirst()));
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
