package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Literal.Aggregate.Function;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Term;
import org.accrete.compiler.syntax.Argument;
import org.accrete.compiler.syntax.Formula;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.MatchPatterns;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.query.Cancellation;

/** Turns one rule's untyped literals into typed ones, deferred as in {@link TermTyping}. */
final class RuleTyping {
  private final Declarations declarations;
  private final SourceMap sourceMap;
  private final TermTyping terms;

  RuleTyping(Declarations declarations, SourceMap sourceMap) {
    this.declarations = declarations;
    this.sourceMap = sourceMap;
    this.terms = new TermTyping(declarations, sourceMap);
  }

  Supplier<Literal.Atom> head(Formula.Atom head) {
    Relation relation = declarations.relation(head);
    List<Supplier<Term>> arguments = arguments(head, relation, relation.types());
    return () -> new Literal.Atom(relation.name(), TermTyping.all(arguments));
  }

  /** The types that a body gives its results, which must be variables. */
  List<Type> typesOfResults(BodyFlattener.FlatBody flat) {
    body(flat.literals());
    return flat.results().stream()
        .map(result -> terms.resolved((Argument.Variable) result).type())
        .toList();
  }

  Supplier<List<Literal>> body(List<UntypedLiteral> untyped) {
    // Atoms go first, so that a mismatch is blamed on a calculation rather than on a declaration.
    Map<Integer, Supplier<Literal>> literals = new TreeMap<>();
    IntStream.range(0, untyped.size())
        .boxed()
        .sorted(Comparator.comparing(index -> !(untyped.get(index) instanceof Conjunct.Atom)))
        .forEachOrdered(index -> literals.put(index, literal(untyped.get(index))));
    return () -> TermTyping.all(List.copyOf(literals.values()));
  }

  private Supplier<Literal> literal(UntypedLiteral untyped) {
    Supplier<Literal> literal =
        switch (untyped) {
          case Conjunct.Atom atom -> atom(atom.atom(), atom.negated());
          case Conjunct.Comparison comparison -> comparison(comparison);
          case UntypedLiteral.Range range -> range(range);
          case UntypedLiteral.Aggregate aggregate -> aggregate(aggregate);
        };
    return () -> sourceMap.note(literal.get(), untyped.span());
  }

  private Supplier<Literal> atom(Formula.Atom atom, boolean negated) {
    Relation relation = declarations.relation(atom);
    List<Supplier<Term>> arguments = arguments(atom, relation, relation.readTypes());
    return () ->
        negated
            ? new Literal.Negation(relation.name(), givenColumns(atom), TermTyping.all(arguments))
            : new Literal.Atom(relation.name(), TermTyping.all(arguments));
  }

  private List<Supplier<Term>> arguments(Formula.Atom atom, Relation relation, List<Type> types) {
    List<Supplier<Term>> arguments = new ArrayList<>();
    for (int column : givenColumns(atom)) {
      String user =
          "column `%s` of `%s`".formatted(relation.columns().get(column).name(), relation.name());
      arguments.add(
          terms.requireExact(
              atom.arguments().get(column), new TypeVariable(types.get(column)), user));
    }
    return arguments;
  }

  private static List<Integer> givenColumns(Formula.Atom atom) {
    return IntStream.range(0, atom.arguments().size())
        .filter(column -> !(atom.arguments().get(column) instanceof Argument.Wildcard))
        .boxed()
        .toList();
  }

  private Supplier<Literal> comparison(Conjunct.Comparison comparison) {
    ScalarOperator operator = comparison.operator();
    Supplier<Term> test =
        terms.apply(
            operator,
            OperatorSignature.of(operator),
            comparison.arguments(),
            comparison.span().quoted());
    if (operator == ScalarOperator.MATCH
        && comparison.left() instanceof Argument.Constant pattern) {
      checkPattern(pattern);
    }
    return () -> {
      Term.Apply holds = (Term.Apply) sourceMap.note(test.get(), comparison.span());
      if (operator == ScalarOperator.EQUAL) {
        return new Literal.Equality(holds.operands().get(0), holds.operands().get(1));
      }
      return new Literal.Test(
          comparison.negated()
              ? new Term.Apply(ScalarOperator.LOGICAL_NOT, List.of(holds), Type.NUMBER)
              : holds);
    };
  }

  private static void checkPattern(Argument.Constant pattern) {
    Cancellation.check();
    try {
      MatchPatterns.compile(pattern.text());
    } catch (IllegalArgumentException e) {
      throw pattern
          .span()
          .error(
              "this pattern is not supported: " + e.getMessage(),
              "write a well-formed regular expression, without back-references or look-around");
    }
  }

  private Supplier<Literal> range(UntypedLiteral.Range range) {
    TypeVariable type = new TypeVariable(TypeVariable.NUMERIC);
    List<Supplier<Term>> bounds =
        range.bounds().stream().map(bound -> terms.require(bound, type, "`range`")).toList();
    terms.require(range.result(), type, "`range`");
    return () ->
        new Literal.Range(
            terms.resolved(range.result()),
            bounds.get(0).get(),
            type.resolve() == Type.FLOAT
                ? sourceMap.note(
                    new Term.Apply(ScalarOperator.RANGE_END, TermTyping.all(bounds), Type.FLOAT),
                    range.span())
                : bounds.get(1).get(),
            bounds.stream().skip(2).findFirst().map(Supplier::get));
  }

  private Supplier<Literal> aggregate(UntypedLiteral.Aggregate aggregate) {
    Function function = aggregate.function();
    String user = "`" + function.name().toLowerCase(Locale.ROOT) + "`";
    BodyFlattener.FlatBody inside = aggregate.inside();
    Supplier<List<Literal>> body = body(inside.literals());
    TypeVariable valueType =
        new TypeVariable(
            function == Function.MIN || function == Function.MAX
                ? TypeVariable.ANY
                : TypeVariable.NUMERIC);
    Optional<Supplier<Term>> value =
        inside.results().stream().findFirst().map(each -> terms.require(each, valueType, user));
    TypeVariable resultType =
        switch (function) {
          case COUNT -> new TypeVariable(Type.NUMBER);
          case MEAN, STDDEV, QUANTILE -> new TypeVariable(Type.FLOAT);
          case SUM, MIN, MAX -> valueType;
        };
    terms.require(aggregate.result(), resultType, user);
    return () ->
        new Literal.Aggregate(
            function,
            terms.resolved(aggregate.result()),
            value.map(Supplier::get),
            body.get(),
            aggregate.outer().stream().map(terms::resolved).toList(),
            inside.locals().stream().map(terms::resolved).toList(),
            aggregate.repeated(),
            aggregate.fraction(),
            aggregate.guard().map(terms::resolved));
  }
}
