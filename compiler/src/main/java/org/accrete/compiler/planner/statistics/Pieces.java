package org.accrete.compiler.planner.statistics;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.core.plan.Derivation;
import org.accrete.core.plan.Table;

/**
 * The tables of a cached view or index, oldest first. Each append adds one. A new piece takes in
 * the last ones unless they are far larger (the logarithmic method of Bentley and Saxe), so after n
 * appends there are about log n pieces, and a row has been written about log n times.
 */
public record Pieces(List<Table> tables) {
  private static final int SIZE_RATIO = 4;

  /** Those that lack only what has been appended since, the most complete first. */
  public static List<Pieces> within(Derivation.State now, PlanningContext context) {
    List<Table> usable =
        context.sealed().values().stream()
            .filter(table -> table.state().filter(then -> then.isWithin(now)).isPresent())
            .sorted(
                Comparator.comparing((Table table) -> versionsOf(table).equals(now.versions()))
                    .thenComparingLong(Table::id)
                    .reversed())
            .toList();
    Map<Long, Table> byId = new HashMap<>();
    usable.forEach(table -> byId.put(table.id(), table));
    Map<Long, Pieces> byFirst = new LinkedHashMap<>();
    for (Table last : usable) {
      List<Table> chain = new ArrayList<>();
      for (Table piece = last; piece != null; piece = before(piece).map(byId::get).orElse(null)) {
        chain.addFirst(piece);
      }
      if (before(chain.getFirst()).isEmpty()) {
        byFirst.putIfAbsent(chain.getFirst().id(), new Pieces(List.copyOf(chain)));
      }
    }
    return List.copyOf(byFirst.values());
  }

  /** By stored relation, the last version that a segment or a piece has rows for. */
  static Map<Long, Long> versionsOf(Table table) {
    return table
        .span()
        .map(span -> Map.of(span.relation(), span.lastVersion()))
        .orElseGet(() -> table.state().orElseThrow().versions());
  }

  private static Optional<Long> before(Table piece) {
    return piece.state().orElseThrow().after();
  }

  public Map<Long, Long> versions() {
    return versionsOf(tables.getLast());
  }

  /** The first few, which a new piece of so many rows leaves as they are. There may be none. */
  public List<Table> kept(long newRows, PlannerThresholds thresholds) {
    int kept = tables.size();
    for (long rows = newRows;
        kept > 0 && rows(kept - 1) <= rows * thresholds.requiredRatio(SIZE_RATIO); ) {
      rows += rows(--kept);
    }
    return tables.subList(0, kept);
  }

  private long rows(int piece) {
    return tables.get(piece).statistics().rows();
  }
}
