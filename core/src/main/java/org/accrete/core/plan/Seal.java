package org.accrete.core.plan;

import java.util.List;
import java.util.Optional;

/**
 * How a finished store becomes a {@link Table}, partition by partition.
 *
 * @param name by which the planner will find the table again; it is compared, and never parsed
 * @param key the columns by which the table can be probed
 * @param role how long the table lives
 * @param reduction if present, the table holds one of these for each group, and {@code key} is
 *     among the group's columns
 * @param window never beside a reduction; {@code key} is then its group's columns
 * @param method how the table's parts are written
 */
public record Seal(
    String name,
    List<Integer> key,
    Role role,
    Optional<Reduction> reduction,
    Optional<Window> window,
    Derivation derivation,
    Method method) {
  /** How a partition's rows become a part. */
  public enum Method {
    /** They are sorted by the key. */
    SORTED,

    /**
     * They lie beside an index, and are written without the keys that it holds. The table has no
     * key and one more column: each row's ordinal in the index, or -1 if the index lacks its key.
     * Only a {@link Source.Cells} can read it.
     */
    BESIDE_INDEX,

    /**
     * They go from their sources straight to the file, and are never held. Each pipeline that emits
     * to the store only copies a {@link Source.Cells}, and no row may come twice. If the table has
     * a key, it is that of the sources or their index, and only one source has an index.
     */
    STREAMED
  }

  /** With no window. */
  public Seal(
      String name,
      List<Integer> key,
      Role role,
      Optional<Reduction> reduction,
      Derivation derivation) {
    this(name, key, role, reduction, Optional.empty(), derivation);
  }

  public Seal(
      String name,
      List<Integer> key,
      Role role,
      Optional<Reduction> reduction,
      Optional<Window> window,
      Derivation derivation) {
    this(name, key, role, reduction, window, derivation, Method.SORTED);
  }

  public Seal by(Method other) {
    return new Seal(name, key, role, reduction, window, derivation, other);
  }

  /** Seals the relation of this name. */
  public Seal(String name, List<Integer> key, Role role, Optional<Reduction> reduction) {
    this(
        name,
        key,
        role,
        reduction,
        new Derivation.ByRules(
            name,
            role instanceof Cached,
            role instanceof Cached cached ? cached.state() : Optional.empty()));
  }

  public Seal with(Window newWindow) {
    return new Seal(name, key, role, reduction, Optional.of(newWindow), derivation);
  }

  /** Whether the table is just the store's rows, as merging its runs gives them. */
  public boolean onlyMerges() {
    return reduction.isEmpty() && window.isEmpty();
  }

  /** What the table is for. */
  public sealed interface Role {}

  /** A role whose rows snapshots show. */
  public sealed interface Visible extends Role {
    String relation();
  }

  /** Lives as long as its query, and has full statistics. */
  public record Temporary() implements Role {}

  /**
   * As {@link Temporary}, and its rows so far are an output relation's, so snapshots show them.
   *
   * @param isLast no later stratum reads it, so its rows may lie anywhere
   */
  public record Output(String relation, boolean isLast) implements Visible {}

  /**
   * Derived from data set tables alone: kept for all queries until one of those is dropped.
   *
   * @param state present if it is still of use once rows have been appended to its relations
   */
  public record Cached(List<Long> sources, Optional<Derivation.State> state) implements Role {
    public Cached(List<Long> sources) {
      this(sources, Optional.empty());
    }
  }
}
