package org.accrete.control.query;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.accrete.base.columns.RowBlock;
import org.accrete.base.query.QueryState;
import org.accrete.control.api.Caller;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.data.Datasets;
import org.accrete.control.membership.Seating;
import org.accrete.control.message.Reply;
import org.accrete.control.reign.Census;
import org.accrete.control.reign.DeferredReply;
import org.accrete.control.reign.Journal;
import org.accrete.control.reign.LeaderContext;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Ending;
import org.accrete.control.state.History;
import org.accrete.control.state.Receipt;
import org.accrete.control.state.Stage;
import org.accrete.control.state.Submission;
import org.accrete.control.state.Work;
import org.accrete.engine.port.Decisions;
import org.accrete.language.planner.Planner;
import org.accrete.language.planner.Situation;

/** What clients and the engine may ask of the leader about queries. */
public final class Queries {
  private static final int MOST_UNFINISHED = 1_000;
  private static final long LONGEST_WAIT_MILLIS = 60_000;

  private final LeaderContext context;
  private final Journal journal;
  private final Catalogue state;
  private final Datasets datasets;
  private final Histories histories;
  private final Stages stages;
  private final Runs runs;
  private final Losses losses;
  private final Snapshots snapshots;
  private final Statuses statuses;

  public Queries(
      LeaderContext context, Journal journal, Census census, Seating seating, Datasets datasets) {
    this.context = context;
    this.journal = journal;
    this.state = journal.state();
    this.datasets = datasets;
    histories = new Histories(context, journal);
    stages = new Stages(journal, histories);
    Endings endings = new Endings(journal, datasets, stages, histories);
    runs = new Runs(context, journal, census, seating, stages, histories, endings);
    losses = new Losses(journal, census, stages, histories);
    snapshots = new Snapshots(journal, census, stages);
    statuses = new Statuses(journal, runs, histories, losses);
  }

  public void step() {
    losses.step(runs.all());
    runs.step();
  }

  /** Whether a stage is about to be started. */
  public boolean arePlanning() {
    return runs.arePlanning();
  }

  /** Tells each query that has begun about a fault. */
  public void setBack(String cause, long atMillis) {
    for (Run run : runs.all()) {
      if (state.find(Stage.class, run.id()).isPresent()
          || !state.get(History.class, run.id()).stages().isEmpty()) {
        histories.setBack(run, cause, atMillis);
      }
    }
  }

  public DeferredReply submit(Caller caller, QueryRequest request) {
    long atMillis = journal.millis();
    String name = Receipt.name("submit", caller, request.requestId());
    return DeferredReply.after(
        context.plan(() -> Compiled.of(request)),
        compiled -> {
          if (state.find(Receipt.class, name).isEmpty()) {
            journal.put(new Receipt(name, accept(caller, request, compiled, atMillis), atMillis));
          }
          return status(state.find(Receipt.class, name).orElseThrow().id());
        });
  }

  public DeferredReply explain(QueryRequest request) {
    return DeferredReply.after(
        context
            .plan(() -> Compiled.of(request))
            .thenCompose(compiled -> {
              Situation situation =
                  runs.situation(compiled, inputsToExplain(request, compiled), Work.none(0));
              return context.plan(() -> Planner.explain(compiled.program(), situation));
            }),
        Reply.Text::new);
  }

  public DeferredReply await(long query, long patienceNanos) {
    DeferredReply ended =
        () -> runs.find(query).isPresent() ? Optional.empty() : Optional.of(status(query));
    long millis = Math.min(LONGEST_WAIT_MILLIS, patienceNanos / 1_000_000);
    return ended.within(journal, millis, () -> status(query));
  }

  public Reply list() {
    return new Reply.Queries(
        state.all(Submission.class).stream().map(query -> statuses.of(query, false)).toList());
  }

  public Reply cancel(Caller caller, long query) {
    caller.mustOwn(submission(query).caller().analyst(), "query " + query);
    runs.find(query)
        .ifPresent(run -> runs.stop(run, QueryState.CANCELLED, "cancelled by " + caller.analyst()));
    return status(query);
  }

  /** The query's ending, if the caller may delete it and it is not deleted yet. */
  public Optional<Ending> toForget(Caller caller, long query) {
    state
        .find(Submission.class, query)
        .ifPresent(found -> caller.mustOwn(found.caller().analyst(), "query " + query));
    if (runs.find(query).isPresent()) {
      throw Refusal.failed("query " + query + " has not ended; cancel it first");
    }
    return state.find(Ending.class, query);
  }

  public Reply program(long query) {
    return new Reply.Text(submission(query).request().program());
  }

  public DeferredReply snapshot(long query) {
    return snapshots.take(submission(query), () -> runs.find(query).flatMap(losses::stall));
  }

  public Reply snapshot(long query, long sequence) {
    return snapshots.earlier(submission(query), sequence);
  }

  public Reply result(long query) {
    return snapshots.result(submission(query));
  }

  /** The engine's decisions, for the control thread. A stuck stage is passed to {@code stuck}. */
  public Decisions decisions(Consumer<Stage> stuck) {
    return new StageDecisions(stages, runs, snapshots, stuck);
  }

  private long accept(Caller caller, QueryRequest request, Compiled compiled, long atMillis) {
    if (runs.all().size() >= MOST_UNFINISHED) {
      throw Refusal.unavailable(MOST_UNFINISHED + " queries are waiting already; try again later");
    }
    Map<String, List<Long>> stored = compiled.bind(request.dataset().map(datasets::named));
    request
        .saveAs()
        .ifPresent(name -> datasets.checkAddition(caller, name, compiled.outputs(), false));
    long query = journal.issueQuery();
    runs.add(
        new Submission(
            query,
            caller,
            request,
            atMillis,
            context.wallClock().millis(),
            stored,
            compiled.outputs()),
        compiled);
    return query;
  }

  /** A program can be explained before the facts that it will be given are known. */
  private Map<String, List<Long>> inputsToExplain(QueryRequest request, Compiled compiled) {
    var dataset = request.dataset().map(datasets::named);
    Map<String, List<RowBlock>> given = new TreeMap<>(compiled.supplied());
    compiled.program().inputs().stream()
        .filter(input -> dataset.flatMap(found -> found.find(input.name())).isEmpty())
        .forEach(input -> given.putIfAbsent(input.name(), List.of()));
    return new Compiled(compiled.program(), given).bind(dataset);
  }

  private Reply status(long query) {
    return new Reply.Queries(List.of(statuses.of(submission(query), true)));
  }

  private Submission submission(long query) {
    return state
        .find(Submission.class, query)
        .orElseThrow(() ->
            Refusal.notFound("unknown query " + query + "; it may have expired, see queries"));
  }
}
