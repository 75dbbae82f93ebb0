package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Term;
import org.accrete.compiler.program.Term.Variable;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.ScalarOperator;

/** Makes one rule's {@link SplitRule}, for some choice of its recursion's key columns. */
final class RuleSplitter {
  private final KeyOrder order;
  private int invented;

  RuleSplitter(KeyOrder order) {
    this.order = order;
  }

  SplitRule split(Rule rule) {
    List<Literal> body = new ArrayList<>();
    List<Term> arguments = new ArrayList<>(rule.head().arguments());
    List<Variable> key = new ArrayList<>();
    Set<Variable> seeds = new LinkedHashSet<>();
    for (int column : order.keyColumns(rule.head().relation())) {
      Term written = arguments.get(column);
      key.add(
          written instanceof Variable variable && !key.contains(variable)
              ? variable
              : named(written, body));
      arguments.set(column, key.getLast());
      seeds.addAll(written.variables());
    }
    seeds.addAll(key);
    List<Literal> guards = new ArrayList<>();
    for (Literal literal : rule.body()) {
      if (literal instanceof Literal.Atom atom && AskedKeys.isAskedKeys(atom.relation())) {
        guards.add(new Literal.Atom(atom.relation(), List.copyOf(key)));
      } else {
        addPlain(literal, body);
      }
    }

    List<Literal> candidates = candidates(body, seeds, List.of());
    Evaluable independent = Evaluable.from(List.of(), candidates);
    Set<Variable> found = new LinkedHashSet<>(independent.variables());
    List<Literal> possible = new ArrayList<>();
    for (Literal literal : body) {
      if (literal instanceof Literal.Atom atom
          && order.contains(atom.relation())
          && needsPossibleKeys(order.keyOf(atom), independent)) {
        possible.add(
            new Literal.Atom(
                KeyOrder.possibleKeys(atom.relation()), List.copyOf(order.keyOf(atom))));
        found.addAll(order.keyOf(atom));
      }
    }
    Evaluable dependent =
        Evaluable.from(
            found,
            independent.rest(candidates).stream()
                .filter(each -> !(each instanceof Literal.Aggregate))
                .toList());
    List<Literal> written =
        Stream.concat(independent.literals().stream(), dependent.literals().stream()).toList();
    SplitBody split =
        split(
            body,
            Stream.of(independent.literals(), possible, dependent.literals())
                .flatMap(List::stream)
                .toList(),
            dependent.variables(),
            Evaluable.byLookupsFrom(seeds, written).variables());
    Literal.Atom head = new Literal.Atom(rule.head().relation(), List.copyOf(arguments));
    return new SplitRule(rule, head, List.copyOf(key), split, independent.literals().size(), found)
        .guardedBy(guards);
  }

  /** Either the finished literals cannot bind this key, or only by a cross product. */
  private static boolean needsPossibleKeys(List<Variable> key, Evaluable finished) {
    return !finished.variables().containsAll(key)
        || (key.size() > 1
            && key.stream()
                .noneMatch(one ->
                    Evaluable.byLookupsFrom(List.of(one), finished.literals())
                        .variables()
                        .containsAll(key)));
  }

  private SplitBody split(
      List<Literal> body, List<Literal> finished, Set<Variable> known, Set<Variable> reached) {
    Set<Variable> following = new LinkedHashSet<>(reached);
    following.retainAll(known);
    List<SplitBody.Waiting> waiting = new ArrayList<>();
    for (Literal literal : body) {
      if (!finished.contains(literal)) {
        waiting.add(
            new SplitBody.Waiting(
                literal,
                literal instanceof Literal.Aggregate aggregate
                    ? Optional.of(inside(aggregate, known, following))
                    : Optional.empty()));
      }
    }
    return new SplitBody(finished, known, following, waiting);
  }

  private SplitBody inside(
      Literal.Aggregate aggregate, Set<Variable> known, Set<Variable> following) {
    List<Literal> body = new ArrayList<>();
    aggregate.body().forEach(literal -> addPlain(literal, body));
    aggregate.guard().ifPresent(guard -> body.add(new Literal.Test(guard)));
    List<Variable> given = aggregate.outer().stream().filter(known::contains).toList();
    List<Variable> late = aggregate.outer().stream().filter(each -> !known.contains(each)).toList();
    Evaluable finished = Evaluable.from(given, candidates(body, given, late));
    List<Variable> seeds = given.stream().filter(following::contains).toList();
    return split(
        body,
        finished.literals(),
        finished.variables(),
        Evaluable.byLookupsFrom(seeds, finished.literals()).variables());
  }

  /**
   * The literals that read no relation of the recursion. Atoms that only the recursion's values
   * look up are left out, since without those they would make a cross product.
   */
  private List<Literal> candidates(
      List<Literal> body, Collection<Variable> key, List<Variable> late) {
    List<Literal> finished = new ArrayList<>();
    Set<Variable> values = new LinkedHashSet<>(late);
    for (Literal literal : body) {
      if (literal.relations().noneMatch(order::contains)) {
        finished.add(literal);
      } else if (literal instanceof Literal.Atom atom) {
        atom.variables().stream()
            .filter(each -> !order.keyOf(atom).contains(each))
            .forEach(values::add);
      } else {
        values.add(((Literal.Aggregate) literal).result());
      }
    }
    Evaluable byKey = Evaluable.byLookupsFrom(key, finished);
    values.addAll(byKey.variables());
    List<Literal> byValues = Evaluable.byLookupsFrom(values, byKey.rest(finished)).literals();
    finished.removeIf(each -> each instanceof Literal.Atom && byValues.contains(each));
    return finished;
  }

  private void addPlain(Literal literal, List<Literal> body) {
    Literal plain =
        switch (literal) {
          case Literal.Atom(String relation, List<Term> arguments) ->
              new Literal.Atom(relation, plain(arguments, order.contains(relation), body));
          case Literal.Negation negation when order.contains(negation.relation()) ->
              noMatch(negation, body);
          case Literal.Negation(String relation, List<Integer> columns, List<Term> arguments) ->
              new Literal.Negation(relation, columns, plain(arguments, false, body));
          case Literal.Aggregate aggregate -> aggregate.with(aggregate.body(), 0);
          default -> literal;
        };
    body.add(plain);
  }

  private List<Term> plain(List<Term> arguments, boolean namesConstants, List<Literal> body) {
    return arguments.stream()
        .map(each ->
            each instanceof Term.Apply || (namesConstants && each instanceof Term.Value)
                ? named(each, body)
                : each)
        .toList();
  }

  private Literal noMatch(Literal.Negation negation, List<Literal> body) {
    List<Term> given = plain(negation.arguments(), true, body);
    List<Term> row = new ArrayList<>();
    List<Variable> locals = new ArrayList<>();
    for (Type type : order.relation(negation.relation()).readTypes()) {
      int at = negation.columns().indexOf(row.size());
      if (at < 0) {
        locals.add(fresh(type));
      }
      row.add(at < 0 ? locals.getLast() : given.get(at));
    }
    Variable matches = fresh(Type.NUMBER);
    body.add(
        Literal.Aggregate.of(
            Literal.Aggregate.Function.COUNT,
            matches,
            Optional.empty(),
            new Literal.Atom(negation.relation(), row),
            locals));
    return new Literal.Test(
        new Term.Apply(ScalarOperator.LOGICAL_NOT, List.of(matches), Type.NUMBER));
  }

  private Variable named(Term value, List<Literal> body) {
    Variable name = fresh(value.type());
    body.add(new Literal.Equality(name, value));
    return name;
  }

  private Variable fresh(Type type) {
    return new Variable("#split" + invented++, type);
  }
}
