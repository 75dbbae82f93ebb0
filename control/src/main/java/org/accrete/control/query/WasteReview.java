package org.accrete.control.query;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.accrete.compiler.planner.GatheredRecursion;
import org.accrete.compiler.planner.TopologicalRecursion;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Table;
import org.accrete.runtime.port.PipelineStats;
import org.accrete.runtime.port.StageProgress;

/**
 * Asks the planner whether a recursion that fires its facts over and over should start again as a
 * {@link TopologicalRecursion}. It asks once the joins have cost what that plan would for the keys
 * so far, and again whenever they have doubled. Likewise, it asks for a {@link GatheredRecursion}
 * once thin steps have waited as long as one worker would need for all of the input. A store starts
 * again at most once.
 */
final class WasteReview {
  /** The further stages take about as long as joining this fraction of a large relation. */
  private static final int JOINS_PER_LARGE = 4;

  /** Counting down costs about as much as so many joins, for each key and for each link. */
  private static final int COST_OF_ORDER = 2;

  /** One worker gathers and joins about so many rows in the time of a hop. */
  private static final long ROWS_PER_HOP = 1 << 10;

  /** Fewer hops take hardly longer than the further stages. */
  private static final int FEWEST_HOPS = 1 << 10;

  /** With more joins than this for each hop, the workers' number is of some use. */
  private static final long THIN_STEP = 256;

  /** Once it has joined more of its input, a recursion may well end before it could be gathered. */
  private static final int INPUT_PER_JOINS_DONE = 4;

  /** So many rows take one worker about ten seconds, which a crash may cost again. */
  private static final long MOST_GATHERED = 1 << 24;

  private final RepeatedJoins repeats = new RepeatedJoins();
  private final ReplanQuestion question = new ReplanQuestion();

  /** Asks if it is time to, and gives what to record once the answer is to start again. */
  Optional<Map<String, Long>> advance(
      RunningStage stage,
      StageProgress progress,
      SealedWork work,
      Catalogue state,
      PlannerThresholds thresholds,
      Function<Map<String, Long>, Future<Boolean>> planner) {
    return question.advance(
        stage,
        work,
        () -> wastedJoins(stage, progress, state, thresholds.largeRows() / JOINS_PER_LARGE),
        planner);
  }

  private Map<String, Long> wastedJoins(
      RunningStage stage, StageProgress progress, Catalogue state, long fewestJoins) {
    Map<String, Long> wasted = new TreeMap<>();
    if (progress.phase() != StageProgress.Phase.RUNNING) {
      return wasted;
    }
    StagePlan plan = stage.plan();
    List<PipelineStats> counts = repeats.leaveOut(stage, progress);
    long[] joins = new long[plan.stores().size()];
    double[] links = new double[joins.length];
    for (int at = 0; at < counts.size(); at++) {
      Pipeline pipeline = plan.pipelines().get(at);
      if (pipeline.source() instanceof Source.Fired(int store, _)) {
        joins[store] += counts.get(at).joined();
        links[store] += joinsForEachFact(pipeline, plan, state);
      }
    }
    long read = plan.inputs().stream().mapToLong(each -> each.statistics().rows()).sum();
    int hops = progress.usage().hops();
    boolean isThin =
        hops >= FEWEST_HOPS
            && progress.joined() <= THIN_STEP * hops
            && progress.joined() <= read / INPUT_PER_JOINS_DONE
            && read >= TopologicalRecursion.FEWEST_LINKS;
    long affordable = Math.min(MOST_GATHERED, ROWS_PER_HOP * Integer.highestOneBit(hops));
    for (int at = 0; at < progress.rowsByStore().size(); at++) {
      long facts = progress.rowsByStore().get(at);
      Store store = plan.stores().get(at);
      double ordered = COST_OF_ORDER * (1 + links[at]) * (double) facts;
      if ((store.merge() == Store.Merge.MIN || store.merge() == Store.Merge.MAX)
          && Math.max(read, facts) >= TopologicalRecursion.FEWEST_LINKS
          && joins[at] > Math.max(fewestJoins, (long) ordered)) {
        wasted.put(TopologicalRecursion.observationOf(store.name()), Long.highestOneBit(joins[at]));
      } else if (isThin && joins[at] > 0 && read <= affordable) {
        wasted.put(GatheredRecursion.observationOf(store.name()), affordable);
      }
    }
    return wasted;
  }

  private static double joinsForEachFact(Pipeline pipeline, StagePlan plan, Catalogue state) {
    double rows = 1;
    double joins = 0;
    for (Step step : pipeline.steps()) {
      if (step instanceof Step.Probe probe) {
        rows *= rowsForEachKey(plan.input(probe.table()), state);
        joins += rows;
      }
    }
    return joins;
  }

  /** A stage's own tables have lost their statistics, but the catalogue's have not. */
  private static double rowsForEachKey(Table index, Catalogue state) {
    long keys =
        index.segments().stream()
            .filter(state::hasTable)
            .mapToLong(segment -> state.table(segment).statistics().groups())
            .sum();
    return Math.max(1, (double) index.statistics().rows() / Math.max(1, keys));
  }
}
