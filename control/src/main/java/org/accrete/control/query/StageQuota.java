package org.accrete.control.query;

import java.util.List;
import org.accrete.control.state.Member;
import org.accrete.core.plan.Table;

/**
 * What a stage may hold when its analyst names no limit. Memory spills, so without one a recursion
 * that never ends would fill every disk.
 */
final class StageQuota {
  /** Facts take up to three times their own size, with their index and room to grow. */
  private static final int TIMES_MEMORY = 8;

  /** A stage that only copies its input must pass, however large that is. */
  private static final int TIMES_INPUT = 4;

  private StageQuota() {}

  static long defaultBytes(List<Table> inputs, List<Member> members) {
    long memoryBytes = members.stream().mapToLong(each -> each.identity().memoryBytes()).sum();
    long inputBytes =
        inputs.stream()
            .mapToLong(table -> table.statistics().rows() * table.types().size() * Long.BYTES)
            .sum();
    return TIMES_MEMORY * memoryBytes + TIMES_INPUT * inputBytes;
  }
}
