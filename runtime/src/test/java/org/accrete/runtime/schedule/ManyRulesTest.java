package org.accrete.runtime.schedule;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.runtime.operator.FragmentedPlan;
import org.junit.jupiter.api.Test;

class ManyRulesTest {
  private static final int RULES = 5000;
  private static final int VECTOR_ROWS = 1024;

  @Test
  @SuppressWarnings("NullAway") // Nothing fires, so nothing is sent.
  void aWorkerAllocatesNoMoreForThemThanItsStageIsCharged() {
    Source facts = new Source.Literal(new byte[0], List.of(new Binding(0, 0)));
    Pipeline rule = new Pipeline(0, List.of(Type.NUMBER), facts, List.of());
    FragmentedPlan plan =
        new FragmentedPlan(
            new StagePlan("", List.of(), List.of(), Collections.nCopies(RULES, rule)));
    ThreadMXBean thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = thread.getCurrentThreadAllocatedBytes();
    new DeltaScheduler(
        plan,
        List.of(),
        null,
        _ -> null,
        VECTOR_ROWS,
        VECTOR_ROWS,
        1,
        new VectorBackoff(),
        () -> 0);
    long allocated = thread.getCurrentThreadAllocatedBytes() - before;
    assertTrue(allocated < plan.heapBytes(VECTOR_ROWS, 8), allocated + " bytes were allocated");
  }
}
