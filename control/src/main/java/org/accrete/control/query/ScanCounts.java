package org.accrete.control.query;

import static java.util.stream.Collectors.groupingBy;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.accrete.compiler.program.Rule;
import org.accrete.control.state.RunningStage;
import org.accrete.core.plan.FusedPlan;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.runtime.port.PipelineStats;

/**
 * How many rows each question derived, where that is its number of matches: it scanned the given
 * rows themselves, since an index may have merged some, and no fault made it fire a row twice.
 */
final class ScanCounts {
  private final Map<Integer, Long> byRule = new HashMap<>();

  Map<Integer, Long> byRule() {
    return byRule;
  }

  void observeSealed(ActiveQuery run, RunningStage stage, List<PipelineStats> stats) {
    StagePlan plan = stage.plan();
    if (stage.rewinds().size() > 1 || stats.size() != plan.pipelines().size()) {
      return;
    }
    observe(run, plan, stats, pipeline -> scansGivenRows(pipeline, run, plan));
  }

  void observeFused(ActiveQuery run, FusedPlan plan, List<PipelineStats> stats) {
    Set<Integer> whole = new HashSet<>(plan.given().values());
    plan.fetches().stream()
        .filter(FusedPlan.Whole.class::isInstance)
        .forEach(fetch -> whole.add(fetch.store()));
    observe(
        run,
        plan.stage(),
        stats,
        pipeline ->
            pipeline.steps().stream()
                .anyMatch(step ->
                    step instanceof Step.ProbeStore probe && whole.contains(probe.store())));
  }

  private void observe(
      ActiveQuery run,
      StagePlan plan,
      List<PipelineStats> stats,
      Predicate<Pipeline> readsGivenRows) {
    IntStream.range(0, stats.size())
        .boxed()
        .collect(groupingBy(index -> plan.pipelines().get(index).rule()))
        .forEach((number, indexes) ->
            run.rule(number)
                .filter(Rule::isQuestion)
                .filter(rule ->
                    indexes.stream()
                        .map(plan.pipelines()::get)
                        .allMatch(each -> readsGivenRows.test(each) && answers(each, rule, plan)))
                .ifPresent(_ ->
                    byRule.put(
                        number,
                        indexes.stream().map(stats::get).mapToLong(PipelineStats::derived).sum())));
  }

  private static boolean scansGivenRows(Pipeline pipeline, ActiveQuery run, StagePlan plan) {
    return switch (pipeline.source()) {
      case Source.Scan scan ->
          !scan.keysOnly()
              && plan.inputs().stream()
                  .filter(input -> input.id() == scan.table())
                  .anyMatch(input -> run.submission.storedTables().containsAll(input.segments()));
      case Source.Literal literal -> !literal.bindings().isEmpty();
      case Source.Fired _, Source.Centres _, Source.Cells _, Source.Contacts _ -> false;
    };
  }

  private static boolean answers(Pipeline pipeline, Rule question, StagePlan plan) {
    return pipeline.steps().getLast() instanceof Step.Emit emit
        && plan.stores().get(emit.store()).name().equals(question.head().relation());
  }
}
