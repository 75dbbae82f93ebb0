package org.accrete.compiler.planner.lowering;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.accrete.compiler.check.KeyOrder;
import org.accrete.compiler.check.SplitBody;
import org.accrete.compiler.check.SplitRule;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.Variables;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Term;
import org.accrete.compiler.program.Term.Variable;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Store.Merge;

/** A rule of an ordered recursion, whose finished parts have become {@link BodyLinks}. */
record LinkedRule(SplitRule split, Variables variables, BodyLinks links) {

  /**
   * An atom of the recursion.
   *
   * @param body that it lies in
   * @param goals bind its key
   * @param fromHead bind its key and the head's
   */
  record KeyRead(
      Literal.Atom atom,
      SplitBody body,
      List<Register> key,
      boolean isStrict,
      List<Goal> goals,
      List<Goal> fromHead) {}

  static LinkedRule of(SplitRule split, LoweringScope scope, UnaryOperator<String> naming) {
    Variables variables = new Variables();
    return new LinkedRule(split, variables, new Linking(split, variables, scope, naming).ofRule());
  }

  String relation() {
    return split.head().relation();
  }

  List<Register> key() {
    return registers(split.key());
  }

  List<Register> registers(Collection<Variable> written) {
    return written.stream().map(variables::of).toList();
  }

  Clause clause(String relation, List<Register> row, List<Goal> body) {
    return new Clause(split.rule().number(), variables, Atom.of(relation, row), body);
  }

  List<KeyRead> reads(KeyOrder order) {
    return reads(links, List.of(), order);
  }

  private List<KeyRead> reads(BodyLinks body, List<Goal> enclosing, KeyOrder order) {
    List<Goal> fromHead = Lists.concat(enclosing, body.goals());
    List<KeyRead> reads = new ArrayList<>();
    for (SplitBody.Waiting each : body.body().waiting()) {
      if (each.literal() instanceof Literal.Atom atom && order.contains(atom.relation())) {
        reads.add(
            new KeyRead(
                atom,
                body.body(),
                registers(order.keyOf(atom)),
                body.groups().isPresent(),
                body.asked(),
                fromHead));
      } else if (each.inside().isPresent()) {
        reads.addAll(reads(Objects.requireNonNull(body.inside().get(each)), fromHead, order));
      }
    }
    return reads;
  }

  /**
   * Whether its form and the inputs' unique keys prove that a key has at most one solution of its
   * links.
   */
  boolean hasOneLinkPerKey(ProgramStatistics statistics) {
    Set<Variable> fixed = new HashSet<>(split.key());
    for (int before = -1; fixed.size() > before; ) {
      before = fixed.size();
      for (Literal literal : split.body().finished()) {
        boolean isFixed =
            switch (literal) {
              case Literal.Atom atom ->
                  uniqueKey(atom.relation(), statistics)
                      .filter(key ->
                          fixed.containsAll(Term.variablesOf(Lists.pick(atom.arguments(), key))))
                      .isPresent();
              case Literal.Range _ -> false;
              default -> literal.isReady(fixed);
            };
        if (isFixed) {
          fixed.addAll(literal.variables());
        }
      }
    }
    return fixed.containsAll(Linking.used(split.body(), split.head().variables()));
  }

  private static Optional<List<Integer>> uniqueKey(String relation, ProgramStatistics statistics) {
    return statistics.input(relation).flatMap(RelationStats::uniqueKey);
  }

  /** Defines the relations that links need. */
  private record Linking(
      SplitRule rule, Variables variables, LoweringScope scope, UnaryOperator<String> naming) {

    /** The known variables that are among these, or that something waits with. */
    static List<Variable> used(SplitBody body, List<Variable> results) {
      return Stream.concat(
              results.stream(),
              body.waiting().stream().flatMap(each -> each.literal().variables().stream()))
          .distinct()
          .filter(body.known()::contains)
          .toList();
    }

    BodyLinks ofRule() {
      SplitBody body = rule.body();
      Body finished = translate(body.finished());
      boolean readsPossibleKeys =
          body.finished().stream().anyMatch(each -> !each.onRelations(naming).equals(each));
      if (readsPossibleKeys && !finished.aggregates().isEmpty()) {
        // Possible keys are recursive, so they must not tell an aggregate its groups.
        List<Literal> independent = body.finished().subList(0, rule.independent());
        List<Variable> bound =
            independent.stream().flatMap(each -> each.variables().stream()).distinct().toList();
        finished =
            translate(body.finished().subList(rule.independent(), body.finished().size()))
                .after(stored(translate(independent), registers(bound)));
      }
      return links(
          body,
          finished,
          registers(rule.key()),
          used(body, rule.head().variables()),
          Optional.empty());
    }

    private BodyLinks ofAggregate(
        Literal.Aggregate aggregate, SplitBody body, SplitBody enclosing, List<Goal> asked) {
      List<Register> known =
          registers(aggregate.outer().stream().filter(enclosing.known()::contains).toList());
      Goal groups = stored("groups in", new Body(asked, List.of()), known).getFirst();
      List<Variable> results =
          Stream.of(
                  aggregate.outer(),
                  aggregate.locals(),
                  Term.variablesOf(aggregate.value().stream().toList()))
              .flatMap(List::stream)
              .toList();
      return links(
          body,
          translate(body.finished()),
          registers(aggregate.outer()),
          used(body, results),
          Optional.of(groups));
    }

    private BodyLinks links(
        SplitBody body,
        Body finished,
        List<Register> group,
        List<Variable> used,
        Optional<Goal> groups) {
      List<Goal> goals =
          isOneAtom(finished, group, groups.isPresent())
              ? finished.goals()
              : stored(finished.after(groups.stream().toList()), registers(used));
      List<Register> identity =
          Lists.ofKind(Goal.Match.class, goals).stream()
              .map(Goal.Match::atom)
              .flatMap(atom ->
                  atom
                      .at(uniqueKey(atom.relation(), scope.statistics()).orElse(atom.columns()))
                      .stream())
              .distinct()
              .filter(each -> !group.contains(each))
              .toList();
      BodyLinks links = new BodyLinks(body, goals, identity, groups, new HashMap<>());
      for (SplitBody.Waiting each : body.waiting()) {
        each.inside()
            .ifPresent(inside ->
                links
                    .inside()
                    .put(
                        each,
                        ofAggregate(
                            (Literal.Aggregate) each.literal(), inside, body, links.asked())));
      }
      return links;
    }

    /** Whether it only tests and computes from an atom, in which a group can be looked up. */
    private static boolean isOneAtom(Body body, List<Register> group, boolean mayBeEmpty) {
      List<Goal> ordered = body.goals().stream().filter(Goal::needsOrdering).toList();
      if (body.equals(Body.EMPTY)) {
        return mayBeEmpty;
      }
      return body.aggregates().isEmpty()
          && ordered.size() == 1
          && ordered.getFirst() instanceof Goal.Match match
          && Goal.evaluable(body.goals()).size() == body.goals().size()
          && Collections.disjoint(Lists.without(body.variables(), match.variables()), group);
    }

    private List<Goal> stored(Body body, List<Register> row) {
      return stored("links of", body, row);
    }

    private List<Goal> stored(String purpose, Body body, List<Register> row) {
      Atom head = Atom.of(scope.name(purpose, rule.head().relation()), row);
      var translated =
          new LiteralTranslator.Translated(rule.rule().number(), variables, head, body);
      scope.define(
          Definition.of(
              Merge.SET, new RuleLowering(translated, scope, RuleLowering.Mode.DERIVE).clauses()));
      return List.of(new Goal.Match(head));
    }

    private Body translate(List<Literal> literals) {
      return LiteralTranslator.body(
          literals.stream().map(each -> each.onRelations(naming)).toList(), variables);
    }

    private List<Register> registers(List<Variable> written) {
      return written.stream().map(variables::of).toList();
    }
  }
}
