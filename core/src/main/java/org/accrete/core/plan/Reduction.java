package org.accrete.core.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.accrete.core.columns.Type;

/**
 * An exact aggregate, over the distinct rows of a sealed store that share a key. Rows are counted
 * once however often they arrived, so replay cannot count twice.
 *
 * @param type of the values summed; a number for {@code COUNT}
 * @param groupColumns how many leading columns are the key
 */
public record Reduction(Function function, Type type, int groupColumns, Phase phase) {
  /** {@code min} and {@code max} need no reduction: they are merges. */
  public enum Function {
    COUNT,
    SUM,
    MEAN,
    /** The sample's standard deviation. A group of one row has none, and is left out. */
    STDDEV
  }

  /** A group is reduced whole in one partition, or in parts and then in total. */
  public enum Phase {
    /** (key, anything, value) to (key, result, error code). {@code COUNT} needs no value. */
    WHOLE,
    /**
     * (key, anything, value) to a few rows of (key, part, slice, high, low), all numbers. Each is a
     * named part of an exact sum, in 128 bits. The slice says which rows were reduced. {@code
     * COUNT} has just (key, slice, count).
     */
    PARTIAL,
    /** The rows of {@code PARTIAL} to (key, result, error code). */
    TOTAL
  }

  public Reduction in(Phase other) {
    return new Reduction(function, type, groupColumns, other);
  }

  public boolean addsValues() {
    return function != Function.COUNT;
  }

  /** How many columns follow the key in a row of {@code PARTIAL}. */
  public int partialColumns() {
    return addsValues() ? 4 : 2;
  }

  /** The types of the reduced rows, given those of any rows that begin with the key. */
  public List<Type> reducedTypes(List<Type> rowTypes) {
    List<Type> types = new ArrayList<>(rowTypes.subList(0, groupColumns));
    if (phase == Phase.PARTIAL) {
      types.addAll(Collections.nCopies(partialColumns(), Type.NUMBER));
    } else {
      types.addAll(
          List.of(
              function == Function.MEAN || function == Function.STDDEV ? Type.FLOAT : type,
              Type.NUMBER));
    }
    return List.copyOf(types);
  }
}
