package org.accrete.core.plan;

import java.util.List;
import org.accrete.core.wire.Tag;

/**
 * Which partitions a row belongs in. Positions are columns in a {@link Store} or a {@link Table},
 * and registers in a {@link Step.Exchange}.
 */
public sealed interface Route {
  /** The one partition that the key hashes to. */
  @Tag(1)
  record Hashed(@Tag(1) List<Integer> key) implements Route {}

  /**
   * As {@link Hashed}, but a hub's rows go where {@code spread} hashes to. Rows that are to meet
   * such rows leave {@code spread} empty, which sends a hub's row to every partition.
   *
   * @param hubs the hubs' key hashes
   */
  @Tag(2)
  record Sliced(@Tag(1) List<Integer> key, @Tag(2) List<Long> hubs, @Tag(3) List<Integer> spread)
      implements Route {}

  /** Every partition has a copy of every row. */
  @Tag(3)
  record Everywhere() implements Route {}

  /** The row stays wherever it was made or loaded, so the same row may be in several partitions. */
  @Tag(4)
  record Anywhere() implements Route {}
}
