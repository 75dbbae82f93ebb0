package org.accrete.core.plan;

import java.util.Optional;

/**
 * Replaces each cell by its component's number, or by its component's label. Both tables are
 * <em>broadcast</em>: every node reads all their parts, once for all its partitions.
 *
 * <p>The components of the cells that have contacts are numbered from 0, in the falling order of
 * their second greatest cells. Any other cell is a component by itself, whose number is {@link
 * #alone}. So the numbers depend only on which cells the contacts connect.
 *
 * @param contacts a table of pairs of cells that lie in one component; absent if there are none
 * @param labels a table of components' numbers and their labels. The rows of other components are
 *     dropped
 */
public record Relabelling(Optional<Long> contacts, Optional<Long> labels) {
  /** No cell is less. Numbers that fit an int take less memory in a store. */
  public static final long FIRST_CELL = Integer.MIN_VALUE;

  /** The number of a cell's component if it has no contact, which is negative. */
  public static long alone(long cell) {
    return FIRST_CELL - 1 - cell;
  }
}
