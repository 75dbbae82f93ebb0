package org.accrete.verification.programs;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.accrete.verification.reference.Value;

/**
 * Writes a random recursion that aggregates and negates its own relations, over random links. Those
 * mostly lead downwards, and peers lie on one level, so that they form only plain cycles.
 */
final class OrderedProgramWriter {
  private static final List<String> FUNCTIONS =
      List.of(
          "count", "sum", "sum", "sum", "min", "max", "mean", "median", "quantile(0.3)", "stddev");

  private final SeededRandom random;
  private final String keyType;
  private final boolean hasPeers;
  private final boolean isReckless;
  private final List<Shape> shapes = new ArrayList<>();
  private final Map<String, List<List<Value>>> inputs = new LinkedHashMap<>();
  private final StringBuilder text = new StringBuilder();
  private int names;

  /** A relation has a key, perhaps a kind, and perhaps a value, which may be marked. */
  private record Shape(String name, boolean hasKind, String valueType, String mark) {
    boolean hasValue() {
      return !valueType.isEmpty();
    }

    String atom(String key, String kind, String value) {
      return name
          + "("
          + key
          + (hasKind ? ", " + kind : "")
          + (hasValue() ? ", " + value : "")
          + ")";
    }

    /** The number that stands for a value that was read. */
    String numberOf(String value) {
      return mark.equals("count ") || valueType.equals("number")
          ? value
          : "to_number(" + value + ")";
    }

    String valueOf(String number) {
      return switch (valueType) {
        case "float" -> "to_float(" + number + ") / 3";
        case "symbol" -> "to_string(" + number + ")";
        default -> number;
      };
    }
  }

  /** A body, and the numbers that it has bound. */
  private record Body(List<String> literals, List<String> numbers) {
    Body() {
      this(new ArrayList<>(), new ArrayList<>());
    }
  }

  OrderedProgramWriter(SeededRandom random) {
    this.random = random;
    keyType = random.oneOf("number", "number", "number", "symbol");
    hasPeers = random.chance(0.3);
    isReckless = random.chance(0.15);
    addInputs(random.between(3, 24));
    for (int count = random.oneOf(1, 1, 2, 2, 3); count > 0; count--) {
      String type = random.oneOf("number", "number", "number", "number", "float", "symbol", "");
      String mark =
          type.isEmpty() ? "" : random.oneOf("", "", "", "", "", "", "min ", "max ", "count ");
      shapes.add(new Shape("r" + shapes.size(), random.chance(0.15), type, mark));
    }
    boolean isAsked = random.chance(0.2);
    for (Shape shape : shapes) {
      line(
          ".decl "
              + shape.atom(
                  "id: " + keyType, "kind: number", shape.mark() + "value: " + shape.valueType())
              + (isAsked ? "" : " .output " + shape.name()));
      if (random.chance(0.1)) {
        line(
            shape.atom(
                    constant(random.below(4)),
                    "1",
                    shape.valueType().equals("symbol") ? "\"2\"" : "2")
                + ".");
      }
      line(rule(shape, true));
      for (int count = random.oneOf(0, 0, 0, 1, 1, 2); count > 0; count--) {
        line(rule(shape, false));
      }
    }
    if (isAsked) {
      String start =
          random.oneOf(
              "h = " + constant(0), "node(h, w, _), w < 2", "link(" + constant(1) + ", h, _)");
      line("?- " + start + ", " + random.pick(shapes).atom("h", random.oneOf("k", "1"), "v") + ".");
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

  private String constant(int id) {
    return keyType.equals("symbol") ? "\"n" + id + "\"" : Integer.toString(id);
  }

  private Value id(int id) {
    return keyType.equals("symbol") ? Value.of("n" + id) : Value.of(id);
  }

  private Value small() {
    return Value.of(random.below(5));
  }

  private void addInputs(int nodes) {
    int width = random.oneOf(2, 3, 4, 12);
    Set<List<Value>> node = new LinkedHashSet<>();
    Set<List<Value>> link = new LinkedHashSet<>();
    Set<List<Value>> peer = new LinkedHashSet<>();
    boolean isTidy = random.chance(0.6);
    for (int id = 0; id < nodes; id++) {
      for (int rows = isTidy ? 1 : random.oneOf(0, 1, 1, 1, 1, 2); rows > 0; rows--) {
        node.add(List.of(id(id), small(), Value.of(random.below(2))));
      }
      int level = Math.ceilDiv(id, width);
      for (int parents = id == 0 ? 0 : isTidy ? 1 : random.between(0, 2); parents > 0; parents--) {
        link.add(
            List.of(id(Math.max(0, (level - 1) * width - random.below(width))), id(id), small()));
      }
      if (id > 0 && random.chance(0.5)) {
        peer.add(List.of(id(id), id(level * width - random.below(width))));
      }
    }
    if (random.chance(0.12)) {
      link.add(List.of(id(random.below(nodes)), id(random.below(nodes)), small()));
    }
    inputs.put("node", List.copyOf(node));
    inputs.put("link", List.copyOf(link));
    inputs.put("peer", List.copyOf(peer));
    inputs.put(
        "bin", Stream.generate(() -> List.of(small(), small())).limit(7).distinct().toList());
    line(".decl node(id: K, weight: number, kind: number) .input node".replace("K", keyType));
    line(".decl link(upper: K, lower: K, weight: number) .input link".replace("K", keyType));
    line(".decl peer(one: K, other: K) .input peer".replace("K", keyType));
    line(".decl bin(value: number, label: number) .input bin");
  }

  private String fresh(String stem) {
    return stem + names++;
  }

  private String rule(Shape head, boolean isStrict) {
    int index = shapes.indexOf(head);
    if (!isStrict && hasPeers && random.chance(0.6)) {
      // The value is passed on as it is, so that it may still be improving.
      String value = head.mark().equals("count ") ? head.valueOf("w") : "v";
      return "%s :- node(h, w, _), peer(h, p), %s."
          .formatted(
              head.atom("h", "k", value), head.atom("p", "k", value.equals("v") ? "v" : "_"));
    }
    Body body = new Body();
    if (!isStrict && index > 0 && random.chance(0.3)) {
      read(shapes.get(random.below(index)), "h", body, true);
    } else {
      body.literals()
          .add(
              random.oneOf(
                  "node(h, w, kind)",
                  "node(h, w, kind)",
                  "node(h, w, kind)",
                  "link(h, _, w)",
                  "node(h, w, kind), !link(h, _, _)",
                  "node(h, _, kind), w = count : { link(h, _, _) }"));
      body.numbers().add("w");
    }
    if (isStrict) {
      addStrict(shapes.get((index + 1) % shapes.size()), "h", body, 0);
    }
    for (int count = random.oneOf(0, 0, 1, 1, 2, 3); count > 0; count--) {
      if (index > 0 && random.chance(0.15)) {
        body.literals().add("!" + shapes.get(random.below(index)).atom("h", "_", "_"));
      } else {
        addAny("h", body, 0, true);
      }
    }
    String kind =
        body.literals().getFirst().contains("kind") && random.chance(0.7)
            ? "kind"
            : "(" + number(body) + ") % 2";
    return head.atom("h", kind, head.valueOf("(" + number(body) + ") % 7"))
        + " :- "
        + String.join(", ", random.shuffled(body.literals()))
        + ".";
  }

  private void addAny(String key, Body body, int depth, boolean isTop) {
    switch (random.below(10)) {
      case 0, 1 -> {
        if (depth < 2) {
          addStrict(random.pick(shapes), key, body, depth);
        }
      }
      case 2, 3 -> read(random.pick(shapes), child(key, body), body, isTop);
      case 4 -> body.literals().add("bin(" + operand(body) + ", " + bind(body) + ")");
      case 5 -> body.literals().add("!bin(" + operand(body) + ", " + random.oneOf("_", "2") + ")");
      case 6 -> {
        String end = operand(body);
        body.literals().add(bind(body) + " = range(0, " + end + " % 3 + 1)");
      }
      case 7 -> {
        String limit = operand(body);
        body.literals()
            .add(
                bind(body)
                    + " = count : { bin("
                    + fresh("_b")
                    + ", "
                    + "l"
                    + names
                    + "), "
                    + fresh("l")
                    + " > "
                    + limit
                    + " }");
      }
      default ->
          body.literals()
              .add(number(body) + random.oneOf(" != ", " != ", " <= ", " >= ") + operand(body));
    }
  }

  private String bind(Body body) {
    body.numbers().add(fresh("n"));
    return body.numbers().getLast();
  }

  private String child(String key, Body body) {
    String child = fresh("c");
    body.literals().add("link(" + key + ", " + child + ", " + bind(body) + ")");
    return child;
  }

  /** Outside an aggregate, a marked value may only be used in ways that are monotone. */
  private void read(Shape shape, String key, Body body, boolean isTop) {
    String value = fresh("_v");
    body.literals().add(shape.atom(key, random.chance(0.5) ? "1" : fresh("_k"), value));
    if (shape.hasValue() && (!isTop || shape.mark().isEmpty())) {
      body.numbers().add(shape.numberOf(value));
    }
  }

  private void addStrict(Shape shape, String key, Body body, int depth) {
    if (random.chance(0.2)) {
      String value = shape.valueType().equals("number") && random.chance(0.5) ? operand(body) : "_";
      body.literals().add("!" + shape.atom(child(key, body), random.oneOf("_", "0"), value));
      return;
    }
    Body inner = new Body();
    String child = child(key, inner);
    read(shape, child, inner, false);
    String last = inner.numbers().getLast();
    if (random.chance(0.25)) {
      inner.literals().add(operand(inner) + " != " + operand(body));
    }
    if (random.chance(0.3)) {
      addAny(child, inner, depth + 1, false);
    }
    String function = random.pick(FUNCTIONS);
    String value = random.chance(0.6) ? last : number(inner);
    boolean givesFloat = FUNCTIONS.indexOf(function) > FUNCTIONS.indexOf("max");
    boolean isExtreme = function.startsWith("m") && !givesFloat;
    String aggregate =
        "%s %s : { %s }"
            .formatted(
                function,
                function.equals("count")
                    ? ""
                    : "("
                        + (function.equals("sum") && random.chance(0.3)
                            ? "to_float(" + value + ") / 7"
                            : value)
                        + ")",
                String.join(", ", inner.literals()));
    if (givesFloat || aggregate.startsWith("sum (to_float")) {
      aggregate = "to_number(10 * " + aggregate + ")";
    }
    if (isExtreme
        && shapes.stream().allMatch(each -> each.mark().isEmpty())
        && random.chance(0.3)) {
      body.literals().add(bind(body) + " = " + aggregate);
      body.numbers().add(inner.numbers().getFirst());
      body.literals().add(inner.numbers().getFirst() + " >= 0");
    } else {
      String test = operand(body) + " > 1";
      body.literals()
          .add(
              bind(body)
                  + " = "
                  + (isExtreme || givesFloat || random.chance(0.1)
                      ? "if(" + test + ", " + aggregate + ", 1)"
                      : aggregate));
    }
  }

  private String operand(Body body) {
    List<String> numbers = body.numbers();
    return numbers.isEmpty() || random.chance(0.1)
        ? Integer.toString(random.below(4))
        : random.chance(0.5) ? numbers.getLast() : random.pick(numbers);
  }

  private String number(Body body) {
    return operand(body)
        + (isReckless && random.chance(0.2)
            ? random.oneOf(" / ", " * 2000000000000000000 + ")
            : " + ")
        + operand(body);
  }
}
