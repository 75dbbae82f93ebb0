package org.accrete.verification.programs;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.accrete.compiler.Compiler;
import org.accrete.verification.reference.Outcome;
import org.accrete.verification.reference.Value;

/**
 * A forest with self-loops, repeated edges and extreme values, and several programs that read it.
 * Every link of a forest matters, so nothing makes up for a lost one. The answers come from direct
 * algorithms, which share nothing with the compiler, and allow thousands of vertices.
 */
public final class AwkwardGraph {
  private static final List<Long> EXTREMES =
      List.of(Long.MIN_VALUE, Long.MIN_VALUE + 1, -1L, 1L << 31, 1L << 32, Long.MAX_VALUE);

  private static final String INPUTS =
      """
      .decl edge(from: number, to: number, weight: number) .input edge
      .decl vertex(from: number) .input vertex
      """;

  private static final String LEAST =
      """
      .decl least(vertex: number, min label: number) .output least
      least(x, x), least(y, y) :- link(x, y).
      least(y, l) :- least(x, l), (link(x, y) ; link(y, x)).
      """;

  private record Edge(long from, long to, long weight) {}

  private final SeededRandom random;
  private final List<Long> vertices;
  private final List<Edge> edges = new ArrayList<>();

  public AwkwardGraph(SeededRandom random, int size) {
    this.random = random;
    Set<Long> ids = new LinkedHashSet<>(List.of(0L));
    ids.addAll(EXTREMES);
    while (ids.size() < size) {
      ids.add(random.chance(0.9) ? ids.size() : random.bits());
    }
    List<Long> rootFirst = new ArrayList<>(List.of(0L));
    rootFirst.addAll(random.shuffled(ids.stream().skip(1).toList()));
    vertices = List.copyOf(rootFirst);
    int reach = random.oneOf(30, size, size);
    double loops = random.oneOf(0.0, 0.3, 1.0, 1.0);
    for (int at = 0; at < size; at++) {
      if (at > 0 && !random.chance(0.001)) {
        add(vertices.get(at - random.between(1, Math.min(at, reach))), vertices.get(at));
      }
      if (random.chance(loops)) {
        add(vertices.get(at), vertices.get(at));
      }
    }
  }

  private void add(long from, long to) {
    do {
      edges.add(new Edge(from, to, random.oneOf(0L, 1L, 1L, 1L << 31, 1L << 48)));
    } while (random.chance(0.1));
  }

  /** A few edges that it has already, so that appending them changes no answer. */
  public List<List<Value>> someEdgesAgain() {
    return rows(random.shuffled(edges).subList(0, random.between(1, 20)));
  }

  /** Any of the programs. They have the same inputs. */
  public Example anyProgram() {
    return switch (random.below(6)) {
      case 0 -> distances();
      case 1 -> componentsOfSymbols();
      case 2 -> components();
      default -> componentsOfAView();
    };
  }

  public Example components() {
    return example(
        ".decl link(a: number, b: number) link(x, y) :- edge(x, y, _).\n" + LEAST,
        Map.of("least", labels(Comparator.naturalOrder(), Value::of)));
  }

  /**
   * Another recursion reads the links too, so they are cached as a view. The order of its atoms
   * decides how it is laid out, and a third recursion keeps queries from waiting for each other.
   */
  public Example componentsOfAView() {
    String rules =
        """
        .decl link(a: number, b: number)
        link(x, y) :- edge(x, y, _), %s.
        .decl step(n: number) .output step
        step(0).
        step(n + 1) :- step(n), n < 3.
        .decl near(v: number) .output near
        near(x) :- vertex(x), x >= 0, x < 1.
        near(y) :- near(x), link(x, y).
        """
            .formatted(random.oneOf("vertex(x), vertex(y)", "vertex(y), vertex(x)"));
    Set<List<Value>> steps =
        LongStream.rangeClosed(0, 3)
            .mapToObj(n -> List.of(Value.of(n)))
            .collect(Collectors.toSet());
    Set<List<Value>> near =
        shortest().keySet().stream().map(id -> List.of(Value.of(id))).collect(Collectors.toSet());
    return example(
        rules + LEAST,
        Map.of("least", labels(Comparator.naturalOrder(), Value::of), "step", steps, "near", near));
  }

  private Example componentsOfSymbols() {
    return example(
        """
        .decl tie(a: symbol, b: symbol)
        tie(a, b), tie(b, a) :- edge(x, y, _), a = to_string(x), b = to_string(y).
        .decl last(vertex: symbol, max label: symbol) .output last
        last(x, x) :- tie(x, _).
        last(y, l) :- last(x, l), tie(x, y).
        """,
        Map.of(
            "last",
            labels(
                Comparator.comparing((Long id) -> id.toString()).reversed(),
                id -> Value.of(id.toString()))));
  }

  private Example distances() {
    return example(
        """
        .decl distance(vertex: number, min length: number) .output distance
        distance(0, 0).
        distance(y, d + w) :- distance(x, d), edge(x, y, w).
        """,
        Map.of(
            "distance",
            shortest().entrySet().stream()
                .map(each -> List.of(Value.of(each.getKey()), Value.of(each.getValue())))
                .collect(Collectors.toSet())));
  }

  /** From vertex 0. One pass will do, since the edges are in order from the roots down. */
  private Map<Long, Long> shortest() {
    Map<Long, Long> lengths = new HashMap<>(Map.of(0L, 0L));
    for (Edge edge : edges) {
      Long before = lengths.get(edge.from());
      if (before != null) {
        lengths.merge(edge.to(), before + edge.weight(), Math::min);
      }
    }
    return lengths;
  }

  /** Each vertex that has an edge, with the first of its component in this order. */
  private Set<List<Value>> labels(Comparator<Long> order, Function<Long, Value> value) {
    Map<Long, Long> roots = new HashMap<>();
    for (Edge edge : edges) {
      roots.put(edge.to(), roots.computeIfAbsent(edge.from(), root -> root));
    }
    Map<Long, Long> firstByRoot = new HashMap<>();
    roots.forEach((id, root) -> firstByRoot.merge(root, id, BinaryOperator.minBy(order)));
    return roots.entrySet().stream()
        .map(each ->
            List.of(value.apply(each.getKey()), value.apply(firstByRoot.get(each.getValue()))))
        .collect(Collectors.toSet());
  }

  private Example example(String rules, Map<String, Set<List<Value>>> answer) {
    Map<String, List<List<Value>>> inputs = new LinkedHashMap<>();
    inputs.put("edge", rows(random.shuffled(edges)));
    inputs.put("vertex", vertices.stream().map(id -> List.of(Value.of(id))).toList());
    return new Example(
        INPUTS + rules,
        Compiler.compile(Example.FILE, INPUTS + rules),
        inputs,
        new Outcome.Fixpoint(new TreeMap<>(answer)));
  }

  private static List<List<Value>> rows(List<Edge> some) {
    return some.stream()
        .map(edge -> List.of(Value.of(edge.from()), Value.of(edge.to()), Value.of(edge.weight())))
        .toList();
  }
}
