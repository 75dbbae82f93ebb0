package org.accrete.compiler.planner.context;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.accrete.core.plan.Table;

/**
 * The names in {@link PlanningContext#stored} that are not those of a program's inputs.
 *
 * <p>Each begins with its role and a space, which no name in a program has. A stored relation may
 * have any name, so its name only ever follows a role, and cannot be taken for one.
 */
public final class StoredNames {
  private static final String FORMER = "former ";
  private static final String TOMBSTONES = "tombstones of ";

  private StoredNames() {}

  /** A relation as an earlier query derived it, by the identity that the planner gave it then. */
  public static String former(String identity) {
    return FORMER + identity;
  }

  /** The tables of a stored relation that a clustering makes one segment of. */
  public static String toCluster(String relation) {
    return "the new rows of " + relation;
  }

  /** The segments of a stored relation that a clustering leaves alone. */
  public static String rest(String relation) {
    return "the other rows of " + relation;
  }

  /** The tombstones of a stored relation, which is named as by its segments' spans. */
  public static String removed(long relation) {
    return TOMBSTONES + relation;
  }

  /** What a query reads: a span for each input's stored relations, and for their tombstones. */
  public static Map<String, List<Table.Span>> spansOfInputs(Map<String, List<Table>> stored) {
    Map<String, List<Table.Span>> spans = new TreeMap<>();
    stored.forEach((name, tables) -> {
      if (!name.startsWith(FORMER) && !name.startsWith(TOMBSTONES)) {
        spans.put(name, Table.spansOf(tables));
        Table.spansOf(tables).stream()
            .map(span -> removed(span.relation()))
            .filter(stored::containsKey)
            .forEach(each -> spans.put(each, Table.spansOf(stored.getOrDefault(each, List.of()))));
      }
    });
    return spans;
  }
}
