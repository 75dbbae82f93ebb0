package org.accrete.core.usage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UsageMeterTest {
  private ResourceUsage totals = ResourceUsage.NONE;
  private final UsageMeter meter = new UsageMeter(() -> totals);

  private static ResourceUsage units(long count) {
    return new ResourceUsage(count, 2 * count, 3 * count);
  }

  private void use(long count) {
    totals = totals.plus(units(count));
  }

  @Test
  void aStageThatRunsAlonePaysForEverythingSinceItBegan() {
    use(1000);
    meter.track(List.of(1L), List.of());
    use(70);
    assertEquals(units(70), meter.usageOf(1));
    use(30);
    assertEquals(units(100), meter.usageOf(1));

    meter.track(List.of(2L), List.of());
    use(5);
    assertEquals(units(5), meter.usageOf(2));
  }

  @Test
  void workSideBySideSharesByTheTimeSpentOnEach() {
    meter.track(List.of(1L), List.of());
    use(10);
    meter.track(List.of(1L, 2L), List.of(3L));
    meter.worked(1, 600);
    meter.worked(2, 100);
    meter.worked(3, 300);
    use(100);

    assertEquals(units(70), meter.usageOf(1));
    assertEquals(units(10), meter.usageOf(2));
    assertEquals(Map.of(3L, units(30)), meter.usageOfLoads());
  }

  @Test
  void anIdleLoadPaysOnlyWhileNoStageRuns() {
    meter.track(List.of(), List.of(3L));
    use(7);
    meter.track(List.of(1L), List.of(3L));
    use(100);

    assertEquals(units(100), meter.usageOf(1));
    assertEquals(Map.of(3L, units(7)), meter.usageOfLoads());
  }
}
