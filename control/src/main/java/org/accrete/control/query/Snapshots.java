package org.accrete.control.query;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.accrete.base.query.QueryState;
import org.accrete.base.rows.Heading;
import org.accrete.base.table.Part;
import org.accrete.base.table.Statistics;
import org.accrete.control.api.Answer;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.Reply;
import org.accrete.control.reign.Census;
import org.accrete.control.reign.DeferredReply;
import org.accrete.control.reign.Journal;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Ending;
import org.accrete.control.state.Showing;
import org.accrete.control.state.Shown;
import org.accrete.control.state.Stage;
import org.accrete.control.state.Submission;
import org.accrete.control.state.Work;
import org.accrete.engine.port.Decisions;
import org.accrete.language.plan.Seal;

/**
 * Serves answers, final or so far.
 *
 * <p>No snapshot takes anything back, because each shows the query's {@link Showing}, and an entry
 * of that is replaced only by a table merged with it or by the relation's final table. A stage that
 * was planned again cannot merge with its predecessor's snapshots, so it takes none. If an entry's
 * table is on no live node, snapshots are refused until it is back or the relation is sealed.
 */
final class Snapshots {
  private static final long PATIENCE_MILLIS = 120_000;
  private static final long STALLED_PATIENCE_MILLIS = 3_000;
  private static final int MOST_SHOWN = 16;
  private static final int MOST_SHOWN_WITH_REPEATS = 256;

  private final Journal journal;
  private final Catalogue state;
  private final Census census;
  private final Stages stages;
  private final Map<Long, String> refusals = new HashMap<>();

  Snapshots(Journal journal, Census census, Stages stages) {
    this.journal = journal;
    this.state = journal.state();
    this.census = census;
    this.stages = stages;
    // A wrong wall clock must not shorten a snapshot's life.
    long guessed = journal.guessedMillis();
    for (Shown shown : guessed > 0 ? state.all(Shown.class) : List.<Shown>of()) {
      journal.put(
          new Shown(shown.query(), shown.sequence(), shown.atMillis() + guessed, shown.tables()));
    }
  }

  /** Has the running stage write its outputs, if it has any, and then serves them. */
  DeferredReply take(Submission submission, Supplier<Optional<String>> stall) {
    long query = submission.query();
    Optional<Long> ordered = state.find(Stage.class, query).flatMap(this::order);
    long orderedAtMillis = journal.millis();
    long served = state.find(Showing.class, query).map(Showing::sequence).orElse(0L);
    return () -> {
      if (state.find(Work.class, query).isEmpty()) {
        return Optional.of(result(submission));
      }
      if (ordered.isPresent()
          && ordered.equals(state.find(Stage.class, query).flatMap(Snapshots::exposure))) {
        long waited = journal.millis() - orderedAtMillis;
        Optional<String> stalled =
            waited > STALLED_PATIENCE_MILLIS ? stall.get() : Optional.empty();
        if (stalled.isPresent() || waited > PATIENCE_MILLIS) {
          throw Refusal.unavailable(
              "no snapshot yet: " + stalled.orElse("it is still being written"));
        }
        return Optional.empty();
      }
      String refusal = refusals.remove(query);
      if (refusal != null) {
        throw Refusal.unavailable("no snapshot can be taken now: " + refusal);
      }
      return Optional.of(serve(submission, served));
    };
  }

  void taken(Stage stage, long firstTable, Map<Integer, Decisions.Written> stores) {
    if (exposure(stage).equals(Optional.of(firstTable))) {
      new TreeMap<>(stores)
          .forEach((index, written) -> stages.commit(stage, index, firstTable + index, written));
      journal.put(stage.withSnapshot(Optional.empty()));
    }
  }

  void refused(Stage stage, long firstTable, String reason) {
    if (exposure(stage).equals(Optional.of(firstTable))) {
      refusals.put(stage.query(), reason);
      journal.put(stage.withSnapshot(Optional.empty()));
    }
  }

  Reply earlier(Submission submission, long sequence) {
    long query = submission.query();
    if (state.find(Ending.class, query).filter(end -> end.sequence() == sequence).isPresent()) {
      return result(submission);
    }
    return state.all(Shown.class, query).stream()
        .filter(shown -> shown.sequence() == sequence)
        .findAny()
        .map(shown -> answer(submission, false, sequence, shown.tables()))
        .orElseThrow(() ->
            Refusal.notFound(
                "snapshot " + sequence + " of query " + query + " is gone; take another"));
  }

  Reply result(Submission submission) {
    long query = submission.query();
    Ending ending =
        state
            .find(Ending.class, query)
            .orElseThrow(() ->
                Refusal.failed(
                    "query " + query + " is not complete; wait for it, or take a snapshot"));
    if (ending.state() != QueryState.COMPLETE) {
      throw Refusal.failed("query " + query + " has no answer: " + ending.reason());
    }
    return answer(submission, true, ending.sequence(), ending.answers());
  }

  /** Returns the name of the snapshot to wait for, if the stage can take one. */
  private Optional<Long> order(Stage stage) {
    if (stage.snapshot().isPresent()) {
      return exposure(stage);
    }
    Showing showing = state.get(Showing.class, stage.query());
    Map<Integer, Long> previous = new TreeMap<>();
    boolean hasOutputs = false;
    for (int index = 0; index < stage.plan().stores().size(); index++) {
      Seal.Role role = stage.plan().stores().get(index).seal().map(Seal::role).orElse(null);
      if (role instanceof Seal.Shown shown) {
        hasOutputs = true;
        Showing.Latest latest = showing.latest().get(shown.relation());
        if (latest != null && (latest.stage() != stage.id() || !isAtHand(latest.table()))) {
          return Optional.empty();
        } else if (latest != null) {
          previous.put(index, latest.table());
        }
      }
    }
    if (!hasOutputs) {
      return Optional.empty();
    }
    long firstTable = journal.issueTables(stage.plan().stores().size());
    refusals.remove(stage.query());
    journal.put(stage.withSnapshot(Optional.of(new Stage.Exposure(firstTable, previous))));
    return Optional.of(firstTable);
  }

  /**
   * Requests that waited together get one snapshot, or a client's repeats would push out the very
   * one that it is given.
   *
   * @param served the last sequence when the request came
   */
  private Reply serve(Submission submission, long served) {
    long query = submission.query();
    Showing showing = state.get(Showing.class, query);
    Map<String, Long> tables = showing.tables();
    if (!tables.values().stream().allMatch(this::isAtHand)) {
      throw Refusal.unavailable(
          "rows that snapshots may have shown are on no live node (%s); ask again later"
              .formatted(census.absentees()));
    }
    if (state.all(Shown.class, query).stream()
        .anyMatch(shown ->
            shown.sequence() == showing.sequence()
                && shown.sequence() > served
                && shown.tables().equals(tables))) {
      return answer(submission, false, showing.sequence(), tables);
    }
    long sequence = showing.sequence() + 1;
    journal.put(new Showing(query, sequence, showing.latest()));
    journal.put(new Shown(query, sequence, journal.millis(), tables));
    forgetOldest(query);
    return answer(submission, false, sequence, tables);
  }

  /** One that shows the same tables as a later one takes no room, and so pushes none out. */
  private void forgetOldest(long query) {
    List<Shown> newestFirst =
        state.all(Shown.class, query).stream()
            .sorted(Comparator.comparingLong(Shown::sequence).reversed())
            .toList();
    Set<Map<String, Long>> different = new HashSet<>();
    for (int newer = 0; newer < newestFirst.size(); newer++) {
      different.add(newestFirst.get(newer).tables());
      if (different.size() > MOST_SHOWN || newer >= MOST_SHOWN_WITH_REPEATS) {
        journal.remove(newestFirst.get(newer));
      }
    }
  }

  private boolean isAtHand(long table) {
    return state.hasTable(table) && !census.unavailable().contains(table);
  }

  private Reply answer(
      Submission submission, boolean complete, long sequence, Map<String, Long> tables) {
    List<Answer.Relation> relations = new ArrayList<>();
    for (Heading heading : submission.outputs()) {
      Long table = tables.get(heading.relation());
      Statistics statistics = table == null ? Statistics.EMPTY : state.table(table).statistics();
      List<Part> parts = table == null ? List.of() : state.parts(table);
      relations.add(new Answer.Relation(heading, statistics.rows(), statistics.digest(), parts));
    }
    String program = submission.request().program();
    return new Reply.Outputs(
        new Answer(submission.query(), complete, sequence, program, relations));
  }

  private static Optional<Long> exposure(Stage stage) {
    return stage.snapshot().map(Stage.Exposure::firstTable);
  }
}
