package org.accrete.verification.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.verification.programs.SeededRandom;

/**
 * Changes a program in the ways that break a pass's conditions while keeping its shape: it binds a
 * value, negates an atom, changes how a column merges, or wraps a term in {@code if}. It reads what
 * {@link Mutator} does, and many of its results will not compile either.
 */
final class ConditionBreaker {
  private static final Pattern ARGUMENT = Pattern.compile("\\b[a-z_]\\b");
  private static final Pattern SIGNED_ATOM =
      Pattern.compile("!?\\b(?!min|max|abs|if|to_|range)\\w{2,}\\([^()]*\\)");
  private static final Pattern LAST_COLUMN = Pattern.compile("(min |max |count )?\\w+: \\w+\\)");
  private static final Pattern FUNCTION = Pattern.compile("\\b(count|(min|max|sum|mean) [a-z]) : ");

  private static final Pattern LAST_OPEN_ATOM = Pattern.compile("(:- .*), !?(\\w+\\([^()]*)_\\)");

  /** For some type, each has a value that the bounds of the data show to fail in every row. */
  private static final List<String> NEVER_IN_RANGE =
      List.of(
          "if(V < 99, V, (V + 2) * 9223372036854775807)",
          "if(V > 99, to_number(1e30), V)",
          "if(V > 99, V - 100, V)",
          "if(V > 99, sqrt(V - 100), V)");

  /** Whatever the data, none of these chooses a value that fails. */
  private static final List<String> CONDITIONALS =
      Lists.concat(
          NEVER_IN_RANGE,
          List.of(
              "if(V < W, V, W)",
              "if(V = W, N, V)",
              "if(V != N, 60 / (V - N), V)",
              "if(V < W, min _o : { edge(V, _o) }, V)",
              "if(V = N, V, sum 60 / (V - N) : { seed(W, _o) })",
              "if(V > N, range(V - 2, V), V)"));

  private final SeededRandom random;
  private final Mutator mutator;

  ConditionBreaker(SeededRandom random) {
    this.random = random;
    this.mutator = new Mutator(random);
  }

  /** Makes from one to three changes. */
  String mutate(String program) {
    List<String> lines = new ArrayList<>(program.lines().toList());
    for (int changes = random.oneOf(1, 1, 2, 3); changes > 0; changes--) {
      int at = random.below(lines.size());
      String line = lines.get(at);
      lines.set(at, line.startsWith(".decl") ? withAnotherMark(line) : rule(line, program));
    }
    if (random.chance(0.15)) {
      lines.replaceAll(this::namingAValue);
    } else if (random.chance(0.1)) {
      testAConditional(lines);
    }
    return String.join("\n", lines);
  }

  /** An atom that asks whether a group exists comes to deny one of its values. */
  private String namingAValue(String line) {
    return LAST_OPEN_ATOM.matcher(line).replaceFirst("$1, !$2" + random.between(1, 3) + ")");
  }

  /** Gives one column a conditional in all of its rules, and adds a question that tests it. */
  private void testAConditional(List<String> lines) {
    String declaration = random.pick(lines.stream().filter(each -> each.startsWith(".")).toList());
    String name = declaration.substring(".decl ".length(), declaration.indexOf('('));
    int arity = declaration.split(",", -1).length;
    int column = random.below(arity);
    String conditional = random.pick(NEVER_IN_RANGE);
    UnaryOperator<List<String>> wrap =
        terms ->
            IntStream.range(0, arity)
                .mapToObj(at ->
                    (at == column ? conditional : "V")
                        .replace("V", "(%s)".formatted(terms.get(at))))
                .toList();
    Pattern head = Pattern.compile("\\b" + name + "\\([^()]*\\)(?=.* :- )");
    lines.replaceAll(
        line -> head.matcher(line).replaceAll(atom -> Mutator.withArguments(atom.group(), wrap)));
    lines.add(
        IntStream.range(0, arity)
            .mapToObj(at -> at == column ? "v" : "_")
            .collect(
                Collectors.joining(
                    ", ", "?- " + name + "(", "), v > " + random.oneOf(2, 25) + ".")));
  }

  private String withAnotherMark(String declaration) {
    String mark = random.pick(List.of("", "min ", "max ", "count "));
    return mutator.changeOne(
        LAST_COLUMN, declaration, column -> mark + column.replaceFirst("^\\w+ ", ""));
  }

  private String rule(String rule, String program) {
    List<String> variables =
        Mutator.VARIABLE.matcher(rule).results().map(MatchResult::group).toList();
    if (variables.isEmpty()) {
      return rule;
    }
    String heads = rule.substring(0, rule.indexOf(Mutator.ARROW));
    String body = rule.substring(heads.length(), rule.length() - 1);
    String variable = random.pick(variables);
    String number = Integer.toString(random.oneOf(0, 1, 1, 2, 3, 25));
    List<String> terms = List.of(variable, random.pick(variables), number, "_");
    switch (random.below(9)) {
      case 0 -> body = mutator.changeOne(ARGUMENT, body, _ -> random.pick(terms));
      case 1 -> heads = mutator.changeOne(ARGUMENT, heads, _ -> random.pick(terms));
      case 2 ->
          body += ", " + variable + random.pick(List.of(" = ", " != ", " > ", " <= ")) + number;
      case 3 -> body += ", start(" + variable + ")";
      case 4 -> body = mutator.changeOne(SIGNED_ATOM, body, atom -> negated(atom, terms));
      case 5 -> body += ", !" + mutator.anAtomOf(program, terms);
      case 6 ->
          body =
              mutator.changeOne(
                  FUNCTION,
                  body,
                  _ ->
                      random
                              .pick(List.of("count", "min V", "max V", "sum V", "stddev V"))
                              .replace("V", variable)
                          + " : ");
      case 7 -> heads = withConditional(heads, variable, number);
      default -> body = withConditional(body, variable, number);
    }
    return heads + body + ".";
  }

  private String negated(String atom, List<String> terms) {
    return atom.startsWith("!")
        ? atom.substring(1)
        : "!"
            + mutator.changeOne(
                ARGUMENT, atom, old -> random.chance(0.3) ? old : random.pick(terms));
  }

  private String withConditional(String text, String other, String number) {
    return mutator.changeOne(
        Mutator.VARIABLE,
        text,
        variable ->
            random
                .pick(CONDITIONALS)
                .replace("V", variable)
                .replace("W", other)
                .replace("N", number));
  }
}
