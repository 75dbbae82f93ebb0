package org.accrete.engine.expression;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import org.accrete.base.columns.Hashing;
import org.accrete.base.columns.Type;
import org.accrete.language.Compiler;
import org.accrete.language.plan.Expression;
import org.accrete.language.program.Literal;
import org.accrete.language.program.Operator;
import org.accrete.language.program.Term;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

final class EvaluatorTest {
  private static final Expression X = new Expression.Register(0, Type.NUMBER);
  private static final Expression Y = new Expression.Register(1, Type.NUMBER);

  private final Rows rows = new Rows(3, new long[] {0, 1, 2}, new long[] {0, 0, 2});

  @ParameterizedTest
  @CsvFileSource(resources = "/operators.txt", delimiterString = " | ", quoteCharacter = '`')
  void operatorsMeanWhatTheReferenceSays(String text, String expected) {
    boolean isTest = text.startsWith("?");
    String rule = isTest ? "a() :- " + text.substring(1) + "." : "a() :- x = " + text + ".";
    Literal literal =
        Compiler.compile("case.dl", ".decl a() " + rule).rules().getFirst().body().getFirst();
    Expression expression =
        !isTest
            ? expression(literal.terms().getLast())
            : literal instanceof Literal.Equality(Term left, Term right)
                ? apply(Operator.EQUAL, expression(left), expression(right))
                : expression(literal.terms().getFirst());
    assertEquals(List.of(expected), new Rows(1).evaluate(expression));
  }

  @Test
  void aFallbackFaultsOnlyWhereItIsNeeded() {
    Expression quotient = apply(Operator.DIVIDE, number(6), X);
    Expression overflow = apply(Operator.SUBTRACT, X, number(Long.MIN_VALUE));
    assertEquals(
        List.of("-1", "6", "3"), rows.evaluate(new Expression.OrElse(quotient, number(-1))));
    assertEquals(
        List.of("OVERFLOW", "6", "3"), rows.evaluate(new Expression.OrElse(quotient, overflow)));
  }

  @Test
  void faultsCanBeTestedForAndRaised() {
    assertEquals(
        List.of("2", "2", "0"), rows.evaluate(new Expression.Faults(apply(Operator.DIVIDE, X, Y))));
    assertEquals(
        List.of("0", "OVERFLOW", "DIVISION_BY_ZERO"), rows.evaluate(new Expression.Raise(X, Y)));
  }

  @Test
  void aBatchForgetsTheFaultsOfTheOneBefore() {
    Evaluator evaluator = Evaluator.of(apply(Operator.DIVIDE, number(6), X), rows.symbols, 3);
    assertEquals(List.of("DIVISION_BY_ZERO", "6", "3"), rows.evaluate(evaluator, Type.NUMBER));
    assertEquals(
        List.of("2", "DIVISION_BY_ZERO"),
        new Rows(2, new long[] {3, 0}).evaluate(evaluator, Type.NUMBER));
    assertFalse(evaluator.evaluate(new long[][] {{1}}, 1, new long[1], new byte[1]));
  }

  @Test
  void aHashIsTheHashOfTheKey() {
    long[] key = {3, rows.symbols.intern("a"), 4};
    long expected =
        Hashing.key(key, List.of(Type.NUMBER, Type.SYMBOL, Type.NUMBER), List.of(0, 1, 2));
    Expression hash =
        new Expression.Hash(
            List.of(
                apply(Operator.ADD, X, number(1)),
                new Expression.Text("a"),
                apply(Operator.ADD, X, Y)));
    assertEquals(Long.toString(expected), rows.evaluate(hash).getLast());
  }

  @Test
  void symbolsCannotGrowWithoutBoundOrMakeAMatchBacktrack() {
    Expression half = new Expression.Text("a".repeat(600_000));
    Expression doubled = new Expression.Apply(Operator.CAT, List.of(half, half), Type.SYMBOL);
    assertEquals(List.of("SYMBOL_TOO_LONG"), new Rows(1).evaluate(apply(Operator.STRLEN, doubled)));
    assertEquals(
        List.of("0"),
        new Rows(1).evaluate(apply(Operator.MATCH, new Expression.Text("(a|aa)*b"), half)));
  }

  @Test
  void theLargestPatternsFitTheStack() {
    for (String pattern :
        List.of(
            "(".repeat(999) + ")".repeat(999),
            "a?".repeat(999),
            "(a?){499}",
            "(a|".repeat(499) + ")".repeat(499))) {
      Expression match =
          apply(Operator.MATCH, new Expression.Text(pattern), new Expression.Text(""));
      assertEquals(List.of("1"), new Rows(1).evaluate(match));
    }
  }

  private static Expression expression(Term term) {
    return switch (term) {
      case Term.Constant constant -> new Expression.Constant(constant.bits(), term.type());
      case Term.Text text -> new Expression.Text(text.text());
      case Term.Apply apply ->
          new Expression.Apply(
              apply.operator(),
              apply.operands().stream().map(EvaluatorTest::expression).toList(),
              term.type());
      case Term.Variable _ -> throw new IllegalArgumentException("a case has a variable");
    };
  }

  private static Expression apply(Operator operator, Expression... operands) {
    return new Expression.Apply(operator, List.of(operands), Type.NUMBER);
  }

  private static Expression number(long value) {
    return new Expression.Constant(value, Type.NUMBER);
  }
}
