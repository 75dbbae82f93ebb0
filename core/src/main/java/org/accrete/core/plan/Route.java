package org.accrete.core.plan;

import java.util.List;

/**
 * Which partitions a row belongs in. Positions are columns in a {@link Store} or a {@link Table},
 * and registers in a {@link Step.Exchange}.
 */
public sealed interface Route {
  /** The one partition that the key hashes to. */
  record Hashed(List<Integer> key) implements Route {}

  /**
   * As {@link Hashed}, but a hub's rows go where {@code spread} hashes to. Rows that are to meet
   * such rows leave {@code spread} empty, which sends a hub's row to every partition.
   *
   * @param hubs the hubs' key hashes
   */
  record Sliced(List<Integer> key, List<Long> hubs, List<Integer> spread) implements Route {}

  /** Every partition has a copy of every row. */
  record Everywhere() implements Route {}

  /** The row stays wherever it was made or loaded, so the same row may be in several partitions. */
  record Anywhere() implements Route {}
}
