package org.accrete.compiler.planner.lowering;

import java.util.ArrayList;
import java.util.List;

/**
 * One step of a recursion, and the names of its tables.
 *
 * @param count how many steps have been derived with this one
 * @param number the value of the counters
 * @param since the first of the consecutive steps that lead to it. Those just before are empty
 */
public record RecursionStep(long count, long number, long since) {
  /** So many tables of kept rows are merged into one, so a query holds few however long it runs. */
  private static final int FAN_IN = 16;

  /** Before the first. */
  public static final RecursionStep NONE = new RecursionStep(0, Long.MIN_VALUE, Long.MAX_VALUE);

  public RecursionStep followedBy(long next) {
    return new RecursionStep(count + 1, next, count > 0 && next == number + 1 ? since : next);
  }

  /** The rows that a relation has so many steps before this one, without their counter. */
  public String rowsOf(String relation, long lag) {
    return relation + " at step " + (number - lag);
  }

  /** The rows that this step adds to those that are kept of a relation. */
  String newlyKept(String relation) {
    return kept(relation, count - 1, count);
  }

  /** The tables that hold all the kept rows, once this step is finished. */
  public List<String> kept(String relation) {
    List<String> tables = keptEarlier(relation);
    if (count > 0) {
      tables.add(newlyKept(relation));
    }
    return tables;
  }

  /** One table for each unit of each digit of the number of earlier steps. */
  List<String> keptEarlier(String relation) {
    List<String> tables = new ArrayList<>();
    long size = 1;
    for (long end = count - 1; end > 0; end -= size) {
      while (end % (size * FAN_IN) == 0) {
        size *= FAN_IN;
      }
      tables.addFirst(kept(relation, end - size, end));
    }
    return tables;
  }

  private static String kept(String relation, long after, long last) {
    return KeptRows.nameFor(relation)
        + " (part "
        + (after + 1 < last ? after + 1 + " to " : "")
        + last
        + ")";
  }
}
