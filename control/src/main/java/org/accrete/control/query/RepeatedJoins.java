package org.accrete.control.query;

import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.accrete.control.state.RunningStage;
import org.accrete.runtime.port.PipelineStats;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.port.StageProgress;

/**
 * Takes what rewinds have had done twice out of the counts of a query's running stage. After a
 * rewind to the start, counting begins again. After any other, it pauses for the redoing. A new
 * leader cannot tell what earlier rewinds had repeated, so after those it also begins again.
 */
final class RepeatedJoins {
  private long stageId = -1;
  private long epoch = -1;
  private List<PipelineStats> seen = List.of();
  private List<PipelineStats> repeated = List.of();

  /** Few waves gather counts, so an epoch begins with some that lack the last one's final joins. */
  private boolean awaitsNews;

  private boolean missedRewinds;

  /** For progress that is running. */
  List<PipelineStats> leaveOut(RunningStage stage, StageProgress progress) {
    if (stage.id() != stageId) {
      stageId = stage.id();
      missedRewinds = stage.rewinds().size() > 2;
      seen = List.of();
      repeated = List.of();
    }
    List<PipelineStats> all = progress.pipelines();
    Rewind last = stage.rewinds().getLast();
    if (all.isEmpty() || stage.rewinds().size() == 1) {
      seen = all;
      return all;
    } else if (last.epoch() != progress.epoch()) {
      return List.of();
    }
    boolean beginsEpoch = epoch != last.epoch();
    if (last.point() == Rewind.NOTHING || missedRewinds) {
      repeated = beginsEpoch || awaitsNews ? all : repeated;
    } else if ((progress.redoing() || awaitsNews) && !seen.isEmpty()) {
      repeated = combine(combine(all, seen, PipelineStats::less), repeated, PipelineStats::plus);
    }
    awaitsNews = beginsEpoch || (awaitsNews && all.equals(seen));
    missedRewinds &= awaitsNews;
    epoch = last.epoch();
    seen = all;
    return combine(all, repeated, PipelineStats::less);
  }

  private static List<PipelineStats> combine(
      List<PipelineStats> left, List<PipelineStats> right, BinaryOperator<PipelineStats> how) {
    return right.isEmpty()
        ? left
        : IntStream.range(0, left.size())
            .mapToObj(at -> how.apply(left.get(at), right.get(at)))
            .toList();
  }
}
