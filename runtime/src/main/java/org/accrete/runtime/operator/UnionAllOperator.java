package org.accrete.runtime.operator;

import java.util.List;

/**
 * Gives the rows of several operators that share their input and output vectors, one after another.
 */
final class UnionAllOperator implements VectorOperator {
  private final List<VectorOperator> operators;
  private int current;
  private boolean currentIsDone;

  private UnionAllOperator(List<VectorOperator> operators) {
    this.operators = operators;
  }

  static VectorOperator of(List<VectorOperator> operators) {
    return operators.size() == 1 ? operators.getFirst() : new UnionAllOperator(operators);
  }

  @Override
  public void open(PartitionContext partition) {
    current = -1;
    currentIsDone = true;
  }

  @Override
  public void save(Cursor out) {
    out.put(current);
    out.put(currentIsDone ? 1 : 0);
    if (!currentIsDone) {
      operators.get(current).save(out);
    }
  }

  @Override
  public void restore(Cursor in, PartitionContext partition, int generation) {
    current = in.nextInt();
    currentIsDone = in.next() == 1;
    if (!currentIsDone) {
      operators.get(current).open(partition);
      operators.get(current).restore(in, partition, generation);
    }
  }

  @Override
  public boolean advance(PartitionContext partition, int generation) {
    if (currentIsDone) {
      operators.get(++current).open(partition);
    }
    currentIsDone = !operators.get(current).advance(partition, generation);
    return !currentIsDone || current + 1 < operators.size();
  }

  @Override
  public int effort() {
    return operators.get(current).effort();
  }
}
