package org.accrete.workloads.direct;

import java.util.concurrent.atomic.AtomicIntegerArray;
import org.accrete.core.rows.RowSource;

/**
 * Compressed sparse rows: vertex v's edges are {@code starts[v]} up to {@code starts[v + 1]}. Built
 * by reading the relation twice, to count and then to fill, so the edges are held only once.
 */
final class Adjacency {
  private static final int WEIGHT_COLUMN = 2;

  final int[] starts;
  final int[] targets;

  /** Empty unless the relation has a third column. */
  final char[] weights;

  /** Leads from one of the first two columns to the other. All their ids must be numbered. */
  Adjacency(RowSource edges, DenseIds ids, int keyColumn) {
    AtomicIntegerArray cursors = new AtomicIntegerArray(ids.size());
    InputRelations.scan(
        edges,
        block -> {
          for (int key : ids.number(block, keyColumn)) {
            cursors.incrementAndGet(key);
          }
        });
    starts = new int[ids.size() + 1];
    for (int key = 0; key < cursors.length(); key++) {
      starts[key + 1] = Math.addExact(starts[key], cursors.getPlain(key));
      cursors.setPlain(key, starts[key]);
    }
    targets = new int[starts[ids.size()]];
    weights = new char[edges.schema().arity() > WEIGHT_COLUMN ? targets.length : 0];
    InputRelations.scan(
        edges,
        block -> {
          int[] keys = ids.number(block, keyColumn);
          int[] others = ids.number(block, 1 - keyColumn);
          for (int row = 0; row < keys.length; row++) {
            int edge = cursors.getAndIncrement(keys[row]);
            targets[edge] = others[row];
            if (weights.length > 0) {
              weights[edge] = weight(block.columns()[WEIGHT_COLUMN][row]);
            }
          }
        });
  }

  private static char weight(long value) {
    if (value != (char) value) {
      throw new IllegalArgumentException("direct algorithms take weights of 0 to 65535: " + value);
    }
    return (char) value;
  }
}
