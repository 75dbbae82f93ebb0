package org.accrete.control.data;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.compiler.planner.context.StoredNames;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.control.state.Baseline;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry.StoredRelation;
import org.accrete.control.state.RelationChange;
import org.accrete.core.columns.Hashing;
import org.accrete.core.plan.Table;

/**
 * The tables that a query is given, by the names that the planner knows them under.
 *
 * <p>The planner must see each stored relation at one version, but through tags a query can read
 * several. So every version after the first is passed off as a relation of its own.
 */
public final class StoredInputs {
  private static final Pattern FURTHER_VERSION =
      Pattern.compile("version (\\d+) of (.*)", Pattern.DOTALL);

  private final Map<String, List<Long>> inputs;
  private final Catalogue state;
  private final Map<Long, List<Long>> firstSegments;

  /** Begins with those that are bound already. */
  public StoredInputs(Map<String, List<Long>> bound, Catalogue state) {
    inputs = new TreeMap<>(bound);
    this.state = state;
    firstSegments =
        bound.entrySet().stream()
            .filter(input -> !FURTHER_VERSION.matcher(input.getKey()).matches())
            .flatMap(input -> input.getValue().stream())
            .distinct()
            .collect(Collectors.groupingBy(state::sourceOf, HashMap::new, Collectors.toList()));
  }

  public Map<String, List<Long>> ids() {
    return inputs;
  }

  /** Adds a relation's segments to those that are read under the name, and its tombstones too. */
  public void add(String name, StoredRelation relation) {
    long source = state.sourceOf(relation.tables().getFirst());
    boolean isFurther = hasOtherVersion(source, relation);
    String prefix = isFurther ? "version " + relation.version() + " of " : "";
    inputs.merge(
        prefix + name,
        relation.tables(),
        (some, more) -> Stream.concat(some.stream(), more.stream()).distinct().toList());
    if (!relation.removed().isEmpty()) {
      inputs.put(
          prefix + StoredNames.removed(isFurther ? alias(source, relation.version()) : source),
          relation.removed());
    }
  }

  /** The inputs, as the planner is to see them. */
  public static Map<String, List<Table>> tables(Map<String, List<Long>> inputs, Catalogue state) {
    Map<String, List<Table>> stored = new TreeMap<>();
    inputs.forEach((name, ids) -> {
      Matcher further = FURTHER_VERSION.matcher(name);
      boolean isFurther = further.matches();
      stored.merge(
          isFurther ? further.group(2) : name,
          ids.stream()
              .map(state::table)
              .map(table -> isFurther ? aliased(table, Long.parseLong(further.group(1))) : table)
              .toList(),
          Lists::concat);
    });
    return stored;
  }

  /** What a later refresh will continue from, once a query with these inputs has been saved. */
  static Baseline baseline(
      Map<String, List<Long>> inputs, List<RelationChange> changes, Catalogue state) {
    Map<String, String> relations = new TreeMap<>();
    changes.forEach(change ->
        change
            .identity()
            .ifPresent(identity -> relations.put(identity, change.schema().relation())));

    return relations.isEmpty()
        ? Baseline.NONE
        : new Baseline(StoredNames.spansOfInputs(tables(inputs, state)), relations);
  }

  private boolean hasOtherVersion(long source, StoredRelation relation) {
    List<Long> first = firstSegments.putIfAbsent(source, relation.tables());
    return first != null
        && !(first.equals(relation.tables())
            && inputs
                .getOrDefault(StoredNames.removed(source), List.of())
                .equals(relation.removed()));
  }

  private static Table aliased(Table segment, long version) {
    Table.Span span = segment.span().orElseThrow();
    return segment.spanning(
        new Table.Span(alias(span.relation(), version), span.firstVersion(), span.lastVersion()));
  }

  /** It is larger than any table's id. */
  private static long alias(long relation, long version) {
    return (Hashing.extend(Hashing.extend(Hashing.SEED, relation), version) >>> 2) | (1L << 62);
  }
}
