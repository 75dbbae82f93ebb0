package org.accrete.runtime.operator;

import java.util.Arrays;
import java.util.Collection;
import org.accrete.runtime.state.PendingFacts;
import org.jspecify.annotations.Nullable;

/** Some rows on their way through a fragment: {@code registers[r][0..rows)}, for the live r. */
final class RowVector {
  private static final long[] DEAD = new long[0];

  final long[][] registers;
  final int capacity;
  int rows;

  /**
   * Present if the rows are its facts, and it may know their groups in the index that is next
   * probed.
   */
  @Nullable PendingFacts keyedSource;

  RowVector(int registerCount, int capacity) {
    this.registers = new long[registerCount][];
    this.capacity = capacity;
    Arrays.fill(registers, DEAD);
  }

  /** A register's values. It comes to life the first time that it is asked for. */
  long[] register(int register) {
    if (registers[register].length == 0) {
      registers[register] = new long[capacity];
    }
    return registers[register];
  }

  long[][] select(Collection<Integer> which) {
    return which.stream().map(this::register).toArray(long[][]::new);
  }

  /** An empty vector of the same shape. */
  RowVector sibling() {
    return new RowVector(registers.length, capacity);
  }
}
