package org.accrete.control.query;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.accrete.base.query.QueryState;
import org.accrete.control.api.Refusal;
import org.accrete.control.membership.Seating;
import org.accrete.control.reign.Census;
import org.accrete.control.reign.Journal;
import org.accrete.control.reign.LeaderContext;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.History;
import org.accrete.control.state.Kept;
import org.accrete.control.state.Showing;
import org.accrete.control.state.Stage;
import org.accrete.control.state.Submission;
import org.accrete.control.state.Work;
import org.accrete.engine.port.Progress;
import org.accrete.language.plan.Hub;
import org.accrete.language.plan.StagePlan;
import org.accrete.language.plan.Table;
import org.accrete.language.planner.Next;
import org.accrete.language.planner.Planner;
import org.accrete.language.planner.Situation;

/**
 * Takes unfinished queries from stage to stage.
 *
 * <p>A query has at most one stage. Whenever it has none, the planner is asked what to do given the
 * tables that exist, so a lost table is simply planned again. A query is complete only when the
 * planner says so and two live hosts have every part of its answer.
 */
final class Runs {
  private final LeaderContext context;
  private final Journal journal;
  private final Catalogue state;
  private final Census census;
  private final Seating seating;
  private final Stages stages;
  private final Histories histories;
  private final Endings endings;
  private final NavigableMap<Long, Run> runs = new TreeMap<>();

  Runs(
      LeaderContext context,
      Journal journal,
      Census census,
      Seating seating,
      Stages stages,
      Histories histories,
      Endings endings) {
    this.context = context;
    this.journal = journal;
    this.state = journal.state();
    this.census = census;
    this.seating = seating;
    this.stages = stages;
    this.histories = histories;
    this.endings = endings;
    for (Work work : state.all(Work.class)) {
      Submission submission = state.get(Submission.class, work.query());
      Run run = new Run(submission, context.plan(() -> Compiled.of(submission.request())));
      run.admitted = state.find(Stage.class, run.id()).isPresent();
      runs.put(run.id(), run);
    }
  }

  Optional<Run> find(long query) {
    return Optional.ofNullable(runs.get(query));
  }

  Collection<Run> all() {
    return runs.values();
  }

  void add(Submission submission, Compiled compiled) {
    long query = submission.query();
    journal.announce("query " + query + " of " + submission.caller().analyst() + " was submitted");
    journal.put(submission);
    journal.put(Work.none(query));
    journal.put(History.empty(query));
    journal.put(Showing.nothing(query));
    runs.put(query, new Run(submission, CompletableFuture.completedFuture(compiled)));
  }

  void stop(Run run, QueryState ending, String reason) {
    endings.stop(run, ending, reason);
    runs.remove(run.id());
  }

  /** Whether the planner is about to answer, so that its stage could share a commit. */
  boolean arePlanning() {
    return runs.values().stream().anyMatch(r -> r.planning != null && !r.planning.next().isDone());
  }

  void step() {
    List<Run> queue = new ArrayList<>();
    for (Run run : List.copyOf(runs.values())) {
      Optional<Stage> stage = state.find(Stage.class, run.id());
      long limitMillis = run.submission.request().timeLimitMillis();
      if (limitMillis > 0 && journal.millis() - run.submission.atMillis() > limitMillis) {
        String where = stage.map(running -> " in " + running.plan().title()).orElse("");
        stop(
            run,
            QueryState.FAILED,
            "the time limit of "
                + limitMillis / 1e3
                + " s passed"
                + where
                + "; raise it, or narrow the query");
      } else if (stage.isPresent()) {
        histories.observe(run, stage.get());
        if (!turnBackIfHeavy(run, stage.get())) {
          replanIfSkewed(run, stage.get());
        }
      } else if (run.admitted) {
        advance(run);
      } else {
        queue.add(run);
      }
    }
    offerPlaces(queue);
  }

  /** What the planner needs to know about a query with these inputs and tables of its own. */
  Situation situation(Compiled compiled, Map<String, List<Long>> inputs, Work work) {
    Map<String, List<Table>> stored = new TreeMap<>();
    inputs.forEach((name, ids) -> stored.put(name, ids.stream().map(state::table).toList()));
    Map<String, Table> sealed = new TreeMap<>();
    state.all(Kept.class).forEach(kept -> sealed.put(kept.name(), state.table(kept.table())));
    work.tables().forEach((name, table) -> sealed.put(name, state.table(table)));
    return new Situation(
        seating.partitions(),
        state.roster().live().size(),
        stored,
        compiled.supplied(),
        sealed,
        work.faults(),
        work.hubs(),
        context.thresholds());
  }

  /** A stage that has been shown in a snapshot, or has met a fault, is never given up. */
  private boolean turnBackIfHeavy(Run run, Stage stage) {
    long work = context.progress().apply(stage.id()).map(Admission::work).orElse(0L);
    boolean untouched = !stages.isShown(stage) && stage.rewinds().size() == 1;
    long ageMillis = untouched ? journal.millis() - stage.startedAtMillis() : Long.MAX_VALUE;
    boolean turnsBack = Admission.turnsBack(run, work, ageMillis, runs.values());
    if (turnsBack) {
      stages.end(run, stage, false);
    }
    return turnsBack;
  }

  private void replanIfSkewed(Run run, Stage stage) {
    Optional<Progress> progress = context.progress().apply(stage.id());
    if (progress.isEmpty() || progress.get().hubs().isEmpty() || stages.isShown(stage)) {
      return;
    }
    Work work = state.get(Work.class, run.id());
    int workers = state.roster().live().stream().mapToInt(each -> each.identity().workers()).sum();
    long ageMillis = journal.millis() - stage.startedAtMillis();
    List<Hub> hubs =
        new Imbalance(progress.get(), workers, ageMillis)
            .worthSlicing(work.hubs(), context.thresholds());
    if (!hubs.isEmpty()) {
      journal.announce(
          "query "
              + run.id()
              + " met a hub in "
              + hubs.getFirst().relation()
              + ", and plans that stage again");
      journal.put(work.withHubs(hubs));
      stages.end(run, stage, false);
    }
  }

  /** Comes last in a step, so that a place that is freed goes to the first in line. */
  private void offerPlaces(List<Run> queue) {
    queue.sort(Admission.fairOrder(runs.values()).reversed());
    while (!queue.isEmpty()) {
      Run next = queue.removeLast();
      advance(next);
      if (next.admitted) {
        queue.sort(Admission.fairOrder(runs.values()).reversed());
      }
    }
  }

  private void advance(Run run) {
    Run.Planning planning = run.planning;
    CompletableFuture<?> awaited = planning == null ? run.compiled : planning.next();
    if (awaited.isCompletedExceptionally()) {
      String problem = Refusal.of(awaited.exceptionNow()).getMessage();
      stop(run, QueryState.FAILED, "the query could not be planned: " + problem);
    } else if (!seating.prepare()) {
      run.waiting = "the cluster is still forming";
    } else if (awaited.isDone() && (planning == null || isStale(planning))) {
      Compiled compiled = run.compiled.resultNow();
      Situation situation =
          situation(compiled, run.submission.stored(), state.get(Work.class, run.id()));
      run.planning =
          new Run.Planning(
              situation, context.plan(() -> Planner.next(compiled.program(), situation)));
    } else if (awaited.isDone() && planning != null) {
      switch (planning.next().resultNow()) {
        case Next.Run next -> start(run, next);
        case Next.Done(Map<String, Table> answers) -> complete(run, answers);
        case Next.Fail(String reason) -> stop(run, QueryState.FAILED, reason);
      }
    }
  }

  /** Whether a table that the plan reads has gone, or one that it would build has appeared. */
  private boolean isStale(Run.Planning planning) {
    Situation then = planning.situation();
    return then.partitions() != seating.partitions()
        || switch (planning.next().resultNow()) {
          case Next.Run(StagePlan plan, _) ->
              !exist(plan.inputs())
                  || Stages.keptNames(plan).stream()
                      .filter(name -> !then.sealed().containsKey(name))
                      .anyMatch(name -> state.find(Kept.class, name).isPresent());
          case Next.Done(Map<String, Table> answers) -> !exist(answers.values());
          case Next.Fail _ -> false;
        };
  }

  private boolean exist(Collection<Table> tables) {
    return tables.stream().allMatch(table -> state.hasTable(table.id()));
  }

  private void start(Run run, Next.Run next) {
    Optional<Stage> builder = stages.building(next.stage());
    if (builder.isPresent()) {
      run.admitted = false;
      run.waiting = "query " + builder.get().query() + " is building an index that this one needs";
    } else if (!Admission.admit(run, next.stage(), runs.values(), journal.millis())) {
      run.waiting = "the cluster is running as many queries of this size as it can";
    } else {
      run.waiting = "";
      run.planning = null;
      stages.start(run, next);
    }
  }

  private void complete(Run run, Map<String, Table> answers) {
    if (answers.values().stream().allMatch(table -> census.isSafe(table.id()))) {
      endings.complete(run, answers);
      runs.remove(run.id());
    } else {
      run.waiting = census.diskFault().orElse("the answer is being copied to a second host");
    }
  }
}
