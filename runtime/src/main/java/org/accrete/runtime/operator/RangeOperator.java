package org.accrete.runtime.operator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.ObjIntConsumer;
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

  /**
   * Instead of listing the rest of its input, hands it on as pieces, at most a vector at a time.
   * Each is a row of the carried registers, its start and its end. Only for whole numbers.
   */
  void splitRest(List<Integer> carried, ObjIntConsumer<long[][]> pieces) {
    List<Integer> registers = new ArrayList<>(carried);
    registers.addAll(List.of(step.from(), step.to()));
    long[][] source = input.select(registers);
    long[][] columns = new long[source.length][output.capacity];
    if (started) {
      for (int column = 0; column < source.length; column++) {
        Arrays.fill(columns[column], source[column][current]);
      }
      split(
          input.registers[step.from()][current],
          input.registers[step.to()][current],
          columns,
          pieces);
      current++;
      started = false;
    }
    for (int column = 0; column < source.length; column++) {
      System.arraycopy(source[column], current, columns[column], 0, input.rows - current);
    }
    pieces.accept(columns, input.rows - current);
    current = input.rows;
  }

  /**
   * Cuts a range into a vector of equal pieces, and likewise the piece that has been begun, until
   * one starts at the next value. The cuts do not depend on that value, so a firing that is
   * repeated comes to the same pieces, however far it gets.
   */
  private void split(long from, long end, long[][] columns, ObjIntConsumer<long[][]> pieces) {
    long[] starts = columns[columns.length - 2];
    long[] ends = columns[columns.length - 1];
    if (from == value) {
      starts[0] = from;
      ends[0] = end;
      pieces.accept(columns, 1);
      return;
    }
    long lastPlace = placeOf(end + (rising ? -1 : 1), from);
    long length = Long.divideUnsigned(lastPlace, starts.length) + 1;
    int last = (int) Long.divideUnsigned(lastPlace, length);
    int begun = (int) Long.divideUnsigned(placeOf(value, from), length);
    IntToLongFunction bound = piece -> piece > last ? end : from + piece * length * stride;
    split(bound.applyAsLong(begun), bound.applyAsLong(begun + 1), columns, pieces);
    for (int piece = begun + 1; piece <= last; piece++) {
      starts[piece - begun - 1] = bound.applyAsLong(piece);
      ends[piece - begun - 1] = bound.applyAsLong(piece + 1);
    }
    pieces.accept(columns, last - begun);
  }

  /** How many whole strides lie between the start and this number. */
  private long placeOf(long number, long from) {
    return Long.divideUnsigned(rising ? number - from : from - number, rising ? stride : -stride);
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
      value = precedes(value, next) ? next : end;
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
    if (type == Type.FLOAT) {
      return rising ? real(left) < real(right) : real(left) > real(right);
    }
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
