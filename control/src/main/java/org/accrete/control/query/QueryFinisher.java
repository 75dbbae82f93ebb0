package org.accrete.control.query;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.context.StoredNames;
import org.accrete.compiler.planner.notes.MergedRows;
import org.accrete.compiler.planner.order.SortPlanner;
import org.accrete.compiler.program.EmptyOutputs;
import org.accrete.control.api.NameLimit;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.Recipe;
import org.accrete.control.api.Refusal;
import org.accrete.control.data.RefreshResults;
import org.accrete.control.data.SavedRelations;
import org.accrete.control.data.StoredInputs;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.CachedIndex;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.PublishedSnapshot;
import org.accrete.control.state.QueryHistoryEntry;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.control.state.SharedProgram;
import org.accrete.control.state.SnapshotWatermark;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.control.state.TableDescription;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Table;
import org.accrete.core.query.QueryState;
import org.accrete.runtime.port.FusedOutcome;

/** The edits with which a query ends. Whatever it alone named is then swept away. */
final class QueryFinisher {
  private final WorkingState workingState;
  private final Catalogue state;
  private final SavedRelations saves;
  private final RefreshResults refreshes;
  private final SharedPrograms sharedPrograms;
  private final StageLifecycle stages;
  private final HistoryRecorder historyRecorder;

  QueryFinisher(
      WorkingState workingState,
      SavedRelations saves,
      RefreshResults refreshes,
      StageLifecycle stages,
      HistoryRecorder historyRecorder) {
    this.workingState = workingState;
    this.state = workingState.state();
    this.saves = saves;
    this.refreshes = refreshes;
    sharedPrograms = new SharedPrograms(workingState);
    this.stages = stages;
    this.historyRecorder = historyRecorder;
  }

  /** Ends the query with no answer. */
  void stop(ActiveQuery run, QueryState ending, String reason) {
    stages.abandon(run, "it is ending");
    closeHistory(run);
    stopWithoutHistory(run, ending, reason);
  }

  /** Only exchanges the query's entries, and so runs none of the code that may have failed it. */
  void stopWithoutHistory(ActiveQuery run, QueryState ending, String reason) {
    run.discardPlan();
    state.find(RunningStage.class, run.id()).ifPresent(workingState::remove);
    state.all(PublishedSnapshot.class, run.id()).forEach(workingState::remove);
    putOutcome(run, ending, reason, Map.of(), List.of(), Map.of(), Optional.empty());
  }

  void complete(ActiveQuery run, NextAction.Done done) {
    SubmissionEntry submission = run.submission;
    if (submission.target().refreshed().isPresent()) {
      Map<String, QueryOutcome.SavedAnswer> saved =
          refreshes.add(submission, lookupsOf(run), done, sortedAnswers(run, done));
      end(run, QueryState.COMPLETE, "", Map.of(), submission.notes());
      workingState.put(state.get(QueryOutcome.class, run.id()).with(saved));
      return;
    }
    Map<String, Table> answers = done.answers();
    Map<String, Long> tables = new TreeMap<>();
    answers.forEach((relation, table) -> tables.put(relation, table.id()));
    Map<String, Long> rows = new HashMap<>();
    answers.forEach((relation, table) -> rows.put(relation, table.statistics().rows()));
    List<String> notes = new ArrayList<>(notes(run, rows));
    if (submission.request().saveAs().isPresent()) {
      try {
        notes.addAll(saves.commit(submission, lookupsOf(run), done.changes()));
      } catch (Refusal refusal) {
        // A client that waits for `complete` must not take the outputs for saved.
        String reason =
            "nothing was saved, because %s. The answer can still be fetched: accrete fetch %d"
                .formatted(refusal.getMessage(), run.id());
        dropSamples(answers);
        end(run, QueryState.FAILED, reason, tables, notes);
        return;
      }
    } else if (submission.request().clusterKeys().isEmpty()) {
      dropSamples(answers);
    }
    end(run, QueryState.COMPLETE, "", tables, notes);
  }

  /** For a small query whose answer has just been written. */
  void complete(ActiveQuery run, SmallQuery.Writing written) {
    FusedOutcome.Answered outcome = written.outcome();
    var shared =
        sharedPrograms.share(run.submission, historyRecorder.evaluatedInMemory(run, written));
    Map<String, Long> rows = new HashMap<>();
    List<Store> stores = written.plan().stage().stores();
    for (int store = 0; store < stores.size(); store++) {
      rows.merge(stores.get(store).name(), outcome.rowsByStore().get(store), Math::max);
    }
    Map<String, QueryOutcome.SmallAnswer> answers = new TreeMap<>();
    outcome
        .answers()
        .forEach((relation, answer) -> {
          var slice = Optional.ofNullable(written.slices().resultNow().get(relation));
          answers.put(
              relation, new QueryOutcome.SmallAnswer(answer.rows(), answer.digest(), slice));
          rows.put(relation, answer.rows());
        });
    List<String> notes = notes(run, rows);
    closeHistory(run);
    putOutcome(run, QueryState.COMPLETE, "", Map.of(), notes, answers, Optional.of(shared));
  }

  private static Map<String, Table> sortedAnswers(ActiveQuery run, NextAction.Done done) {
    Map<String, Table> sorted = new TreeMap<>(done.answers());
    sorted
        .keySet()
        .removeIf(name -> !SortPlanner.isSorted(run.compiled.resultNow().program().relation(name)));
    return sorted;
  }

  private static List<Recipe.Lookup> lookupsOf(ActiveQuery run) {
    return RecipeLookups.of(
        run.submission.request(), run.compiled.resultNow(), run.submission.target().inputs());
  }

  private void dropSamples(Map<String, Table> answers) {
    answers
        .values()
        .forEach(
            table -> workingState.put(new TableDescription(StageLifecycle.withoutSample(table))));
  }

  /** {@code rows} has those of each answer at least. */
  private List<String> notes(ActiveQuery run, Map<String, Long> rows) {
    CompiledQuery compiled = run.compiled.resultNow();
    Map<String, List<Table>> stored = StoredInputs.tables(run.submission.stored(), state);
    Set<String> names = Set.copyOf(stored.keySet());
    // The statistics of a relation that has tombstones count rows that it lacks.
    stored
        .entrySet()
        .removeIf(input ->
            Table.spansOf(input.getValue()).stream()
                .anyMatch(span -> names.contains(StoredNames.removed(span.relation()))));
    List<Table> indexes =
        state.all(CachedIndex.class).stream().map(index -> state.table(index.table())).toList();
    List<String> merged =
        MergedRows.notes(
            compiled.program(),
            stored,
            compiled.supplied(),
            indexes,
            rows,
            run.scanCounts.byRule());
    return Stream.of(run.submission.notes(), explainEmptyOutputs(run, rows), merged)
        .flatMap(List::stream)
        .toList();
  }

  private List<String> explainEmptyOutputs(ActiveQuery run, Map<String, Long> known) {
    CompiledQuery compiled = run.compiled.resultNow();
    Set<String> given = new HashSet<>();
    compiled
        .supplied()
        .forEach((relation, blocks) ->
            blocks.stream().filter(block -> block.rows() > 0).forEach(_ -> given.add(relation)));
    StoredInputs.tables(run.submission.stored(), state)
        .forEach((relation, tables) ->
            tables.stream()
                .filter(table -> table.statistics().rows() > 0)
                .forEach(_ -> given.add(relation)));
    Map<String, Long> counted = new HashMap<>();
    state.get(QueryHistoryEntry.class, run.id()).stages().stream()
        .filter(QueryReport.Stage::sealed)
        .flatMap(stage -> stage.rowsByRelation().stream())
        .forEach(rows -> counted.merge(rows.name(), rows.count(), Math::max));
    counted.putAll(known);
    return EmptyOutputs.explain(compiled.program(), given, counted);
  }

  private void end(
      ActiveQuery run,
      QueryState ending,
      String reason,
      Map<String, Long> answers,
      List<String> notes) {
    closeHistory(run);
    putOutcome(run, ending, reason, answers, notes, Map.of(), Optional.empty());
  }

  private void closeHistory(ActiveQuery run) {
    historyRecorder.recovered(run);
    historyRecorder.endTimeline(run);
  }

  private void putOutcome(
      ActiveQuery run,
      QueryState ending,
      String reason,
      Map<String, Long> answers,
      List<String> notes,
      Map<String, QueryOutcome.SmallAnswer> smallAnswers,
      Optional<SharedProgram.Difference> sharedProgram) {
    SnapshotWatermark watermark = state.get(SnapshotWatermark.class, run.id());
    workingState.logAfterCommit(
        "query %d of %s ended after %d ms: %s"
            .formatted(
                run.id(),
                run.analyst(),
                workingState.millis() - run.submission.atMillis(),
                reason.isEmpty()
                    ? "complete"
                    : NameLimit.shortened(reason, QueryOutcome.LONGEST_REASON)));
    workingState.remove(watermark);
    workingState.remove(state.get(SealedWork.class, run.id()));
    workingState.put(run.submission.ended(sharedProgram.isPresent()));
    workingState.put(
        new QueryOutcome(
            run.id(),
            ending,
            reason,
            workingState.millis(),
            answers,
            watermark.sequence() + 1,
            notes,
            smallAnswers,
            sharedProgram,
            Map.of(),
            0));
  }
}
