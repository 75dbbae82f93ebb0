package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Stratum;
import org.accrete.compiler.program.Term.Variable;

/**
 * The keys of an <em>ordered recursion</em>, which is one that aggregates or negates its own
 * relations.
 *
 * <p>Some columns of each relation are its key. In every rule, finished relations lead from the
 * head's key to the keys that the body reads. So they put the keys in order, and a key's rows can
 * be derived once those of the keys that it reads are. The keys are as wide as the rules allow,
 * since wider keys have fewer cycles.
 */
public final class KeyOrder {
  private final Map<String, Relation> relations = new LinkedHashMap<>();
  private final Map<String, List<Integer>> keys = new HashMap<>();

  /** By relation, why the first column that is no key is none. */
  private final Map<String, TreeMap<Integer, String>> reasons = new HashMap<>();

  private final List<Rule> rules;

  private KeyOrder(List<Relation> relations, List<Rule> rules) {
    this.rules = rules;
    for (Relation relation : relations) {
      int columns = relation.arity() - (relation.mark().improves() ? 1 : 0);
      this.relations.put(relation.name(), relation);
      keys.put(relation.name(), IntStream.range(0, columns).boxed().toList());
    }
  }

  /** Empty unless the stratum aggregates or negates a relation of its own. */
  public static Optional<KeyOrder> of(Stratum stratum, Function<String, Relation> declared) {
    if (!stratum.isOrdered()) {
      return Optional.empty();
    }
    List<Relation> relations = stratum.relations().stream().map(declared).toList();
    KeyOrder linked = new KeyOrder(relations, stratum.rules()).narrowed(SplitBody::following);
    if (stratum.rules().stream().allMatch(rule -> linked.circularRead(rule).isEmpty())) {
      return Optional.of(linked);
    }
    // The keys that are read may also be those of an atom that is joined with nothing.
    return Optional.of(new KeyOrder(relations, stratum.rules()).narrowed(SplitBody::known));
  }

  /** Names the keys that a relation's rules could derive, if all that waits were to hold. */
  public static String possibleKeys(String relation) {
    return "possible keys of " + relation;
  }

  public Collection<Relation> relations() {
    return relations.values();
  }

  public Relation relation(String name) {
    return Objects.requireNonNull(relations.get(name), name);
  }

  public boolean contains(String relation) {
    return relations.containsKey(relation);
  }

  /** In ascending order. There may be none. */
  public List<Integer> keyColumns(String relation) {
    return Objects.requireNonNull(keys.get(relation), relation);
  }

  /** For an atom of a {@link SplitBody}. */
  public List<Variable> keyOf(Literal.Atom atom) {
    return keyColumns(atom.relation()).stream()
        .map(column -> (Variable) atom.arguments().get(column))
        .toList();
  }

  public List<Rule> rules() {
    return rules;
  }

  public SplitRule split(Rule rule) {
    return new RuleSplitter(this).split(rule);
  }

  public List<SplitBody.Read> reads(SplitRule rule) {
    return rule.body().reads(relations.keySet());
  }

  /**
   * The same order for these relations instead, each with the key of the one that it stands for.
   */
  public KeyOrder over(Map<Relation, String> standingFor, List<Rule> newRules) {
    KeyOrder other = new KeyOrder(List.copyOf(standingFor.keySet()), newRules);
    standingFor.forEach(
        (relation, original) -> other.keys.put(relation.name(), keyColumns(original)));
    return other;
  }

  /** Whether keys might form a cycle that passes through no aggregate or negation. */
  public boolean allowsPlainCycles() {
    Map<String, Set<String>> plain = readsWhere((_, read) -> !read.isStrict());
    return StronglyConnectedComponents.of(List.copyOf(relations.keySet()), plain::get).stream()
        .anyMatch(cycle ->
            cycle.size() > 1
                || Objects.requireNonNull(plain.get(cycle.getFirst())).contains(cycle.getFirst()));
  }

  /**
   * Whether each body can wait for all the keys that it reads before it tests any value. A cycle
   * then keeps its keys waiting, whatever their rows would be.
   */
  public boolean waitsForAllItReads() {
    return rules.stream().map(this::split).allMatch(rule -> waitsForAll(rule.body()));
  }

  private boolean waitsForAll(SplitBody body) {
    List<SplitBody.Waiting> reading =
        body.waiting().stream()
            .filter(each -> each.literal().relations().anyMatch(this::contains))
            .toList();
    return reading.stream().filter(each -> each.inside().isEmpty()).count() <= 1
        && reading.stream()
            .allMatch(each ->
                each.literal().isReady(body.known())
                    && each.inside().stream().allMatch(this::waitsForAll));
  }

  /** A relation that the rule aggregates or negates, and that leads back to the very same key. */
  Optional<String> circularRead(Rule rule) {
    SplitRule split = split(rule);
    List<String> suspects =
        reads(split).stream()
            .filter(read -> read.isStrict() && keyOf(read.atom()).equals(split.key()))
            .map(read -> read.atom().relation())
            .toList();
    if (suspects.isEmpty()) {
      return Optional.empty();
    }
    Map<String, Set<String>> same =
        readsWhere((each, read) -> keyOf(read.atom()).equals(each.key()));
    List<String> cycle =
        StronglyConnectedComponents.of(List.of(rule.head().relation()), same::get).getLast();
    return suspects.stream().filter(cycle::contains).findFirst();
  }

  /** Why nothing puts the rows of a {@link #circularRead} in order. */
  String whyUnordered(String relation) {
    if (!keyColumns(relation).isEmpty()) {
      return "each key would wait for itself";
    }
    return Optional.ofNullable(reasons.get(relation))
        .map(lost -> "it has no key: " + lost.firstEntry().getValue())
        .orElse("it has no column that could be a key");
  }

  private Map<String, Set<String>> readsWhere(BiPredicate<SplitRule, SplitBody.Read> test) {
    Map<String, Set<String>> read = new HashMap<>();
    relations.keySet().forEach(name -> read.put(name, new LinkedHashSet<>()));
    for (Rule rule : rules) {
      SplitRule split = split(rule);
      reads(split).stream()
          .filter(each -> test.test(split, each))
          .forEach(each ->
              Objects.requireNonNull(read.get(rule.head().relation())).add(each.atom().relation()));
    }
    return read;
  }

  /** Gives up columns until every rule has finitely many keys, and knows which it reads. */
  private KeyOrder narrowed(Function<SplitBody, Set<Variable>> usable) {
    for (boolean changed = true; changed; ) {
      changed = false;
      for (Rule rule : rules) {
        SplitRule split = split(rule);
        String place = " in line " + rule.position().line();
        for (SplitBody.Read read : reads(split)) {
          Set<Variable> bound = new HashSet<>(usable.apply(read.path().getLast()));
          if (!read.isStrict()) {
            // Possible keys bind these too, but only the head's key may lead to them.
            bound.removeIf(each ->
                !split.body().following().contains(each) && !isBoundIndependently(each, split));
          }
          changed |=
              keepOnly(
                  read.atom(),
                  bound,
                  "does not follow from the head's key through finished relations" + place);
        }
        changed |=
            keepOnly(
                split.head(), split.found(), "is computed from the recursion's own rows" + place);
      }
    }
    return this;
  }

  private static boolean isBoundIndependently(Variable variable, SplitRule rule) {
    return rule.body().finished().stream()
        .limit(rule.independent())
        .anyMatch(each -> each.variables().contains(variable));
  }

  private boolean keepOnly(Literal.Atom atom, Set<Variable> bound, String fault) {
    Relation relation = relation(atom.relation());
    List<Integer> kept = new ArrayList<>();
    for (int column : keyColumns(relation.name())) {
      if (atom.arguments().get(column) instanceof Variable variable && bound.contains(variable)) {
        kept.add(column);
      } else {
        reasons
            .computeIfAbsent(relation.name(), _ -> new TreeMap<>())
            .put(column, "column `" + relation.columns().get(column).name() + "` " + fault);
      }
    }
    return !kept.equals(keys.put(relation.name(), List.copyOf(kept)));
  }
}
