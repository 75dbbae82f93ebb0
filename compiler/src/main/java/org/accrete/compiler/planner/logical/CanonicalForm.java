package org.accrete.compiler.planner.logical;

import static java.util.stream.Collectors.toCollection;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;

/**
 * A text for a clause that does not depend on the name of its head or of its variables, and seldom
 * on the order of its goals. Clauses with the same text derive the same rows.
 */
public final class CanonicalForm {
  /** Beyond this, goals are taken in the order given, since ordering them is quadratic. */
  private static final int MOST_GOALS_TO_ORDER = 48;

  private final Map<Register, Integer> numbers = new HashMap<>();

  private CanonicalForm() {}

  public static String of(Clause clause) {
    return new CanonicalForm().write(clause.unified().withoutUnusedColumns());
  }

  public static Set<String> of(Collection<Clause> clauses) {
    return clauses.stream().map(CanonicalForm::of).collect(toCollection(TreeSet::new));
  }

  /** The first of each set of clauses that have the same text. */
  public static List<Clause> distinct(List<Clause> clauses) {
    Map<String, Clause> byText = new LinkedHashMap<>();
    clauses.forEach(clause -> byText.putIfAbsent(of(clause), clause));
    return List.copyOf(byText.values());
  }

  /** Numbers the head's variables first, and then those of whichever goal sorts first so far. */
  private String write(Clause clause) {
    number(clause.head().variables());
    List<Goal> waiting = new ArrayList<>(clause.body());
    while (!waiting.isEmpty()) {
      Goal next =
          waiting.size() > MOST_GOALS_TO_ORDER
              ? waiting.getFirst()
              : Collections.min(waiting, Comparator.comparing(this::text));
      number(next.variables());
      if (next instanceof Goal.Subquery subquery) {
        subquery.body().forEach(goal -> number(goal.variables()));
      }
      waiting.remove(next);
    }
    return texts(clause.head().variables())
        + " :- "
        + clause.body().stream().map(this::text).distinct().sorted().toList();
  }

  private void number(List<Register> variables) {
    variables.forEach(variable -> numbers.putIfAbsent(variable, numbers.size()));
  }

  /** Atoms sort first, so that they and not the tests decide the numbering. */
  private String text(Goal goal) {
    return switch (goal) {
      case Goal.Match(Atom atom) -> "atom " + text(atom);
      case Goal.Absent(Atom atom) -> "not " + text(atom);
      case Goal.Define(var variable, var value) -> "let " + text(variable) + "=" + text(value);
      case Goal.Range(var variable, var bounds) -> "range " + text(variable) + texts(bounds);
      case Goal.Subquery(var function, var result, var value, var body, _) ->
          "subquery "
              + function
              + texts(Lists.plus(value.stream().toList(), result))
              + body.stream().map(this::text).toList();
      case Goal.Test(Expression condition) -> "test " + text(condition);
    };
  }

  private String text(Atom atom) {
    return quoted(atom.relation()) + atom.columns() + texts(atom.variables());
  }

  private String text(Expression expression) {
    return switch (expression) {
      case Register variable ->
          (numbers.containsKey(variable) ? "$" + numbers.get(variable) : "?") + variable.type();
      case Expression.Constant(long bits, Type type) -> bits + " " + type;
      case Expression.Text(String text) -> quoted(text);
      case Expression.Apply(ScalarOperator operator, var operands, Type type) ->
          switch (operator) {
            case GREATER -> ScalarOperator.LESS + " " + type + texts(operands.reversed());
            case GREATER_OR_EQUAL ->
                ScalarOperator.LESS_OR_EQUAL + " " + type + texts(operands.reversed());
            case ADD, MULTIPLY, MIN, MAX, EQUAL, NOT_EQUAL ->
                operator + " " + type + texts(operands).stream().sorted().toList();
            default -> operator + " " + type + texts(operands);
          };
      case Expression.OrElse(var operand, var fallback) -> "or" + texts(List.of(operand, fallback));
      case Expression.ErrorCode(var operand) -> "error" + texts(List.of(operand));
      case Expression.Raise(var code, var operand) -> "raise" + texts(List.of(code, operand));
      case Expression.RangeOf(var operands, var splitters, var labels) ->
          "range" + texts(operands) + splitters + labels;
      case Expression.Hash(var operands) -> "hash" + texts(operands);
    };
  }

  private List<String> texts(List<? extends Expression> expressions) {
    return expressions.stream().map(this::text).toList();
  }

  private static String quoted(String text) {
    return text.length() + "'" + text;
  }
}
