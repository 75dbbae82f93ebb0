package org.accrete.benchmarks.optimiser;

import static java.util.Map.entry;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.program.Fact;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.SourcePosition;
import org.accrete.compiler.program.Term;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.core.plan.ScalarOperator;

/** A checked program taken apart, so that it can be changed and written out again. */
record Spelling(List<Relation> relations, List<Rule> rules, List<Fact> facts) {
  private static final Map<ScalarOperator, String> INFIX =
      Map.ofEntries(
          entry(ScalarOperator.ADD, "+"),
          entry(ScalarOperator.SUBTRACT, "-"),
          entry(ScalarOperator.MULTIPLY, "*"),
          entry(ScalarOperator.DIVIDE, "/"),
          entry(ScalarOperator.MODULO, "%"),
          entry(ScalarOperator.POWER, "^"),
          entry(ScalarOperator.EQUAL, "="),
          entry(ScalarOperator.NOT_EQUAL, "!="),
          entry(ScalarOperator.LESS, "<"),
          entry(ScalarOperator.LESS_OR_EQUAL, "<="),
          entry(ScalarOperator.GREATER, ">"),
          entry(ScalarOperator.GREATER_OR_EQUAL, ">="));

  static Spelling of(String text) {
    Program program = Compiler.compile("program.dl", text);
    return new Spelling(program.relations(), program.rules(), program.facts());
  }

  static Relation relation(String name, List<Type> types, Relation.Mark mark) {
    List<Relation.Column> columns =
        Lists.upTo(types.size()).stream()
            .map(at -> new Relation.Column("c" + at, types.get(at)))
            .toList();
    return new Relation(name, columns, mark, List.of(), List.of(), false, Optional.empty());
  }

  static Rule rule(Literal.Atom head, List<? extends Literal> body) {
    return new Rule(0, new SourcePosition("", 1, 1), "", head, List.copyOf(body));
  }

  Relation relation(String name) {
    return relations.stream().filter(each -> each.name().equals(name)).findFirst().orElseThrow();
  }

  List<Rule> rulesOf(String relation) {
    return rules.stream().filter(rule -> rule.head().relation().equals(relation)).toList();
  }

  /** This with some rules in place of others, if that is a valid program. */
  Optional<Spelling> replacing(List<Rule> old, List<Rule> replacements, List<Relation> added) {
    Spelling changed =
        new Spelling(
            Lists.concat(relations, added),
            Lists.concat(Lists.without(rules, old), replacements),
            facts);
    try {
      Compiler.compile("program.dl", changed.text());
      return Optional.of(changed);
    } catch (ProgramError _) {
      return Optional.empty();
    }
  }

  /** An assertion becomes a relation whose size is printed, which takes the same work. */
  String text() {
    StringBuilder text = new StringBuilder();
    for (Relation relation : relations) {
      String name = plain(relation.name());
      List<String> columns =
          new ArrayList<>(
              relation.columns().stream()
                  .map(column -> plain(column.name()) + ": " + lowerCase(column.type()))
                  .toList());
      if (relation.mark() != Relation.Mark.NONE) {
        columns.add(lowerCase(relation.mark()) + " " + columns.removeLast());
      }
      text.append(".decl %s(%s)\n".formatted(name, String.join(", ", columns)));
      text.append(relation.isInput() && !relation.isRecorded() ? ".input " + name + "\n" : "");
      text.append(
          relation.isRequired()
              ? (relation.isOutput() ? ".output " : ".printsize ") + name + "\n"
              : "");
    }
    facts.forEach(fact -> text.append(call(plain(fact.relation()), fact.values())).append(".\n"));
    for (Rule rule : rules) {
      String body = rule.body().isEmpty() ? "true" : text(rule.body());
      text.append(withWildcards(text(rule.head()) + " :- " + body)).append(".\n");
    }
    return text.toString();
  }

  /** A variable that the compiler invented and that occurs once was written as a wildcard. */
  private static String withWildcards(String rule) {
    return Pattern.compile("\\bunnamed_\\w+")
        .matcher(rule)
        .replaceAll(found ->
            rule.split("\\b" + found.group() + "\\b", -1).length == 2 ? "_" : found.group());
  }

  private String text(List<Literal> body) {
    return body.stream().map(this::text).collect(joining(", "));
  }

  private String text(Literal literal) {
    return switch (literal) {
      case Literal.Atom(String relation, var arguments) -> call(plain(relation), arguments);
      case Literal.Negation(String relation, var columns, var arguments) ->
          Lists.upTo(relation(relation).arity()).stream()
              .map(at -> columns.contains(at) ? text(arguments.get(columns.indexOf(at))) : "_")
              .collect(joining(", ", "!" + plain(relation) + "(", ")"));
      case Literal.Equality(Term left, Term right) -> text(left) + " = " + text(right);
      case Literal.Test(Term condition) -> text(condition).replaceAll("^\\((.*)\\)$", "$1");
      case Literal.Range range ->
          text(range.result())
              + " = "
              + call("range", range.terms().subList(1, range.terms().size()));
      case Literal.Aggregate aggregate ->
          "%s = %s %s : { %s }"
              .formatted(
                  text(aggregate.result()),
                  lowerCase(aggregate.function()),
                  aggregate.value().map(Spelling::text).orElse(""),
                  text(aggregate.body()));
    };
  }

  private static String text(Term term) {
    return switch (term) {
      case Term.Variable(String name, _) -> (name.contains("#") ? "unnamed_" : "") + plain(name);
      case Term.Text(String text) -> '"' + text + '"';
      case Term.Constant(long bits, Type type) ->
          Values.print(type, bits, new SymbolDictionary())
              .replaceAll("^-?\\d+$", type == Type.FLOAT ? "$0.0" : "$0");
      case Term.Apply(var operator, var operands, _) when INFIX.containsKey(operator) ->
          operands.stream()
              .map(Spelling::text)
              .collect(joining(" " + INFIX.get(operator) + " ", "(", ")"));
      case Term.Apply(var operator, var operands, _) ->
          call(operator == ScalarOperator.NEGATE ? "-" : lowerCase(operator), operands);
    };
  }

  private static String call(String name, List<? extends Term> arguments) {
    return arguments.stream().map(Spelling::text).collect(joining(", ", name + "(", ")"));
  }

  private static String plain(String name) {
    return name.replaceAll("\\W", "_");
  }

  private static String lowerCase(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
