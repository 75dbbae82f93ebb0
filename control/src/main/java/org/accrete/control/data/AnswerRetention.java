package org.accrete.control.data;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.accrete.control.api.Caller;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.core.query.FairShare;

/**
 * Which ended queries may leave the catalogue. Each is kept for a week. If its analyst has too
 * many, the record of an expendable one moves to an archive, or is deleted if it has no answer.
 *
 * <p>Archived queries are not listed. So an answer's record is expendable only if it took under ten
 * seconds to compute, and its owner has been told that it is complete. Where the others fill the
 * budget, new queries are refused.
 */
public final class AnswerRetention {
  public static final long KEPT_MILLIS = Duration.ofDays(7).toMillis();
  private static final int MOST_EXPENDABLE_EACH = 1000;

  /** Beyond this many, the analysts who have most may keep fewer. */
  private static final int MOST_EXPENDABLE = 5000;

  private static final long MILLIS_TO_FETCH = 60_000;

  /** Fewer queries are not worth a file, unless they take {@link #BYTES_PER_BATCH}. */
  private static final int QUERIES_PER_ARCHIVE = 256;

  /** Reports are logged in batches. The next leader keeps the answers of those that were not. */
  private static final int REPORTS_PER_BATCH = 64;

  private static final long BYTES_PER_BATCH = 512 << 10;

  private final WorkingState workingState;
  private final Catalogue state;
  private final Map<Long, Long> unloggedReports = new TreeMap<>();
  private long unloggedBytes;

  AnswerRetention(WorkingState workingState) {
    this.workingState = workingState;
    this.state = workingState.state();
  }

  /** Notes that a query's status has been given to this client. */
  public void reported(long query, Caller client) {
    state
        .find(QueryOutcome.class, query)
        .filter(outcome -> isCheap(outcome) && !isExpendable(outcome))
        .filter(outcome -> client.analyst().equals(owner(outcome)))
        .ifPresent(_ -> {
          unloggedReports.put(query, workingState.millis());
          unloggedBytes += state.queryBytes(query);
        });
  }

  public boolean isExpendable(QueryOutcome outcome) {
    return expendableSince(outcome).isPresent();
  }

  void logReports() {
    if (unloggedReports.size() >= REPORTS_PER_BATCH || unloggedBytes >= BYTES_PER_BATCH) {
      unloggedReports.forEach((query, at) ->
          state
              .find(QueryOutcome.class, query)
              .ifPresent(outcome -> workingState.put(outcome.reportedAt(at))));
      unloggedReports.clear();
      unloggedBytes = 0;
    }
  }

  /** Those that are a week old. */
  List<QueryOutcome> expired() {
    return state.all(QueryOutcome.class).stream()
        .filter(outcome -> workingState.millis() - outcome.atMillis() > KEPT_MILLIS)
        .toList();
  }

  /** The oldest expendable ones of analysts who have too many. */
  List<QueryOutcome> surplus() {
    List<QueryOutcome> surplus = new ArrayList<>();
    Map<String, List<QueryOutcome>> expendable = new TreeMap<>();
    for (QueryOutcome outcome : state.all(QueryOutcome.class)) {
      if (isExpendable(outcome)) {
        expendable.computeIfAbsent(owner(outcome), _ -> new ArrayList<>()).add(outcome);
      }
    }
    List<Long> counts = expendable.values().stream().map(own -> (long) own.size()).toList();
    long kept = Math.min(MOST_EXPENDABLE_EACH, FairShare.level(counts, MOST_EXPENDABLE));
    for (List<QueryOutcome> own : expendable.values()) {
      List<QueryOutcome> oldest =
          own.stream().filter(this::mayGo).limit(Math.max(0, own.size() - kept)).toList();
      oldest.stream()
          .filter(each -> !each.hasAnswer() || oldest.size() >= QUERIES_PER_ARCHIVE)
          .forEach(surplus::add);
    }
    return surplus;
  }

  /** An analyst's oldest expendable queries, as many as take so many bytes. */
  List<QueryOutcome> toFree(String analyst, long bytes, LongUnaryOperator bytesOfQuery) {
    List<QueryOutcome> chosen = new ArrayList<>();
    long freed = 0;
    for (QueryOutcome outcome : state.all(QueryOutcome.class)) {
      if (freed < Math.max(bytes, BYTES_PER_BATCH)
          && mayGo(outcome)
          && owner(outcome).equals(analyst)) {
        freed += bytesOfQuery.applyAsLong(outcome.query());
        chosen.add(outcome);
      }
    }
    return chosen;
  }

  private boolean mayGo(QueryOutcome outcome) {
    return expendableSince(outcome)
        .filter(since -> workingState.millis() - since > MILLIS_TO_FETCH)
        .isPresent();
  }

  private Optional<Long> expendableSince(QueryOutcome outcome) {
    if (outcome.answers().isEmpty() && outcome.smallAnswers().isEmpty()) {
      return Optional.of(outcome.atMillis());
    }
    return outcome.reportedAtMillis() > 0
        ? Optional.of(outcome.reportedAtMillis())
        : Optional.ofNullable(unloggedReports.get(outcome.query()));
  }

  private boolean isCheap(QueryOutcome outcome) {
    return outcome.atMillis() - submission(outcome).atMillis() < RunningStage.LONG_MILLIS;
  }

  private String owner(QueryOutcome outcome) {
    return submission(outcome).caller().analyst();
  }

  private SubmissionEntry submission(QueryOutcome outcome) {
    return state.get(SubmissionEntry.class, outcome.query());
  }
}
