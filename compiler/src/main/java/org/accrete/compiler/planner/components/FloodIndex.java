package org.accrete.compiler.planner.components;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.StructuralIdentity;
import org.accrete.compiler.planner.statistics.Index;
import org.accrete.compiler.planner.statistics.IndexCatalogue;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.plan.Derivation;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Table;

/**
 * Chooses the index along which a {@link Flood} runs: the links as they are stored, reversed, or
 * both ways. Each gives the same answer. But a vertex that no link leads to must be a centre, so a
 * direction that has many of those hardly shrinks the graph.
 *
 * @param links symmetric
 */
record FloodIndex(IndexCatalogue indexes, RelationStats links) {
  /**
   * Costs are in rows that are exchanged. A centre is a vertex of all the later levels, and for
   * each vertex that must be one, nearly another is chosen before any cell reaches it.
   */
  private static final double COST_PER_CENTRE = 16;

  /** A vertex that is no key of the index needs a place in a hash table. */
  private static final double COST_PER_LEAF = 1.5;

  /** Other queries are likelier to want the stored direction, and sketches are a little off. */
  private static final double STORED_DIRECTION_DISCOUNT = 0.5;

  List<Index> cheapestFirst() {
    RelationStats stored = links.oneWay();
    double discount = STORED_DIRECTION_DISCOUNT * (double) stored.rows();
    return Stream.of(stored, stored.mirrored(), links)
        .sorted(Comparator.comparingDouble(way -> cost(way) - (way == stored ? discount : 0)))
        .map(this::of)
        .toList();
  }

  List<Index> bothWays() {
    return List.of(of(links));
  }

  /**
   * A name that two indexes share only if each partition of them has the same keys in the same
   * order. An index that is built in one piece has that again whenever it is built again.
   */
  static String orderOfKeys(Index index) {
    Table table = index.table();
    boolean isBuiltByQuery =
        !index.isBuilt()
            || index.base().isPresent()
            || table.derivation().filter(Derivation.ByIndexing.class::isInstance).isPresent();
    return StructuralIdentity.digest(
        isBuiltByQuery ? index.name() + table.route() : Long.toString(table.id()));
  }

  private double cost(RelationStats directed) {
    double vertices = links.distinct(key());
    double targets = directed.mirrored().distinct(key());
    // A centre whose cell meets no other would be needed in any direction.
    double centres = Math.min(vertices, (double) directed.rows()) - targets;
    double leaves = vertices - directed.distinct(key());
    return (existing(directed).isPresent() ? 1 : 2) * (double) directed.rows()
        + COST_PER_CENTRE * centres
        + COST_PER_LEAF * leaves;
  }

  private Index of(RelationStats directed) {
    return existing(directed)
        .or(() -> IndexCatalogue.sliced(directed, columns(), key()))
        .orElseGet(() -> IndexCatalogue.hashed(directed, columns(), key(), key()));
  }

  private Optional<Index> existing(RelationStats directed) {
    return indexes.available(directed).stream()
        .filter(index -> index.key().equals(key()) && index.columns().containsAll(columns()))
        .filter(index -> !(index.table().route() instanceof Route.Everywhere))
        .findFirst();
  }

  private List<Integer> columns() {
    return Lists.upTo(links.types().size());
  }

  private List<Integer> key() {
    return Lists.upTo(links.types().size() - 1);
  }
}
