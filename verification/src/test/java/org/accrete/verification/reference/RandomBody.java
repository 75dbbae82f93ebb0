package org.accrete.verification.reference;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A random body with nested aggregates and witnesses, which evaluates itself. It settles what each
 * name means as it is drawn, and so shares nothing with the compiler.
 */
final class RandomBody {
  /** A condition's text, and the ways in which it extends a binding. */
  private record Condition(
      String text, Function<Map<String, Long>, Stream<Map<String, Long>>> extend) {}

  private final Random random;
  private final List<List<Long>> rows;
  private final Set<String> taken;

  /** In an order in which they can be evaluated. */
  private final List<Condition> conditions = new ArrayList<>();

  private final List<String> inherited;
  private final List<String> matched = new ArrayList<>();
  private final List<String> computed = new ArrayList<>();
  private final List<String> witnesses = new ArrayList<>();
  private final List<String> wildcards = new ArrayList<>();

  /** Over one relation {@code e} of three columns. */
  static RandomBody draw(Random random, List<List<Long>> rows) {
    RandomBody body = new RandomBody(random, rows, new LinkedHashSet<>(), List.of());
    body.fill(body.fresh("v"), 2);
    return body;
  }

  private RandomBody(
      Random random, List<List<Long>> rows, Set<String> taken, List<String> inherited) {
    this.random = random;
    this.rows = rows;
    this.taken = taken;
    this.inherited = inherited;
  }

  /** Its own named variables. */
  List<String> variables() {
    return Stream.of(matched, computed, witnesses).flatMap(List::stream).toList();
  }

  /** The conditions, in a random order. */
  String text() {
    List<String> texts = new ArrayList<>(conditions.stream().map(Condition::text).toList());
    Collections.shuffle(texts, random);
    return String.join(", ", texts);
  }

  List<Map<String, Long>> solutions(Map<String, Long> given) {
    List<Map<String, Long>> found = List.of(given);
    for (Condition condition : conditions) {
      found = found.stream().flatMap(condition.extend()).toList();
    }
    return found;
  }

  private void fill(String first, int depth) {
    matched.add(first);
    addAtom(List.of(first, argument(), argument()));
    if (random.nextInt(3) == 0) {
      addAtom(List.of(pick(matched), argument(), argument()));
    }
    for (int more = depth == 0 ? 0 : depth - random.nextInt(2); more > 0; more--) {
      addAggregate(depth);
    }
  }

  private String argument() {
    int choice = random.nextInt(3);
    if (choice == 0 && !inherited.isEmpty()) {
      return pick(inherited);
    }
    List<String> kind = choice == 1 ? wildcards : matched;
    kind.add(fresh(choice == 1 ? "_" : "v"));
    return kind.getLast();
  }

  private void addAtom(List<String> unordered) {
    List<String> names = new ArrayList<>(unordered);
    Collections.shuffle(names, random);
    String text =
        IntStream.range(0, names.size())
            .filter(column -> !names.get(column).startsWith("_"))
            .mapToObj(column -> "xyz".charAt(column) + ": " + names.get(column))
            .collect(joining(", ", "e(", ")"));
    conditions.add(
        new Condition(text, binding -> rows.stream().flatMap(row -> bind(binding, names, row))));
  }

  private void addAggregate(int depth) {
    String function = pick(List.of("count", "sum", "min", "max", "min"));
    boolean isExtreme = function.startsWith("m");
    // A witness that stood in another extreme's atom would be a witness of that one too.
    List<String> visible = new ArrayList<>(inherited);
    visible.addAll(variables());
    boolean shadows = !function.equals("count") && random.nextInt(4) == 0;
    String value = shadows ? pick(visible) : fresh("v");
    visible.removeIf(name -> name.equals(value) || (isExtreme && witnesses.contains(name)));
    RandomBody inner = new RandomBody(random, rows, taken, visible);
    inner.fill(value, depth - 1);

    List<String> shown =
        inner.matched.stream().skip(1).filter(_ -> isExtreme && random.nextBoolean()).toList();
    String result = fresh("v");
    String text =
        "%s = %s %s : { %s }"
            .formatted(result, function, function.equals("count") ? "" : value, inner.text());
    conditions.add(
        new Condition(text, binding -> inner.aggregate(function, binding, result, shown)));
    computed.add(result);
    witnesses.addAll(shown);
    shown.forEach(this::addSuccessor);
  }

  /** Uses the witness outside its aggregate, which is what makes it one. */
  private void addSuccessor(String witness) {
    String next = fresh("v");
    computed.add(next);
    conditions.add(
        new Condition(
            next + " = " + witness + " + 1",
            binding ->
                bind(
                    binding,
                    List.of(next),
                    List.of(valuesOf(binding, List.of(witness)).getFirst() + 1))));
  }

  private Stream<Map<String, Long>> aggregate(
      String function, Map<String, Long> outside, String result, List<String> shown) {
    Map<String, Long> given = new HashMap<>(outside);
    given.keySet().retainAll(inherited);
    List<String> telling = new ArrayList<>(variables());
    telling.addAll(wildcards);
    List<List<Long>> terms =
        solutions(given).stream().map(each -> valuesOf(each, telling)).distinct().toList();
    LongSummaryStatistics values = terms.stream().mapToLong(List::getFirst).summaryStatistics();
    if (!function.startsWith("m")) {
      return bind(
          outside,
          List.of(result),
          List.of(function.equals("sum") ? values.getSum() : values.getCount()));
    }
    long best = function.equals("min") ? values.getMin() : values.getMax();
    return terms.stream()
        .filter(term -> term.getFirst() == best)
        .map(term -> shown.stream().map(name -> term.get(telling.indexOf(name))).toList())
        .distinct()
        .flatMap(found -> bind(outside, shown, found))
        .flatMap(binding -> bind(binding, List.of(result), List.of(best)));
  }

  static List<Long> valuesOf(Map<String, Long> binding, List<String> names) {
    return names.stream().map(name -> Objects.requireNonNull(binding.get(name))).toList();
  }

  private static Stream<Map<String, Long>> bind(
      Map<String, Long> binding, List<String> names, List<Long> values) {
    Map<String, Long> extended = new HashMap<>(binding);
    boolean agrees =
        IntStream.range(0, names.size())
            .allMatch(at ->
                extended
                    .computeIfAbsent(names.get(at), _ -> values.get(at))
                    .equals(values.get(at)));
    return agrees ? Stream.of(extended) : Stream.empty();
  }

  private String fresh(String prefix) {
    String name = prefix + taken.size();
    taken.add(name);
    return name;
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
