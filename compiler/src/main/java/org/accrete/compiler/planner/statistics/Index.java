package org.accrete.compiler.planner.statistics;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Derivation;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Table;
import org.accrete.core.table.Statistics;

/**
 * A table that holds some columns of a relation, routed and keyed so that it can be probed.
 *
 * @param columns for each of the table's columns, the relation's, or -1 if it has no such column
 * @param base if present, only the rows that were appended since this was built need indexing
 */
public record Index(RelationStats stats, List<Integer> columns, Table table, Optional<Base> base) {
  /**
   * An index of the relation as it was before some appends.
   *
   * @param kept those of its pieces that the new one does not take in
   */
  public record Base(Pieces pieces, List<Table> kept) {}

  private static final long UNBUILT = -1;

  public Index(RelationStats stats, List<Integer> columns, Table table) {
    this(stats, columns, table, Optional.empty());
  }

  /**
   * An index of an earlier version of the relation, and another like it for what has been added.
   */
  static Index extending(Base base, RelationStats stats, List<Integer> columns) {
    Table like = base.kept().getFirst();
    Table unbuilt = new Table(UNBUILT, like.types(), like.route(), like.key(), Statistics.EMPTY);
    long rows =
        new Index(stats, columns, unbuilt, Optional.of(base))
            .ownRowSources().stream().mapToLong(RelationSource::rows).sum();
    return new Index(stats, columns, unbuilt.with(Statistics.counted(rows)), Optional.of(base));
  }

  /** One that has yet to be built. The key and the route name the relation's columns. */
  public static Index unbuilt(
      RelationStats stats,
      List<Integer> columns,
      List<Integer> key,
      Function<UnaryOperator<List<Integer>>, Route> route) {
    UnaryOperator<List<Integer>> inTable = some -> Lists.positions(columns, some);
    Statistics size = Statistics.counted((long) stats.distinct(columns));
    List<Type> types = Lists.pick(stats.types(), columns);
    return new Index(
        stats, columns, new Table(UNBUILT, types, route.apply(inTable), inTable.apply(key), size));
  }

  /** What its table will record of it. An increment is no index of the whole relation. */
  public Derivation derivation() {
    return new Derivation.ByIndexing(
        base.isEmpty() ? stats.identity() : name(),
        stats.isShared(),
        columns,
        stats
            .state()
            .filter(_ ->
                base.isPresent()
                    || (stats.isWorthFollowing() && !(table.route() instanceof Route.Everywhere)))
            .map(now -> base.map(earlier -> now.following(earlier.kept().getLast())).orElse(now)));
  }

  public String name() {
    String placement =
        switch (table.route()) {
          case Route.Hashed hashed -> "hashed " + Lists.commas(inRelation(hashed.key()));
          case Route.Sliced _ -> "sliced";
          case Route.Everywhere _ -> "everywhere";
          case Route.Anywhere _ -> "anywhere";
        };
    return stats.identity()
        + ("/" + Lists.commas(columns) + " by " + Lists.commas(key()) + " " + placement)
        + base.map(earlier -> " after " + earlier.kept().getLast().id()).orElse("");
  }

  /** The rows that go into its own table. */
  public List<RelationSource> ownRowSources() {
    if (!(base.orElse(null) instanceof Base(Pieces pieces, List<Table> kept))) {
      return stats.rowSources();
    }
    List<Integer> inTable = Lists.positions(columns, Lists.upTo(stats.types().size()));
    return Lists.concat(
        stats.since(pieces.versions()),
        pieces.tables().stream()
            .skip(kept.size())
            .map(piece -> new RelationSource.OfTable(piece, inTable, Optional.empty()))
            .toList());
  }

  public boolean isBuilt() {
    return table.id() != UNBUILT;
  }

  /** The relation's columns by which it is probed. */
  public List<Integer> key() {
    return inRelation(table.key());
  }

  public List<Integer> inRelation(List<Integer> tableColumns) {
    return Lists.pick(columns, tableColumns);
  }

  public List<Binding> translate(List<Binding> bindings) {
    return bindings.stream()
        .map(binding -> new Binding(columns.indexOf(binding.column()), binding.register()))
        .toList();
  }

  /** Those of the table that is to be built. */
  public double ownRows() {
    return base.isPresent() ? (double) table.statistics().rows() : rows();
  }

  public double keys() {
    return stats.distinct(key());
  }

  /** Estimated the same way before and after it is built, so that building it changes no choice. */
  public double rows() {
    return columns.contains(-1) ? (double) stats.rows() : stats.distinct(columns);
  }
}
