package org.accrete.control.query;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.accrete.control.api.Timeline;
import org.accrete.core.env.NodeId;
import org.accrete.runtime.port.StageProgress;
import org.accrete.runtime.port.StageUsage;
import org.junit.jupiter.api.Test;

class TimelineSamplerTest {
  private static final NodeId NODE = new NodeId("node");

  @Test
  void aDayOfWorkFitsTheSamplesAndNoFactIsCountedTwice() {
    TimelineSampler sampler = new TimelineSampler(Timeline.EMPTY, false);
    long facts = 0;
    for (long millis = 100; millis <= 86_400_000; millis += 100) {
      if (sampler.isDue(millis)) {
        facts = millis;
        // A rewind shows no facts for a moment.
        sampler.observe(1, progress(0, millis * 1_000_000));
        sampler.observe(1, progress(facts, millis * 1_000_000));
        sampler.sample(millis, _ -> 2);
      }
    }
    List<Timeline.Sample> samples = sampler.timeline().samples();
    assertEquals(120, samples.size());
    assertEquals(facts, samples.stream().mapToLong(Timeline.Sample::newFacts).sum());
    samples.forEach(sample -> assertEquals(50, sample.busyPercent()[0]));
  }

  @Test
  void aNewLeaderDoesNotTakeTheTotalsSoFarForNews() {
    TimelineSampler sampler = new TimelineSampler(Timeline.EMPTY, true);
    sampler.observe(1, progress(1_000_000, 5));
    sampler.observe(1, progress(1_000_007, 5));
    sampler.sample(1000, _ -> 1);
    assertEquals(7, sampler.timeline().samples().getFirst().newFacts());
  }

  @Test
  void aTimelineIsSavedEachTimeItDoublesAndThenEveryThirtySeconds() {
    TimelineSampler sampler = new TimelineSampler(Timeline.EMPTY, false);
    List<Integer> savedAtSeconds = new ArrayList<>();
    for (int millis = 500; millis <= 100_000; millis += 500) {
      sampler.sample(millis, _ -> 1);
      if (sampler.isDueForSaving()) {
        sampler.markSaved();
        savedAtSeconds.add(millis / 1000);
      }
    }
    assertEquals(List.of(1, 2, 4, 8, 16, 32, 62, 92), savedAtSeconds);
  }

  private static StageProgress progress(long facts, long busyNanos) {
    return new StageProgress(
        1,
        StageProgress.Phase.RUNNING,
        1,
        0,
        0,
        0,
        0,
        0,
        List.of(),
        List.of(facts),
        List.of(new StageProgress.NodeLoad(NODE, 0, 0, busyNanos, 0)),
        StageUsage.NONE,
        List.of(),
        0,
        0);
  }
}
