package org.accrete.verification.programs;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.core.columns.Type;

/** Writes a random question that sorts, limits, ranks or summarises one relation. */
record QuestionWriter(SeededRandom random, DeclaredRelation shape) {
  String question() {
    List<Integer> columns =
        random.shuffled(IntStream.range(0, shape.types().size()).boxed().toList());
    StringBuilder text = new StringBuilder("?- " + atom(column -> "v" + column));
    if (!columns.isEmpty()) {
      text.append(random.chance(0.5) ? ", " + aggregate(columns) : "");
      text.append(
          columns.stream()
              .limit(random.between(1, 2))
              .map(column -> "v" + column + random.oneOf("", " asc", " desc", " desc"))
              .collect(Collectors.joining(", ", " order by ", "")));
    }
    text.append(random.chance(0.6) ? " limit " + random.oneOf(0, 1, 1, 2, 3, 10, 500) : "");
    text.append(!columns.isEmpty() && random.chance(0.4) ? " per v" + random.pick(columns) : "");
    return text + ".";
  }

  private String aggregate(List<Integer> columns) {
    int value = columns.getLast();
    List<Integer> group = columns.subList(0, random.below(columns.size()));
    String others =
        atom(column -> group.contains(column) ? "v" + column : column == value ? "other" : "_");
    if (shape.readType(value) == Type.SYMBOL || random.chance(0.5)) {
      String test =
          random
              .oneOf("other %s v%d", "v%2$d %1$s other")
              .formatted(random.oneOf("<", "<=", ">", ">="), value);
      return "rank = count : { %s, %s }".formatted(others, test);
    }
    return "summary = %s other : { %s }"
        .formatted(random.oneOf("median", "quantile(0.84)", "quantile(0.01)", "stddev"), others);
  }

  private String atom(IntFunction<String> argument) {
    return IntStream.range(0, shape.types().size())
        .mapToObj(argument)
        .collect(Collectors.joining(", ", shape.name() + "(", ")"));
  }
}
