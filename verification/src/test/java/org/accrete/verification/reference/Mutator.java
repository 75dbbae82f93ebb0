package org.accrete.verification.reference;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.accrete.verification.programs.SeededRandom;

/** Makes small changes to a program's text, of which many will not compile. */
final class Mutator {
  static final Pattern VARIABLE = Pattern.compile("\\b[a-z]\\b");
  private static final Pattern ATOM = Pattern.compile("\\b(?!min|max)\\w{2,}\\([^()]*\\)");
  static final String ARROW = " :- ";

  private final SeededRandom random;

  Mutator(SeededRandom random) {
    this.random = random;
  }

  /** The program must have one declaration or rule to a line, and variables of one letter. */
  String mutate(String program) {
    List<String> lines = new ArrayList<>(program.lines().toList());
    int at = random.between(0, lines.size() - 1);
    String line = lines.get(at);
    if (line.startsWith(".decl")) {
      lines.set(at, declaration(line));
    } else if (random.chance(0.3)) {
      lines.add(rule(line, program));
    } else {
      lines.set(at, rule(line, program));
    }
    return String.join("\n", lines);
  }

  /**
   * Gives some rules one and the same test, which fails on a single value. A plan that skips the
   * binding with that value in any of them completes where the language says that it must not.
   */
  String addEvaluationError(String program) {
    String variable = any(VARIABLE, program.replaceAll("\\.decl.*", ""));
    int value = random.between(0, 40);
    String test =
        random.pick(
            List.of(
                "6 / (%s - %d) != 7".formatted(variable, value),
                "%s + %d != 7".formatted(variable, Long.MAX_VALUE - 20 - value),
                "seed(%s, q), 6 / (q - %d) != 7".formatted(variable, value)));
    double share = random.pick(List.of(0.5, 1.0));
    return program
        .lines()
        .map(line ->
            line.matches(".*:- .*\\b" + variable + "\\b.*\\.") && random.chance(share)
                ? line.substring(0, line.length() - 1) + ", " + test + "."
                : line)
        .collect(joining("\n"));
  }

  private String declaration(String line) {
    if (random.chance(0.5)) {
      return line.contains("min ") ? line.replace("min ", "max ") : line.replace("max ", "min ");
    }
    return line + " .output " + line.substring(".decl ".length(), line.indexOf('('));
  }

  private String rule(String rule, String program) {
    List<String> variables = VARIABLE.matcher(rule).results().map(MatchResult::group).toList();
    String heads = rule.substring(0, rule.indexOf(ARROW));
    String body = rule.substring(heads.length() + ARROW.length(), rule.length() - 1);
    String one = random.pick(variables);
    String other = random.pick(variables);
    switch (random.between(0, 8)) {
      case 0 -> heads = changeOne(VARIABLE, heads, _ -> one);
      case 1 -> heads += ", " + exchange(any(ATOM, heads), one, other);
      case 2 -> heads += ", " + changeOne(ATOM, any(ATOM, heads), this::shuffled);
      case 3 -> body = exchange(body, one, other);
      case 4 -> body = changeOne(ATOM, body, this::shuffled);
      case 5 ->
          body =
              changeOne(VARIABLE, body, old -> random.pick(List.of(one, "_", "1", old + " - 1")));
      case 6 ->
          body +=
              ", "
                  + one
                  + random.pick(List.of(" < ", " <= ", " != ", " = "))
                  + random.pick(List.of(other, other + " + 1", "3"));
      case 7 ->
          body +=
              ", " + random.pick(List.of("", "!")) + anAtomOf(program, List.of(one, other, "_"));
      default -> body += ", 6 / (" + one + " - " + random.between(0, 40) + ") != 7";
    }
    return heads + ARROW + body + ".";
  }

  String anAtomOf(String program, List<String> terms) {
    String atom = any(ATOM, program.replaceAll("\\.decl.*", ""));
    return withArguments(atom, old -> old.stream().map(_ -> random.pick(terms)).toList());
  }

  private String shuffled(String atom) {
    return withArguments(
        atom,
        old -> {
          List<String> arguments = new ArrayList<>(old);
          Collections.swap(
              arguments, random.between(0, old.size() - 1), random.between(0, old.size() - 1));
          return arguments;
        });
  }

  static String withArguments(String atom, UnaryOperator<List<String>> change) {
    int open = atom.indexOf('(') + 1;
    List<String> arguments =
        List.of(atom.substring(open, atom.length() - 1).split(", (?![^(]*\\))", -1));
    return atom.substring(0, open) + String.join(", ", change.apply(arguments)) + ")";
  }

  private static String exchange(String text, String one, String other) {
    return VARIABLE
        .matcher(text)
        .replaceAll(found ->
            found.group().equals(one) ? other : found.group().equals(other) ? one : found.group());
  }

  private String any(Pattern pattern, String text) {
    List<String> all = pattern.matcher(text).results().map(MatchResult::group).toList();
    return all.isEmpty() ? text : random.pick(all);
  }

  String changeOne(Pattern pattern, String text, UnaryOperator<String> change) {
    List<MatchResult> all = pattern.matcher(text).results().toList();
    if (all.isEmpty()) {
      return text;
    }
    MatchResult found = random.pick(all);
    return text.substring(0, found.start())
        + change.apply(found.group())
        + text.substring(found.end());
  }
}
