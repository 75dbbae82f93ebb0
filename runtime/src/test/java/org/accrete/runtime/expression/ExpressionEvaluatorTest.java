package org.accrete.runtime.expression;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.List;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Term;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.ScalarOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;

final class ExpressionEvaluatorTest {
  private static final Expression X = new Expression.Register(0, Type.NUMBER);
  private static final Expression Y = new Expression.Register(1, Type.NUMBER);

  private final ExpressionRows expressionRows =
      new ExpressionRows(3, new long[] {0, 1, 2}, new long[] {0, 0, 2});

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
                ? apply(ScalarOperator.EQUAL, expression(left), expression(right))
                : expression(literal.terms().getFirst());
    assertEquals(List.of(expected), new ExpressionRows(1).evaluate(expression));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "9007199254740990.0, 9007199254741000.0 | STEP_TOO_SMALL",
        "9007199254741000.0, 9007199254740990.0 | STEP_TOO_SMALL",
        "-9007199254741000.0, 0.0 | STEP_TOO_SMALL",
        "9007199254740990.0, 9007199254740992.0 | 9007199254740992",
        "9007199254740990.0, 9007199254741000.0, 2 | 9007199254741000",
        "1.0, 2.0, 1e-17 | STEP_TOO_SMALL",
        "0.0, exp(1000) | STEP_TOO_SMALL",
        "log(0), 0.0, exp(1000) | STEP_TOO_SMALL",
        "1.0, 2.0, -1e-17 | 2",
        "1.0, 2.0, 0 | 2",
        "1e300, 1e300 | 1e+300"
      })
  void aRangeOfFloatsFailsWhereItsStepWouldBeLost(String bounds, String expected) {
    String text = ".decl a() a() :- x = range(" + bounds + ").";
    Literal range = Compiler.compile("case.dl", text).rules().getFirst().body().getFirst();
    assertEquals(
        List.of(expected),
        new ExpressionRows(1).evaluate(expression(((Literal.Range) range).to())));
  }

  @Test
  void aConditionalMakesSymbolsOnlyForTheRowsThatChooseThem() {
    Expression name =
        new Expression.Apply(
            ScalarOperator.TO_STRING,
            List.of(apply(ScalarOperator.DIVIDE, number(6), X)),
            Type.SYMBOL);
    Expression choice =
        new Expression.Apply(
            ScalarOperator.IF,
            List.of(apply(ScalarOperator.EQUAL, X, Y), name, new Expression.Text("none")),
            Type.SYMBOL);
    assertEquals(List.of("DIVISION_BY_ZERO", "none", "3"), expressionRows.evaluate(choice));
    long before = SymbolDictionary.bytesAddedByThisThread();
    expressionRows.symbols.intern("6");
    assertNotEquals(before, SymbolDictionary.bytesAddedByThisThread());
  }

  @Test
  void aFallbackFailsOnlyWhereItIsNeeded() {
    Expression quotient = apply(ScalarOperator.DIVIDE, number(6), X);
    Expression overflow = apply(ScalarOperator.SUBTRACT, X, number(Long.MIN_VALUE));
    assertEquals(
        List.of("-1", "6", "3"),
        expressionRows.evaluate(new Expression.OrElse(quotient, number(-1))));
    assertEquals(
        List.of("OVERFLOW", "6", "3"),
        expressionRows.evaluate(new Expression.OrElse(quotient, overflow)));
  }

  @Test
  void errorsCanBeTestedForAndRaised() {
    assertEquals(
        List.of("2", "2", "0"),
        expressionRows.evaluate(new Expression.ErrorCode(apply(ScalarOperator.DIVIDE, X, Y))));
    assertEquals(
        List.of("0", "OVERFLOW", "DIVISION_BY_ZERO"),
        expressionRows.evaluate(new Expression.Raise(X, Y)));
  }

  @Test
  void aBatchForgetsTheErrorsOfTheOneBefore() {
    ExpressionEvaluator evaluator =
        ExpressionEvaluator.of(
            apply(ScalarOperator.DIVIDE, number(6), X), expressionRows.symbols, 3);
    assertEquals(
        List.of("DIVISION_BY_ZERO", "6", "3"), expressionRows.evaluate(evaluator, Type.NUMBER));
    assertEquals(
        List.of("2", "DIVISION_BY_ZERO"),
        new ExpressionRows(2, new long[] {3, 0}).evaluate(evaluator, Type.NUMBER));
    assertFalse(evaluator.evaluate(new long[][] {{1}}, 1, new long[1], new byte[1]));
  }

  @Test
  void aHashIsTheHashOfTheKey() {
    long[] key = {3, expressionRows.symbols.intern("a"), 4};
    long expected =
        Hashing.key(key, List.of(Type.NUMBER, Type.SYMBOL, Type.NUMBER), List.of(0, 1, 2));
    Expression hash =
        new Expression.Hash(
            List.of(
                apply(ScalarOperator.ADD, X, number(1)),
                new Expression.Text("a"),
                apply(ScalarOperator.ADD, X, Y)));
    assertEquals(Long.toString(expected), expressionRows.evaluate(hash).getLast());
  }

  @Test
  void symbolsCannotGrowWithoutBoundOrMakeAMatchBacktrack() {
    Expression half = new Expression.Text("a".repeat(600_000));
    Expression doubled = new Expression.Apply(ScalarOperator.CAT, List.of(half, half), Type.SYMBOL);
    assertEquals(
        List.of("SYMBOL_TOO_LONG"),
        new ExpressionRows(1).evaluate(apply(ScalarOperator.STRLEN, doubled)));
    assertEquals(
        List.of("0"),
        new ExpressionRows(1)
            .evaluate(apply(ScalarOperator.MATCH, new Expression.Text("(a|aa)*b"), half)));
  }

  @Test
  void aMatchThatIsTooCostlyIsAnErrorOfItsRow() {
    Expression text = new Expression.Text("a".repeat(30_000));
    assertEquals(
        List.of("MATCH_TOO_COSTLY"),
        new ExpressionRows(1)
            .evaluate(apply(ScalarOperator.MATCH, new Expression.Text("b{1,900}"), text)));
  }

  @Test
  void aMatchTellsApartBytesThatAreNotUtf8() {
    Expression first = bytesOf("é", 0, 1);
    assertEquals("1", match(first, first));
    assertEquals("0", match(first, bytesOf("é", 1, 1)));
    assertEquals("0", match(new Expression.Text("\\x{fffd}"), first));
    assertEquals("0", match(first, new Expression.Text("é")));
    assertEquals("1", match(new Expression.Text("."), new Expression.Text("é")));
    assertEquals("1", match(new Expression.Text(".."), bytesOf("€", 0, 2)));
    // In UTF-16 this character ends with what stands for the byte 0xa9.
    assertEquals("0", match(bytesOf("é", 1, 1), new Expression.Text(Character.toString(0x100a9))));
  }

  private static Expression bytesOf(String text, long start, long length) {
    return new Expression.Apply(
        ScalarOperator.SUBSTR,
        List.of(
            new Expression.Text(text),
            new Expression.Constant(start, Type.NUMBER),
            new Expression.Constant(length, Type.NUMBER)),
        Type.SYMBOL);
  }

  private static String match(Expression pattern, Expression text) {
    return new ExpressionRows(1).evaluate(apply(ScalarOperator.MATCH, pattern, text)).getFirst();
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
          apply(ScalarOperator.MATCH, new Expression.Text(pattern), new Expression.Text(""));
      assertEquals(List.of("1"), new ExpressionRows(1).evaluate(match));
    }
  }

  private static Expression expression(Term term) {
    return switch (term) {
      case Term.Constant constant -> new Expression.Constant(constant.bits(), term.type());
      case Term.Text text -> new Expression.Text(text.text());
      case Term.Apply apply ->
          new Expression.Apply(
              apply.operator(),
              apply.operands().stream().map(ExpressionEvaluatorTest::expression).toList(),
              term.type());
      case Term.Variable _ -> throw new IllegalArgumentException("a case has a variable");
    };
  }

  private static Expression apply(ScalarOperator operator, Expression... operands) {
    return new Expression.Apply(operator, List.of(operands), Type.NUMBER);
  }

  private static Expression number(long value) {
    return new Expression.Constant(value, Type.NUMBER);
  }
}
