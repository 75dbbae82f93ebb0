package org.accrete.compiler.why;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Term;
import org.jspecify.annotations.Nullable;

/** Puts the rule instances that a {@link ProofQuery} has found in order, premises first. */
final class ProofReader {
  /** A row that bodies read, or else one that was given to a count as a value to be counted. */
  private record Row(Literal.Atom atom, boolean isCounted) {}

  /** What one row rests on. Without rules, it was given. */
  private static final class Support {
    final SortedSet<String> rules = new TreeSet<>();
    final Set<Row> premises = new LinkedHashSet<>();
    final Set<String> conditions = new LinkedHashSet<>();
    long omitted;
  }

  private record Instance(ProofQuery.Instances of, Findings.Match match) {}

  private record Visit(Row row, Support support, Iterator<Row> premises) {}

  private final ProofQuery query;
  private final Findings findings;
  private final Map<Literal.Atom, Instance> byHead = new HashMap<>();
  private final Map<String, ProofQuery.Members> counts = new HashMap<>();
  private final Set<Literal.Atom> superseded = new HashSet<>();

  ProofReader(ProofQuery query, Findings findings) {
    this.query = query;
    this.findings = findings;
    for (ProofQuery.Instances rule : query.instances()) {
      for (Findings.Match match : findings.all(rule.matches().output())) {
        byHead.putIfAbsent(match.row(rule.head()), new Instance(rule, match));
      }
    }
    query.counts().forEach(count -> counts.put(count.row().relation(), count));
    query
        .superseded()
        .forEach((relation, output) ->
            findings.all(output).stream()
                .map(match -> new Literal.Atom(relation, match.valuesOf(output.arguments())))
                .forEach(superseded::add));
  }

  /** Empty if the query found no instance for some row, or only ones that rest on the row. */
  Optional<List<Explanation.Step>> stepsTo(Literal.Atom fact) {
    List<Explanation.Step> steps = new ArrayList<>();
    Map<Row, Integer> indexes = new HashMap<>();
    Set<Row> begun = new HashSet<>();
    Deque<Visit> path = new ArrayDeque<>();
    Row next = new Row(fact, false);
    while (true) {
      if (!indexes.containsKey(next)) {
        Support support = begun.add(next) ? supportOf(next) : null;
        if (support == null) {
          return Optional.empty();
        }
        path.push(new Visit(next, support, support.premises.iterator()));
      }
      while (!path.element().premises.hasNext()) {
        Visit done = path.pop();
        indexes.put(done.row, steps.size());
        steps.add(step(done, indexes));
        if (path.isEmpty()) {
          return Optional.of(steps);
        }
      }
      next = path.element().premises.next();
    }
  }

  private Explanation.Step step(Visit visit, Map<Row, Integer> indexes) {
    Support support = visit.support;
    return new Explanation.Step(
        findings.text(visit.row.atom),
        Optional.of(String.join("\n", support.rules)).filter(text -> !text.isEmpty()),
        support.premises.stream().map(indexes::get).toList(),
        List.copyOf(support.conditions),
        support.omitted,
        !visit.row.isCounted && superseded.contains(visit.row.atom));
  }

  private @Nullable Support supportOf(Row row) {
    Support support = new Support();
    if (row.isCounted || query.program().isOnlyGiven(row.atom.relation())) {
      return support;
    }
    ProofQuery.Members count = counts.get(row.atom.relation());
    List<Literal.Atom> heads = count == null ? List.of(row.atom) : countedBy(row.atom, count);
    if (heads.isEmpty() || !byHead.keySet().containsAll(heads)) {
      return null;
    }
    for (Literal.Atom head : heads) {
      Instance instance = Objects.requireNonNull(byHead.get(head));
      if (!instance.of.rule().text().isEmpty()) {
        add(instance, support);
      } else if (count != null) {
        support.premises.add(new Row(head, true));
      }
    }
    if (count != null) {
      support.omitted += ((Term.Constant) row.atom.arguments().getLast()).bits() - heads.size();
      if (support.rules.isEmpty()) {
        Relation relation = query.program().original(row.atom.relation());
        support.rules.add(
            RewrittenProgram.declaration(relation.name(), relation.columns(), relation.mark()));
      }
    }
    return support;
  }

  private List<Literal.Atom> countedBy(Literal.Atom row, ProofQuery.Members count) {
    return findings.beginningWith(count.pairs(), row.arguments()).stream()
        .map(match -> match.row(count.value()))
        .toList();
  }

  private void add(Instance instance, Support support) {
    if (support.rules.add(instance.of.rule().text())) {
      findings.reserveLine(instance.of.rule().text());
    }
    instance.of.matches().body().stream()
        .filter(Findings::isWorthShowing)
        .filter(literal -> !(literal instanceof Literal.Atom))
        .forEach(
            literal -> support.conditions.add(findings.text(List.of(literal), instance.match)));
    addPremises(instance.of.matches(), instance.match, support);
  }

  private void addPremises(ProofQuery.Matches matches, Findings.Match match, Support support) {
    List<Literal.Atom> atoms = Literals.atoms(matches.body());
    if (atoms.isEmpty()) {
      // Nested aggregates multiply their matches, so this also bounds the time.
      findings.reserveLine("");
    }
    for (Literal.Atom atom : atoms) {
      Literal.Atom premise = match.row(atom);
      findings.reserveLine(findings.text(premise));
      support.premises.add(new Row(premise, false));
    }
    for (ProofQuery.Aggregated each : matches.aggregates()) {
      List<Term> group = match.valuesOf(each.aggregate().variables());
      List<Findings.Match> shown = findings.beginningWith(each.matches().output(), group);
      shown.forEach(inner -> addPremises(each.matches(), inner, support));
      each.sizes()
          .ifPresent(sizes -> {
            Findings.Match all = findings.beginningWith(sizes, group).getFirst();
            // A match is shown once for each way to reach its witnesses.
            support.omitted += Math.max(0, all.number(sizes.arguments().getLast()) - shown.size());
          });
    }
  }
}
