package org.accrete.compiler.planner.stage;

import org.accrete.core.plan.Store;

/**
 * What the planner expects a stage's stores to hold when it ends, on all nodes together.
 *
 * @param rowBytes the rows alone, as whole words
 * @param memoryBytes those rows, the hash tables that find them and the files that they become
 */
public record StateEstimate(long rowBytes, long memoryBytes) {
  static final StateEstimate NOTHING = new StateEstimate(0, 0);

  /** A row's slots in a hash table, which is a third to two thirds full, and its generation. */
  private static final int HASH_BYTES_PER_ROW = 16;

  StateEstimate plus(Store store, double rows) {
    int width = store.types().size() * Long.BYTES;
    int held =
        switch (store.merge()) {
          case COLLECT -> width;
          case SET, MIN, MAX, COUNT, TOTAL -> width + HASH_BYTES_PER_ROW;
          // Its facts lie beside an index, which holds their keys.
          case FIRST -> Long.BYTES;
          // Each group has an announcement, about one match, its counts and its result.
          case COUNTDOWN -> 4 * width + HASH_BYTES_PER_ROW;
          // A parent for each vertex, and about as many pairs of parents.
          case LINK -> 2 * (width + HASH_BYTES_PER_ROW);
        };
    int sealed = store.seal().isPresent() ? width : 0;
    return new StateEstimate(
        (long) (rowBytes + rows * width), (long) (memoryBytes + rows * (held + sealed)));
  }
}
