package org.accrete.compiler.why;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Writes an explanation for a person: a paragraph for each derived fact, from the asked one down.
 * Folded, it keeps the paragraphs at both ends, and counts the others by rule.
 */
public final class ExplanationText {
  private static final int FIRST_PARAGRAPHS = 8;
  private static final int LAST_PARAGRAPHS = 4;
  private static final int MOST_LINES_OF_A_KIND = 6;

  private final Explanation explanation;
  private final boolean folded;
  private final StringBuilder text = new StringBuilder();

  private ExplanationText(Explanation explanation, boolean folded) {
    this.explanation = explanation;
    this.folded = folded;
  }

  public static String of(Explanation explanation, boolean folded) {
    ExplanationText writer = new ExplanationText(explanation, folded);
    if (explanation.steps().isEmpty()) {
      writer.writeObstacles();
    } else {
      writer.writeDerivation();
    }
    return writer.text.toString();
  }

  private void writeObstacles() {
    text.append(explanation.fact()).append(" does not hold.");
    explanation.instead().ifPresent(row -> text.append(" Its key has " + row + "."));
    text.append('\n');
    for (Explanation.Obstacle obstacle : explanation.obstacles()) {
      text.append('\n').append(obstacle.rule().orElse("As input")).append('\n');
      writeLines("finds", obstacle.holds());
      writeLines("but", List.of(obstacle.reason()));
    }
  }

  private void writeDerivation() {
    List<Explanation.Step> derived = derivedFromTheTop();
    if (derived.isEmpty()) {
      text.append(explanation.fact()).append(" is an input row.\n");
      return;
    }
    text.append(explanation.fact())
        .append(" holds, by " + several(derived.size(), "step"))
        .append(" from " + several(explanation.steps().size() - derived.size(), "input row"))
        .append(".\n");
    int last = derived.size() - LAST_PARAGRAPHS;
    if (!folded || last - FIRST_PARAGRAPHS < 2) {
      derived.forEach(this::writeStep);
      return;
    }
    derived.subList(0, FIRST_PARAGRAPHS).forEach(this::writeStep);
    writeFold(derived.subList(FIRST_PARAGRAPHS, last));
    derived.subList(last, derived.size()).forEach(this::writeStep);
  }

  /** By the longest way from the asked fact, so that each step comes before those that it uses. */
  private List<Explanation.Step> derivedFromTheTop() {
    List<Explanation.Step> steps = explanation.steps();
    int[] depths = new int[steps.size()];
    for (int at = steps.size() - 1; at >= 0; at--) {
      for (int premise : steps.get(at).because()) {
        depths[premise] = Math.max(depths[premise], depths[at] + 1);
      }
    }
    return IntStream.range(0, steps.size())
        .boxed()
        .sorted(Comparator.comparingInt(at -> depths[at]))
        .map(steps::get)
        .filter(step -> step.rule().isPresent())
        .toList();
  }

  private void writeStep(Explanation.Step step) {
    text.append('\n').append(step.fact()).append(remark(step)).append('\n');
    writeLines("by", step.rule().orElseThrow().lines().toList());
    writeLines(
        "from",
        step.because().stream()
            .map(explanation.steps()::get)
            .map(premise -> premise.fact() + remark(premise))
            .toList());
    writeLines("with", step.conditions());
    if (step.omitted() > 0) {
      writeLines("and", List.of("other matches that are not listed: " + step.omitted()));
    }
  }

  private void writeFold(List<Explanation.Step> steps) {
    text.append("\n... " + several(steps.size(), "more step") + ":\n");
    steps.stream()
        .collect(
            Collectors.groupingBy(
                step -> step.rule().orElseThrow(), LinkedHashMap::new, Collectors.counting()))
        .forEach((rules, count) ->
            text.append("  " + count + " by " + rules.replace("\n", "\n    and ") + "\n"));
  }

  private void writeLines(String label, List<String> lines) {
    boolean isCut = folded && lines.size() > MOST_LINES_OF_A_KIND + 1;
    int shown = isCut ? MOST_LINES_OF_A_KIND : lines.size();
    for (int at = 0; at < shown; at++) {
      text.append("  %-5s %s\n".formatted(at == 0 ? label : "", lines.get(at)));
    }
    if (isCut) {
      text.append("        ... and " + (lines.size() - shown) + " more\n");
    }
  }

  private static String remark(Explanation.Step step) {
    return step.superseded() ? "  (later improved)" : step.rule().isEmpty() ? "  (input)" : "";
  }

  private static String several(int count, String noun) {
    return count + " " + noun + (count == 1 ? "" : "s");
  }
}
