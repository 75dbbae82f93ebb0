package org.accrete.runtime.operator;

import java.util.Arrays;
import java.util.Collection;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Step;

/**
 * Runs {@code range}. It stops rather than pass its end or wrap around. A step of 0 yields the
 * start alone; any other step moves every float in the range, as {@code RANGE_END} has checked.
 */
final class RangeOperator extends ExpandingOperator {
  private final Step.Range step;
  private final Type type;
  private boolean started;
  private boolean rising;
  private long stride;
  private long value;

  RangeOperator(
      RowVector input, RowVector output, Collection<Integer> carried, Step.Range step, Type type) {
    super(input, output, carried);
    this.step = step;
    this.type = type;
  }

  @Override
  public void open(PartitionContext partition) {
    current = 0;
    started = false;
  }

  @Override
  public void save(Cursor out) {
    out.put(current);
    out.put(started ? 1 : 0);
    out.put(started ? value : 0);
  }

  @Override
  public void restore(Cursor in, PartitionContext partition, int generation) {
    restore(in);
  }

  void restore(Cursor in) {
    current = in.nextInt();
    if (in.next() == 1) {
      start(input.registers[step.from()][current], input.registers[step.to()][current]);
    }
    value = in.next();
  }

  @Override
  protected int expand() {
    long[] values = output.register(step.register());
    int count = 0;
    while (current < input.rows && count < values.length) {
      long end = input.registers[step.to()][current];
      if (!started) {
        start(input.registers[step.from()][current], end);
      }
      int first = count;
      count = type == Type.FLOAT ? listReals(end, values, first) : listWholes(end, values, first);
      Arrays.fill(parents, first, count, current);
      if (!precedes(value, end)) {
        current++;
        started = false;
      }
    }
    return count;
  }

  /** Distances and strides are unsigned here, so that none overflows. */
  private int listWholes(long end, long[] values, int first) {
    if (!precedes(value, end)) {
      return first;
    }
    long distance = rising ? end - value : value - end;
    long later = stride == 0 ? 0 : Long.divideUnsigned(distance - 1, rising ? stride : -stride);
    boolean fits = Long.compareUnsigned(later, values.length - first) < 0;
    int count = fits ? first + (int) later + 1 : values.length;
    long next = value;
    for (int row = first; row < count; row++, next += stride) {
      values[row] = next;
    }
    value = fits ? end : next;
    return count;
  }

  private int listReals(long end, long[] values, int first) {
    int count = first;
    while (count < values.length && precedes(value, end)) {
      values[count++] = value;
      long next = bits(real(value) + real(stride));
      value = real(next) != real(value) && precedes(value, next) ? next : end;
    }
    return count;
  }

  private void start(long from, long end) {
    started = true;
    value = from;
    rising = type.sortable(from) < type.sortable(end);
    if (step.step() == Step.Range.TOWARDS) {
      long unit = rising ? 1 : -1;
      stride = type == Type.FLOAT ? bits((double) unit) : unit;
    } else {
      stride = input.registers[step.step()][current];
      boolean zero = type == Type.FLOAT ? real(stride) == 0 : stride == 0;
      rising = zero ? rising : type == Type.UNSIGNED || stride > 0;
    }
  }

  private boolean precedes(long left, long right) {
    return rising
        ? type.sortable(left) < type.sortable(right)
        : type.sortable(left) > type.sortable(right);
  }

  private static double real(long bits) {
    return Double.longBitsToDouble(bits);
  }

  private static long bits(double real) {
    return Double.doubleToRawLongBits(real);
  }
}
