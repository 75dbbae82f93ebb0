package org.accrete.server;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryPlanTest {
  private static final String CODE_FLAG = "-XX:ReservedCodeCacheSize=";

  /** In MiB, as is the next: the JVM's own limit on compiled code. */
  private static final long USUAL_CODE = 240;

  /** What native memory tracking found beside compiled code, on a node under faults. */
  private static final long MEASURED_RUNTIME = 156;

  @ParameterizedTest
  @ValueSource(longs = {448, 480, 512, 560, 600, 1024, 4096, 65536})
  void aNodeFitsWithEverythingAtItsLimit(long mebibytes) {
    MemoryPlan plan = MemoryPlan.of(mebibytes << 20);
    long code =
        plan.jvmFlags(1).stream()
            .filter(flag -> flag.startsWith(CODE_FLAG))
            .mapToLong(flag -> Long.parseLong(flag.replaceAll("\\D", "")))
            .findFirst()
            .orElse(USUAL_CODE);
    long planned = (plan.heapBytes() + plan.directBytes() + plan.budgetBytes()) >> 20;
    long most = planned + code * 3 / 2 + MEASURED_RUNTIME;
    assertTrue(most <= mebibytes, "the node may take " + most + " MiB");
  }
}
