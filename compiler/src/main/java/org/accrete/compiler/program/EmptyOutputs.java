package org.accrete.compiler.program;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Explains a complete query's empty outputs, from the row counts that it left behind. It follows
 * empty relations back from an output, to an input without rows or to a rule that read only
 * relations with rows. Takes time in proportion to the program.
 */
public final class EmptyOutputs {
  private static final int MOST_EXPLAINED = 3;
  private static final int MOST_RULES_CITED = 6;
  private static final int QUOTED_CHARACTERS = 300;

  private final Map<String, Long> counted;
  private final Map<String, List<Rule>> rulesByHead;
  private final Map<String, Integer> stratumOf = new HashMap<>();
  private final Set<String> inputs;
  private final Set<String> empty = new HashSet<>();

  private EmptyOutputs(Program program, Set<String> given, Map<String, Long> counted) {
    this.counted = counted;
    rulesByHead =
        program.rules().stream().collect(Collectors.groupingBy(rule -> rule.head().relation()));
    inputs = program.inputs().stream().map(Relation::name).collect(Collectors.toSet());
    Set<String> seeded = new HashSet<>(given);
    program.facts().forEach(fact -> seeded.add(fact.relation()));
    for (int index = 0; index < program.strata().size(); index++) {
      Stratum stratum = program.strata().get(index);
      for (String relation : stratum.relations()) {
        stratumOf.put(relation, index);
      }
      boolean nothingStarts =
          stratum.relations().stream().noneMatch(seeded::contains)
              && stratum.rules().stream()
                  .allMatch(rule ->
                      joined(rule)
                          .anyMatch(read -> empty.contains(read) || isRecursive(rule, read)));
      stratum.relations().stream()
          .filter(relation ->
              nothingStarts
                  || (!seeded.contains(relation) && counted.getOrDefault(relation, 1L) == 0))
          .forEach(empty::add);
    }
  }

  /**
   * A sentence or two for each of the first few outputs that have no rows.
   *
   * @param given the relations for which rows were stored or supplied
   * @param counted the rows of each output, and of the other relations that the plan kept apart
   */
  public static List<String> explain(
      Program program, Set<String> given, Map<String, Long> counted) {
    List<String> outputs =
        program.outputs().stream()
            .map(Relation::name)
            .filter(name -> counted.getOrDefault(name, 1L) == 0)
            .limit(MOST_EXPLAINED)
            .toList();
    if (outputs.isEmpty()) {
      return List.of();
    }
    EmptyOutputs analysis = new EmptyOutputs(program, given, counted);
    return outputs.stream()
        .map(output -> "`" + output + "` is empty. " + analysis.cause(output))
        .toList();
  }

  private String cause(String output) {
    List<String> upstream = new ArrayList<>(reachable(List.of(output), empty::contains));
    upstream.sort(Comparator.comparingInt(relation -> stratumOf.getOrDefault(relation, 0)));
    for (String relation : upstream) {
      if (rulesOf(relation).isEmpty()) {
        return inputs.contains(relation)
            ? "The input " + relation + " has no rows."
            : "Nothing fills `" + relation + "`.";
      }
      List<Rule> fruitless =
          rulesOf(relation).stream()
              .filter(rule -> joined(rule).noneMatch(empty::contains))
              .toList();
      if (!fruitless.isEmpty()) {
        return blame(fruitless);
      }
    }
    return "Every rule of its recursion needs a row of that recursion, so none can start.";
  }

  /**
   * A relation that the plan folded into its reader has no count, so its rules are suspects too.
   */
  private String blame(List<Rule> rules) {
    Predicate<String> isUncounted =
        relation -> !counted.containsKey(relation) && !rulesOf(relation).isEmpty();
    List<String> read = rules.stream().flatMap(EmptyOutputs::joined).filter(isUncounted).toList();
    List<Rule> folded =
        reachable(read, isUncounted).stream()
            .flatMap(relation -> rulesOf(relation).stream())
            .sorted(
                Comparator.comparingInt(rule -> stratumOf.getOrDefault(rule.head().relation(), 0)))
            .toList();
    List<Rule> suspects =
        Stream.concat(folded.stream(), rules.stream())
            .filter(rule -> !keepsEveryRow(rule))
            .toList();
    return folded.isEmpty() || suspects.size() < 2
        ? "The first to produce nothing, from relations that all have rows:"
            + cite(suspects.isEmpty() ? rules : suspects)
        : "The first to produce nothing is among these rules, which were evaluated as one:"
            + cite(suspects);
  }

  /** A rule that only rearranges one relation's columns is empty only if that relation is. */
  private static boolean keepsEveryRow(Rule rule) {
    return rule.body().size() == 1
        && rule.body().getFirst() instanceof Literal.Atom atom
        && atom.arguments().equals(atom.variables());
  }

  /** These relations, and all that they join with, directly or not, that pass the test. */
  private Set<String> reachable(List<String> start, Predicate<String> test) {
    Set<String> found = new LinkedHashSet<>(start);
    Deque<String> frontier = new ArrayDeque<>(found);
    while (!frontier.isEmpty()) {
      rulesOf(frontier.remove()).stream()
          .flatMap(EmptyOutputs::joined)
          .filter(test)
          .filter(found::add)
          .forEach(frontier::add);
    }
    return found;
  }

  private boolean isRecursive(Rule rule, String read) {
    return Objects.equals(stratumOf.get(rule.head().relation()), stratumOf.get(read));
  }

  private List<Rule> rulesOf(String relation) {
    return rulesByHead.getOrDefault(relation, List.of());
  }

  /** The relations that must have rows for the rule to derive any. */
  private static Stream<String> joined(Rule rule) {
    return rule.body().stream().filter(Literal.Atom.class::isInstance).flatMap(Literal::relations);
  }

  private static String cite(List<Rule> rules) {
    return rules.stream()
        .map(rule ->
            "\n  "
                + rule.position()
                + ": "
                + rule.text().substring(0, Math.min(rule.text().length(), QUOTED_CHARACTERS)))
        .distinct()
        .limit(MOST_RULES_CITED)
        .collect(Collectors.joining());
  }
}
