package org.accrete.compiler.why;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.accrete.compiler.check.StepOrder;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Stratum;
import org.accrete.compiler.program.Term;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.ScalarOperator;

/**
 * Writes the rules that give the facts of one recursion their heights. A fact with a height has a
 * rule instance whose premises in the recursion are all lower, so following those ends.
 */
final class ProofHeights {
  private static final Term HEIGHT = Literals.counter("height");

  private final RewrittenProgram program;
  private final Stratum stratum;
  private final Optional<StepOrder> steps;

  /** By relation, the name of the heights of the rows that bodies read. */
  private final Map<String, String> ofRows = new HashMap<>();

  /** The same for what heads write, which differs in a relation that counts. */
  private final Map<String, String> ofHeads = new HashMap<>();

  ProofHeights(RewrittenProgram program, Stratum stratum) {
    this.program = program;
    this.stratum = stratum;
    steps = StepOrder.of(stratum, program::original);
    for (String name : stratum.relations()) {
      Relation relation = program.original(name);
      String rows = declare(name, relation.readTypes());
      ofRows.put(name, rows);
      ofHeads.put(
          name, relation.mark() == Relation.Mark.COUNT ? declare(name, relation.types()) : rows);
    }
  }

  private String declare(String name, List<Type> types) {
    return program
        .declare("height_" + name, Lists.plus(Literals.row(types), HEIGHT), Relation.Mark.MIN)
        .relation();
  }

  Literal.Atom ofRow(Literal.Atom row, Term height) {
    return renamed(ofRows, row.relation(), Lists.plus(row.arguments(), height));
  }

  Literal.Atom ofHead(Literal.Atom head, Term height) {
    return renamed(ofHeads, head.relation(), Lists.plus(head.arguments(), height));
  }

  /** The head of each of these instances is at most one higher than its highest premise. */
  void addInstances(Literal.Atom instances, Literal.Atom head, List<Literal> body) {
    List<Literal> conditions = new ArrayList<>(List.of(instances));
    List<Term> heights = new ArrayList<>();
    for (Literal.Atom premise : premises(head, body)) {
      heights.add(Literals.counter("height" + heights.size()));
      conditions.add(ofRow(premise, heights.getLast()));
    }
    Term height =
        heights.stream()
            .reduce((left, right) -> Literals.apply(ScalarOperator.MAX, left, right))
            .map(ProofHeights::next)
            .orElse(Literals.number(0));
    program.rule(ofHead(head, height), conditions);
  }

  /**
   * A count has a height once all its values have. It takes the least of theirs, since the greatest
   * of values that fall is not monotone. So instances that are chosen by it may form a cycle.
   *
   * @param members pairs each row of the count with its values
   */
  void addCount(Literal.Atom members, Literal.Atom row, Literal.Atom value) {
    Term reached = Literals.counter("reached");
    List<Literal> body = List.of(members, ofHead(value, HEIGHT));
    String counts =
        program.derive("reached", members.arguments(), Relation.Mark.COUNT, body).relation();
    program.rule(
        ofRow(row, HEIGHT),
        Lists.concat(
            body,
            List.of(
                new Literal.Atom(counts, Lists.plus(row.arguments(), reached)),
                Literals.test(
                    reached, ScalarOperator.GREATER_OR_EQUAL, row.arguments().getLast()))));
  }

  /** The conditions under which all of an instance's premises are lower than its head. */
  List<Literal> descends(Literal.Atom head, List<Literal> body) {
    List<Literal> conditions = new ArrayList<>();
    for (Literal.Atom premise : premises(head, body)) {
      Term lower = Literals.counter("height" + conditions.size());
      conditions.add(ofRow(premise, lower));
      conditions.add(Literals.test(lower, ScalarOperator.LESS, HEIGHT));
    }
    return conditions.isEmpty() ? conditions : Lists.plus(conditions, ofHead(head, HEIGHT));
  }

  /**
   * Evaluates the recursion naively, with the round as a further key. A row's height is the first
   * round that has it, so values that were later superseded have heights too. Only the keys that
   * can contribute to the rows of {@code asked} are evaluated.
   */
  void addRounds(int rounds, Function<Literal.Atom, Literal.Atom> asked) {
    // The replay makes every value final, but the errors of superseded ones must not count.
    program.disable(Program.ERROR_CHECKS);
    Map<String, String> keys = new HashMap<>();
    Map<String, String> states = new HashMap<>();
    Function<Literal.Atom, Literal.Atom> wanted = row -> renamed(keys, row.relation(), keyOf(row));
    BiFunction<Literal.Atom, Term, Literal.Atom> inRound =
        (row, round) ->
            renamed(states, row.relation(), Lists.concat(List.of(round), row.arguments()));
    for (String name : stratum.relations()) {
      Relation relation = program.original(name);
      Literal.Atom row = new Literal.Atom(name, Literals.row(relation.readTypes()));
      List<Term> state = Lists.concat(List.of(HEIGHT), Literals.row(relation.types()));
      keys.put(name, program.derive("keys", keyOf(row), List.of(asked.apply(row))).relation());
      states.put(name, program.declare("rounds_" + name, state, relation.mark()).relation());
      program.rule(ofRow(row, HEIGHT), List.of(inRound.apply(row, HEIGHT)));
    }
    Term before = Literals.counter("before");
    Term.Variable round = Literals.counter("round");
    for (Rule rule : stratum.rules()) {
      List<Literal.Atom> premises = premises(rule.head(), rule.body());
      List<Literal> body = new ArrayList<>(Lists.plus(rule.body(), wanted.apply(rule.head())));
      premises.forEach(premise -> program.rule(wanted.apply(premise), body));
      body.replaceAll(each ->
          each instanceof Literal.Atom atom && premises.contains(atom)
              ? inRound.apply(atom, before)
              : each);
      if (premises.isEmpty()) {
        body.add(
            new Literal.Range(
                round, Literals.number(0), Literals.number(rounds + 1L), Optional.empty()));
      } else {
        body.add(Literals.test(before, ScalarOperator.LESS, Literals.number(rounds)));
        body.add(new Literal.Equality(round, next(before)));
      }
      program.rule(inRound.apply(rule.head(), round), body);
      if (program.original(rule.head().relation()).mark() == Relation.Mark.COUNT) {
        program.rule(ofHead(rule.head(), round), body);
      }
    }
  }

  List<Term> keyOf(Literal.Atom row) {
    boolean merges = program.original(row.relation()).mark().improves();
    return merges ? Literals.key(row.arguments()) : row.arguments();
  }

  /** What a recursion by steps reads once it is finished cannot rest on the head. */
  List<Literal.Atom> premises(Literal.Atom head, List<Literal> body) {
    return steps
        .map(order -> order.growingAtoms(head, body))
        .orElseGet(() -> Literals.atomsOf(stratum.relations(), body));
  }

  private static Term next(Term height) {
    return Literals.apply(ScalarOperator.ADD, height, Literals.number(1));
  }

  private static Literal.Atom renamed(Map<String, String> names, String name, List<Term> terms) {
    return new Literal.Atom(Objects.requireNonNull(names.get(name)), terms);
  }
}
