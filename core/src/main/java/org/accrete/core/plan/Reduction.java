package org.accrete.core.plan;

import java.util.ArrayList;
import java.util.List;
import org.accrete.core.columns.Type;

/**
 * An exact aggregate, over the distinct rows of a sealed store that share a key. Rows are counted
 * once however often they arrived, so replay cannot count twice.
 *
 * @param type of the values summed; a number for {@code COUNT}
 */
public record Reduction(Function function, Type type, Phase phase) {
  /** {@code min} and {@code max} need no reduction: they are merges. */
  public enum Function {
    COUNT,
    SUM,
    MEAN
  }

  /** A group is reduced whole in one partition, or in parts and then in total. */
  public enum Phase {
    /** (key, anything, value) to (key, result, error code). {@code COUNT} needs no value. */
    WHOLE,
    /** (key, anything, value) to several rows of (key, partition, limb, amount), all numbers. */
    PARTIAL,
    /** The rows of {@code PARTIAL} to (key, result, error code). */
    TOTAL
  }

  /** The types of the reduced rows. */
  public List<Type> reducedTypes(List<Type> keyTypes) {
    List<Type> types = new ArrayList<>(keyTypes);
    if (phase == Phase.PARTIAL) {
      types.addAll(List.of(Type.NUMBER, Type.NUMBER, Type.NUMBER));
    } else {
      types.addAll(List.of(function == Function.MEAN ? Type.FLOAT : type, Type.NUMBER));
    }
    return List.copyOf(types);
  }
}
