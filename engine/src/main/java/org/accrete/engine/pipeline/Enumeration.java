package org.accrete.engine.pipeline;

import java.util.Collection;
import org.accrete.base.columns.Type;
import org.accrete.language.plan.Step;

/** Runs {@code range}. It stops rather than pass its end, wrap around, or stand still. */
final class Enumeration extends Expansion {
  private final Step.Range step;
  private final Type type;
  private boolean started;
  private boolean rising;
  private long stride;
  private long value;

  Enumeration(
      Vector input, Vector output, Collection<Integer> carried, Step.Range step, Type type) {
    super(input, output, carried);
    this.step = step;
    this.type = type;
  }

  @Override
  public void open(Site site) {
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
      if (precedes(value, end)) {
        parents[count] = current;
        values[count++] = value;
        long next = type == Type.FLOAT ? bits(real(value) + real(stride)) : value + stride;
        value = precedes(value, next) ? next : end;
      } else {
        current++;
        started = false;
      }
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
