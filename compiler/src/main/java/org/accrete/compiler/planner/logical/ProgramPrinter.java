package org.accrete.compiler.planner.logical;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.rows.Ordering;

/**
 * Writes definitions as rules, for {@code explain} and for the passes' tests.
 *
 * @param arities the number of columns of each relation
 */
public record ProgramPrinter(ToIntFunction<String> arities) {
  /** The needed definitions, a line for each clause. */
  public String print(LogicalProgram program) {
    return program.needed().stream().map(this::print).collect(joining());
  }

  public String print(Definition definition) {
    String name = quoted(definition.name());
    String notes = String.join("; ", notes(definition));
    StringBuilder text =
        new StringBuilder(notes.isEmpty() ? "" : "// " + name + ": " + notes + "\n");
    definition.clauses().forEach(clause -> text.append(print(clause)).append('\n'));
    return text.toString();
  }

  public String print(Clause clause) {
    Map<Register, String> names = new HashMap<>();
    ExpressionPrinter expressions =
        new ExpressionPrinter(
            variable -> names.computeIfAbsent(variable, _ -> nameOf(variable, clause, names)));
    String head = expressions.call(quoted(clause.head().relation()), clause.head().variables());
    return clause.body().stream()
        .sorted(Comparator.comparing(goal -> !(goal instanceof Goal.Match)))
        .map(goal -> print(goal, expressions))
        .collect(joining(", ", head + " :- ", "."));
  }

  private static List<String> notes(Definition definition) {
    List<String> notes = new ArrayList<>();
    if (definition.merge() != Merge.SET && RelationNames.isGenerated(definition.name())) {
      notes.add(lowerCase(definition.merge()) + " of the last column");
    }
    switch (definition.method()) {
      case Definition.Fixpoint _ -> {}
      case Definition.GroupBy(int columns, var function, _) ->
          notes.add(
              "%s of these rows, grouped by the first %d".formatted(lowerCase(function), columns));
      case Definition.Quantile(int columns, double fraction) ->
          notes.add(
              "quantile %s of these rows, grouped by the first %d".formatted(fraction, columns));
      case Definition.RunningTotal(int columns, _, long limit) ->
          notes.add(
              "%s rows numbered in order, grouped by the first %d"
                  .formatted(
                      limit == Ordering.UNLIMITED ? "these" : "the first " + limit + " of these",
                      columns));
      case Definition.CountedDown(var countdown) ->
          notes.add(
              "%s of these rows, grouped by the first %d, once a group has them all"
                  .formatted(lowerCase(countdown.function()), countdown.groupColumns()));
      case Definition.BySteps _ -> notes.add("derived step by step");
      case Definition.PreviousRound _ -> notes.add("read as of the previous round");
      case Definition.Components operator ->
          notes.add(
              "connected components of %s, labelled from %s%s"
                  .formatted(
                      quoted(operator.links()),
                      operator.seeds().map(ProgramPrinter::quoted).orElse("their own ids"),
                      operator.provenSymmetric() ? "" : ", if the links are stored both ways"));
    }
    if (definition.role() instanceof Seal.Cached) {
      notes.add("a materialised view");
    }
    return notes;
  }

  private String print(Goal goal, ExpressionPrinter expressions) {
    return switch (goal) {
      case Goal.Match(Atom atom) -> print(atom, expressions);
      case Goal.Absent(Atom atom) -> "!" + print(atom, expressions);
      case Goal.Define(var variable, var value) ->
          expressions.print(variable) + " = " + expressions.print(value);
      case Goal.Test(Expression condition) -> expressions.print(condition);
      case Goal.Subquery(var function, var result, var value, var body, _) ->
          "%s = %s%s : { %s }"
              .formatted(
                  expressions.print(result),
                  lowerCase(function),
                  value.map(each -> " " + expressions.print(each)).orElse(""),
                  body.stream().map(each -> print(each, expressions)).collect(joining(", ")));
      case Goal.Range(var variable, var bounds) ->
          expressions.print(variable) + " = " + expressions.call("range", bounds);
    };
  }

  private String print(Atom atom, ExpressionPrinter expressions) {
    return Lists.upTo(arities.applyAsInt(atom.relation())).stream()
        .map(column -> atom.columns().contains(column) ? expressions.print(atom.at(column)) : "_")
        .collect(joining(", ", quoted(atom.relation()) + "(", ")"));
  }

  /** Inlining can bring two variables of one name into a clause. */
  private static String nameOf(Register variable, Clause clause, Map<Register, String> taken) {
    String written = clause.variables().name(variable);
    boolean anonymous = written.matches("_\\d+");
    String stem = anonymous ? "_" : written;
    String name = anonymous ? "_1" : written;
    for (int number = 2; taken.containsValue(name); number++) {
      name = stem + number;
    }
    return name;
  }

  private static String quoted(String relation) {
    String label = RelationNames.label(relation).replaceFirst("^kept:[^.]*\\.", "");
    return label.contains(" ") ? "`" + label + "`" : label;
  }

  private static String lowerCase(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
