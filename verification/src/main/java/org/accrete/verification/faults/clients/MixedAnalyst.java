package org.accrete.verification.faults.clients;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.accrete.client.api.OutputInfo;
import org.accrete.client.api.QueryStatus;
import org.accrete.workloads.direct.OutputDigest;

/** Does one task after another, and in the end reads back all that it was told is safe. */
final class MixedAnalyst {
  private static final int RESULTS_KEPT = 4;

  private final AnalystSession session;
  private final long mostRows;
  private final AppendedDataset appended;

  /** The first is kept for the whole run, so that it lives through every fault. */
  private final List<CheckedQuery> jobs = new ArrayList<>();

  private final List<SubmittedQuery> results = new ArrayList<>();

  MixedAnalyst(AnalystSession session, long mostRows) {
    this.session = session;
    this.mostRows = mostRows;
    this.appended = new AppendedDataset(session);
  }

  void work(AtomicBoolean closing) throws IOException, InterruptedException {
    appended.append();
    while (!closing.get()) {
      switch (session.random.below(13)) {
        case 0, 1, 2 -> runGeneratedJob();
        case 3, 4, 5, 6, 7 -> runRandomQuery();
        case 8, 9 -> appended.append();
        case 10 -> audit();
        case 11 ->
            SubmittedQuery.submit(session, CheckedQuery.runaway(), null)
                .ifPresent(MixedAnalyst::seeOut);
        default -> ask(CheckedQuery.endless());
      }
    }
    results.forEach(SubmittedQuery::awaitAndFetch);
    for (CheckedQuery checked :
        Stream.concat(appended.audit().stream(), jobs.stream().limit(1)).toList()) {
      SubmittedQuery.submit(session, checked, null).ifPresent(SubmittedQuery::awaitAndFetch);
    }
  }

  private void runGeneratedJob() throws IOException, InterruptedException {
    if (jobs.size() == 2 && session.random.chance(0.4)) {
      askAndDrop(jobs.removeLast());
      return;
    }
    if (jobs.size() < 2) {
      GeneratedJob.draw(session.random, mostRows).load(session).ifPresent(jobs::add);
    }
    if (jobs.isEmpty()) {
      return;
    }
    if (session.random.chance(0.2)) {
      saveAndReadBack(session.random.pick(jobs));
    } else {
      ask(session.random.pick(jobs));
    }
  }

  private void runRandomQuery() throws InterruptedException {
    Optional<CheckedQuery> checked = RandomQueries.load(session);
    if (checked.isPresent()) {
      askAndDrop(checked.get());
    }
  }

  private void audit() throws InterruptedException {
    Optional<CheckedQuery> checked = appended.audit();
    if (checked.isPresent()) {
      session.dropUnauthorized(Objects.requireNonNull(checked.get().dataset()));
      ask(checked.get());
    }
  }

  private static void seeOut(SubmittedQuery query) {
    query.awaitAndFetch();
    query.forget();
  }

  private void ask(CheckedQuery checked) throws InterruptedException {
    follow(SubmittedQuery.submit(session, checked, null));
  }

  /** A query that is already using a data set goes on when it is dropped. */
  private void askAndDrop(CheckedQuery checked) throws InterruptedException {
    Optional<SubmittedQuery> query = SubmittedQuery.submit(session, checked, null);
    Optional.ofNullable(checked.dataset()).ifPresent(session::dropDataset);
    follow(query);
  }

  private void saveAndReadBack(CheckedQuery checked) throws InterruptedException {
    String saved = session.name("saved");
    Optional<QueryStatus> complete = follow(SubmittedQuery.submit(session, checked, saved));
    if (complete.isEmpty()) {
      return;
    }
    for (Map.Entry<String, OutputDigest> output : checked.expected().outputs().entrySet()) {
      OutputInfo shown = complete.get().outputs().get(output.getKey());
      if (shown != null) {
        ask(CheckedQuery.copy(saved, output.getKey(), shown.columns().size(), output.getValue()));
      }
    }
    session.dropDataset(saved);
  }

  private Optional<QueryStatus> follow(Optional<SubmittedQuery> submitted)
      throws InterruptedException {
    if (submitted.isEmpty()) {
      return Optional.empty();
    }
    SubmittedQuery query = submitted.get();
    if (query.checked().dataset() == null || session.random.chance(0.5)) {
      query.probeWhileRunning();
    }
    if (session.random.chance(0.12)) {
      query.cancel();
    }
    Optional<QueryStatus> complete = query.awaitAndFetch();
    results.add(query);
    if (results.size() > RESULTS_KEPT) {
      SubmittedQuery old = results.remove(session.random.below(results.size()));
      old.awaitAndFetch();
      old.forget();
    }
    return complete;
  }
}
