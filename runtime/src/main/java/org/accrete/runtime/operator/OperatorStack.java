package org.accrete.runtime.operator;

import java.util.List;
import java.util.stream.Stream;

/**
 * Operators that pass vectors on depth first, and the cursor from which each made its last output.
 *
 * <p>Invariant: from the same input and cursor, an operator makes the same vectors, except for
 * values that have improved since. So those cursors and those values, down to the operator that is
 * to advance next, say exactly which rows are still to come. The rest of the vectors between them
 * need not be saved, since it can be made again.
 */
final class OperatorStack {
  private final VectorOperator[] operators;
  private final RowVector[] outputs;
  private final boolean[] unfinished;
  private final Cursor[] lastCursors;
  private int depth = -1;

  OperatorStack(List<VectorOperator> operators, List<RowVector> outputs) {
    this.operators = operators.toArray(VectorOperator[]::new);
    this.outputs = outputs.toArray(RowVector[]::new);
    unfinished = new boolean[operators.size()];
    lastCursors = Stream.generate(Cursor::new).limit(operators.size()).toArray(Cursor[]::new);
  }

  /** The operator that advances next, or -1 once all are done. */
  int depth() {
    return depth;
  }

  VectorOperator operator() {
    return operators[depth];
  }

  RowVector output() {
    return outputs[depth];
  }

  boolean isAtLast() {
    return depth == operators.length - 1;
  }

  /** The first operator's input holds new rows. */
  void open(PartitionContext partition) {
    depth = -1;
    if (operators.length > 0) {
      descend(partition);
    }
  }

  /** Advances the current operator, and says how many rows it has ready. */
  int advance(PartitionContext partition, int generation) {
    lastCursors[depth].clear();
    operators[depth].save(lastCursors[depth]);
    unfinished[depth] = operators[depth].advance(partition, generation);
    return operators[depth].hasOutput() ? outputs[depth].rows : 0;
  }

  void descend(PartitionContext partition) {
    operators[++depth].open(partition);
  }

  /** Goes back to the nearest operator that has more to give. */
  void backtrack() {
    while (depth >= 0 && !unfinished[depth]) {
      depth--;
    }
  }

  void abandon() {
    depth = -1;
  }

  /** Saves the first {@code count} operators. What later ones made of their input is left out. */
  void save(Cursor out, int count) {
    int last = Math.min(depth, count - 1);
    out.put(last);
    for (int at = 0; at <= last; at++) {
      if (at == depth) {
        operators[at].save(out);
      } else {
        out.putAll(lastCursors[at]);
      }
      if (at < last) {
        operators[at].saveImprovingValues(out);
      }
    }
  }

  /** Directly after {@link #open}. {@code madeAgain} runs for each vector on the way down. */
  void restore(Cursor in, PartitionContext partition, int generation, Runnable madeAgain) {
    int last = in.nextInt();
    operators[0].restore(in, partition, generation);
    while (depth < last) {
      int rows;
      do {
        rows = advance(partition, generation);
      } while (!operators[depth].hasOutput());
      if (rows == 0) {
        throw new IllegalStateException("a saved firing did not come to the same rows again");
      }
      operators[depth].restoreImprovingValues(in);
      madeAgain.run();
      descend(partition);
      operators[depth].restore(in, partition, generation);
    }
  }
}
