package org.accrete.verification.programs;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.accrete.verification.reference.Value;

/**
 * Writes a random recursion by steps over a small graph with cycles. Within a step, each relation
 * reads those before it in any way, and itself only monotonically.
 */
final class SteppedProgramWriter {
  private final SeededRandom random;
  private final boolean isPortable;
  private final boolean isReckless;
  private final int first;
  private final int last;
  private final List<Shape> shapes = new ArrayList<>();
  private final Map<String, List<List<Value>>> inputs = new LinkedHashMap<>();
  private final StringBuilder text = new StringBuilder();
  private int names;

  /** A relation has a counter, before or after a vertex, and a value that may be marked. */
  private record Shape(String name, boolean countsFirst, String mark) {
    String atom(String step, String vertex, String value) {
      return "%s(%s, %s, %s)"
          .formatted(name, countsFirst ? step : vertex, countsFirst ? vertex : step, value);
    }
  }

  /** A body, and the numbers that it has bound. */
  private record Body(List<String> literals, List<String> numbers) {
    Body(String... literals) {
      this(new ArrayList<>(List.of(literals)), new ArrayList<>());
    }
  }

  SteppedProgramWriter(SeededRandom random, Dialect dialect) {
    this.random = random;
    isPortable = dialect == Dialect.PORTABLE;
    isReckless = !isPortable && random.chance(0.25);
    first = random.oneOf(0, 0, 1, -3);
    last = first + (!isPortable && random.chance(0.05) ? 18 : random.between(2, 5));
    addInputs(random.between(2, isPortable ? 4 : 7));
    for (int count = random.oneOf(1, 1, 2, 2, 3); count > 0; count--) {
      String mark = isPortable ? "" : random.oneOf("", "", "", "min ", "max ", "count ");
      shapes.add(new Shape("r" + shapes.size(), random.chance(0.7), mark));
    }
    boolean isAsked = !isPortable && random.chance(0.5);
    for (Shape shape : shapes) {
      line(
          ".decl "
              + shape.atom("step: number", "id: number", shape.mark() + "value: number")
              + (isAsked ? "" : " .output " + shape.name()));
      addRules(shape);
    }
    line(".decl calm(step: number)" + (isAsked ? "" : " .output calm"));
    line(
        "calm(i) :- %s, %s < %d."
            .formatted(
                shapes.getFirst().atom("i", "_", "_"),
                "count : { " + shapes.getLast().atom("i", "_", "_") + " }",
                random.between(0, 3)));
    for (int count = isAsked ? random.between(1, 2) : 0; count > 0; count--) {
      line(".decl out%d(x: number, y: number) .output out%1$d".formatted(count));
      line("out%d(v, x) :- %s.".formatted(count, question()));
    }
  }

  String text() {
    return text.toString();
  }

  Map<String, List<List<Value>>> inputs() {
    return inputs;
  }

  private void line(String statement) {
    text.append(statement).append('\n');
  }

  private void addInputs(int nodes) {
    Supplier<Value> id = () -> Value.of(random.below(nodes));
    Supplier<Value> step = () -> Value.of(first + random.oneOf(0, 1, 2, 3, 9, 25));
    addInput("node(id: number, weight: number)", nodes + 1, id, () -> Value.of(random.below(4)));
    addInput("link(from: number, to: number)", 2 * nodes, id, id);
    addInput("event(step: number, id: number)", 3, step, id);
  }

  private void addInput(String declared, int rows, Supplier<Value> one, Supplier<Value> other) {
    String name = declared.substring(0, declared.indexOf('('));
    line(".decl " + declared + " .input " + name + (isPortable ? " .output " + name : ""));
    inputs.put(
        name,
        Stream.generate(() -> List.of(one.get(), other.get())).limit(rows).distinct().toList());
  }

  private void addRules(Shape head) {
    int index = shapes.indexOf(head);
    if (index == 0 || random.chance(0.2)) {
      line(head.atom(Integer.toString(first), "v", "w") + " :- node(v, w).");
    }
    if (random.chance(0.25)) {
      line(
          random.chance(0.5)
              ? head.atom("i", "v", "1") + " :- event(i, v)."
              : head.atom(Integer.toString(first + random.below(8)), "0", "2") + ".");
    }
    line(
        index == 0
            ? rule(head, shapes.getLast(), 1, true)
            : rule(head, shapes.get(index - 1), random.below(2), false));
    if (random.chance(0.4)) {
      line(rule(head, random.pick(shapes), random.oneOf(1, 1, 2), false));
    }
    if (random.chance(0.3)) {
      String passed = head.mark().equals("count ") ? "v" : "x";
      line(head.atom("i", "v", passed) + " :- " + head.atom("i", "u", "x") + ", link(u, v).");
    }
    if (random.chance(0.15)) {
      String steps =
          random.oneOf(
              "event(i, v)",
              "node(v, _), i = range(%d, %d)".formatted(first, last),
              "node(v, _), i = " + (first + 2));
      line(
          head.atom("i", "v", "3")
              + " :- "
              + steps
              + ", !"
              + random.pick(shapes).atom("i - 1", "v", "_")
              + ".");
    }
  }

  /** Its head is so many steps after the row of {@code source} that leads to it. */
  private String rule(Shape head, Shape source, int lag, boolean isMain) {
    Body body = new Body(source.atom("i", "u", "x"));
    body.numbers().add("x");
    String vertex = random.chance(0.4) ? "v" : "u";
    if (vertex.equals("v")) {
      body.literals().add("link(u, v)");
    }
    if (lag > 0) {
      body.literals().add(random.oneOf("i < " + last, "i < " + last, last + " >= i + 1"));
      body.numbers().add("i");
    }
    if (isMain) {
      body.literals().add("!calm(i)");
    }
    for (int count = random.oneOf(0, 1, 1, 1, 2); count > 0; count--) {
      addRead(head, lag, vertex, body, 0);
    }
    if (random.chance(0.2)) {
      body.literals().add(random.oneOf("i % 3 != 2", number(body) + " != " + operand(body)));
    }
    String step = lag == 0 ? "i" : "i + " + lag;
    if (random.chance(0.2)) {
      body.literals().add("next = " + step);
      step = "next";
    }
    return head.atom(step, vertex, "(" + number(body) + ") % " + (isPortable ? 3 : 5))
        + " :- "
        + String.join(", ", random.shuffled(body.literals()))
        + ".";
  }

  private void addRead(Shape head, int lag, String vertex, Body body, int depth) {
    Shape read = random.pick(shapes);
    boolean isFinished = lag > 0 || shapes.indexOf(read) < shapes.indexOf(head);
    String step = isFinished && random.chance(0.8) ? "i" : "i - 1";
    if (lag == 1 && shapes.indexOf(read) < shapes.indexOf(head) && random.chance(0.3)) {
      step = "i + 1";
    }
    switch (random.below(depth == 0 ? 8 : 3)) {
      case 0 -> body.literals().add("!" + read.atom(step, vertex, operand(body)));
      case 1 -> body.literals().add(read.atom(step, vertex, bind(body)));
      default -> addAggregate(head, lag, read, step, vertex, body, depth);
    }
  }

  private void addAggregate(
      Shape head, int lag, Shape read, String step, String vertex, Body body, int depth) {
    String other = fresh("o");
    Body inner = new Body();
    if (random.chance(0.8)) {
      inner.literals().add("link(" + other + ", " + vertex + ")");
    }
    String counter = step;
    if (random.chance(0.3)) {
      counter = fresh("j");
      inner.literals().add(counter + random.oneOf(" = ", " <= ", " < ") + step);
      inner.numbers().add(counter);
    }
    String value = bind(inner);
    inner.literals().add(read.atom(counter, other, value));
    if (depth == 0 && !isPortable && random.chance(0.15)) {
      addRead(head, lag, other, inner, 1);
    }
    if (random.chance(0.2)) {
      inner.literals().add(value + " != " + operand(body));
    }
    String function =
        isPortable
            ? random.oneOf("count", "sum", "min", "max")
            : random.oneOf("count", "sum", "sum", "min", "max", "mean", "median", "stddev");
    String aggregate =
        "%s %s : { %s }"
            .formatted(
                function,
                function.equals("count") ? "" : "(" + (isPortable ? value : number(inner)) + ")",
                String.join(", ", inner.literals()));
    if (List.of("mean", "median", "stddev").contains(function)) {
      aggregate = "to_number(10 * " + aggregate + ")";
    }
    if (!isPortable && random.chance(0.15)) {
      aggregate = "if(" + operand(body) + " > 1, " + aggregate + ", 1)";
    } else if (function.equals("min") && depth == 0 && !isPortable && random.chance(0.4)) {
      body.literals().add(other + " != 1");
    }
    body.literals().add(bind(body) + " = " + aggregate);
  }

  /** Most read only some steps, so that the others are freed. */
  private String question() {
    Shape one = random.pick(shapes);
    Shape other = random.pick(shapes);
    String rows = one.atom("i", "v", "x");
    return random.oneOf(
        one.atom(Integer.toString(random.between(first, last)), "v", "x"),
        rows + ", i >= " + (last - 1),
        rows + ", calm(i)",
        rows + ", !calm(i), !" + other.atom("i + 1", "_", "_"),
        rows + ", " + other.atom("i - 1", "0", "y") + ", y < 2",
        rows + ", !" + other.atom("i - 2", "v", "_") + ", i < " + (first + 3),
        "event(i, v), x = i, !" + one.atom("i", "_", "_") + ", !" + other.atom("i + 1", "_", "_"),
        "v = " + (first + 1) + ", x = count : { " + one.atom("v", "_", "_") + " }",
        "i = max j : { " + other.atom("j", "_", "_") + " }, " + rows);
  }

  private String fresh(String stem) {
    return stem + names++;
  }

  private String bind(Body body) {
    body.numbers().add(fresh("n"));
    return body.numbers().getLast();
  }

  private String operand(Body body) {
    List<String> numbers = body.numbers();
    return random.chance(0.1)
        ? Integer.toString(random.below(4))
        : random.chance(0.5) ? numbers.getLast() : random.pick(numbers);
  }

  private String number(Body body) {
    String operator =
        isReckless && random.chance(0.2) ? random.oneOf(" / ", " * 2000000000000000000 + ") : " + ";
    return operand(body) + operator + operand(body);
  }
}
