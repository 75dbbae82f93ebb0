package org.accrete.verification.faults.clients;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.accrete.client.Client;
import org.accrete.client.ProgressListener;
import org.accrete.client.ResultReader;
import org.accrete.client.api.OutputInfo;
import org.accrete.client.api.QueryStatus;
import org.accrete.client.api.QuerySubmission;
import org.accrete.client.api.SnapshotInfo;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.Program;
import org.accrete.core.query.QueryState;
import org.accrete.verification.faults.history.Event;
import org.accrete.verification.faults.history.Event.Asked;
import org.accrete.verification.faults.history.Event.Read;
import org.accrete.verification.faults.history.Recorder;
import org.accrete.verification.faults.history.RowSample;
import org.accrete.workloads.direct.OutputDigest;
import org.jspecify.annotations.Nullable;

/** One submitted query, and all that its analyst may do with it. */
record SubmittedQuery(AnalystSession session, CheckedQuery checked, String name, String id) {
  private static final int MOST_SNAPSHOTS = 6;
  private static final int SLOW_SECONDS = 50;

  /** Empty if the query was refused. */
  static Optional<SubmittedQuery> submit(
      AnalystSession session, CheckedQuery checked, @Nullable String saveAs) {
    return submit(session, checked, saveAs, false);
  }

  static Optional<SubmittedQuery> submit(
      AnalystSession session, CheckedQuery checked, @Nullable String saveAs, boolean replace) {
    String name = session.name(checked.kind()) + ".dl";
    session.recorder.write(new Asked(Recorder.now(), name, session.analyst, checked.expected()));
    QuerySubmission submission = checked.submission(name, saveAs, replace);
    return session
        .attempt(Event.Action.SUBMIT, name, client -> client.submit(submission))
        .map(status -> new SubmittedQuery(session, checked, name, status.id()));
  }

  /** Takes snapshots while it runs, and tries what must be refused. */
  void probeWhileRunning() throws InterruptedException {
    if (session.random.chance(0.2)) {
      session.requestUnauthorized("POST", "queries/" + id + "/cancel");
    }
    for (int left = session.random.between(1, MOST_SNAPSHOTS);
        left > 0 && snapshot().isPresent();
        left--) {
      for (String relation : checked.expected().outputs().keySet()) {
        session.requestOnce(firstRow(relation));
      }
      Thread.sleep(session.random.logUniform(10, 3000));
    }
  }

  /** Takes snapshots for as long as it runs, and after each goes back to any one of them. */
  void watch() throws InterruptedException {
    List<Read> taken = new ArrayList<>();
    for (Optional<Read> read = snapshot(); read.isPresent(); read = snapshot()) {
      taken.add(read.get());
      Thread.sleep(session.random.logUniform(1000, 20_000));
      readFirstRow(session.random.pick(taken));
    }
  }

  void cancel() {
    session.attempt(Event.Action.CANCEL, name, client -> client.cancel(id));
  }

  /** Waits for the end, and fetches the answer. Empty unless the query is complete. */
  Optional<QueryStatus> awaitAndFetch() {
    Optional<QueryStatus> complete =
        session
            .attempt(Event.Action.FOLLOW, name, client -> client.await(id, _ -> {}))
            .filter(status -> status.state() == QueryState.COMPLETE);
    complete
        .filter(status -> status.seconds() > SLOW_SECONDS)
        .ifPresent(_ -> session.noteSlow(checked));
    complete.ifPresent(
        status -> session.attempt(Event.Action.FETCH, name, client -> fetch(client, status)));
    return complete;
  }

  void forget() {
    session.delete(name, client -> client.forget(id));
  }

  /** Empty unless the query is still in progress. */
  private Optional<Read> snapshot() throws InterruptedException {
    Optional<Read> read =
        session
            .attempt(Event.Action.SNAPSHOT, name, this::takeSnapshot)
            .filter(taken -> !taken.complete());
    if (read.isPresent()) {
      readFirstRow(read.get());
    }
    return read;
  }

  private void readFirstRow(Read snapshot) throws InterruptedException {
    for (String relation : snapshot.outputs().keySet().stream().limit(1).toList()) {
      session.requestOnce(firstRow(relation) + "&snapshot=" + snapshot.snapshot());
    }
  }

  private Read takeSnapshot(Client client) {
    long begun = Recorder.now();
    SnapshotInfo taken = client.snapshot(id);
    Map<String, RowSample> rowSample =
        read(taken.outputs(), relation -> client.rows(id, taken, relation));
    return note(
        new Read(begun, Recorder.now(), name, taken.sequence(), taken.complete(), rowSample));
  }

  private Read fetch(Client client, QueryStatus status) {
    long begun = Recorder.now();
    Map<String, RowSample> rowSample =
        read(status.outputs(), relation -> client.rows(status, relation));
    return note(new Read(begun, Recorder.now(), name, null, true, rowSample));
  }

  private Map<String, RowSample> read(
      Map<String, OutputInfo> outputs, Function<String, ResultReader> reader) {
    Program program = Compiler.compile(name, checked.text());
    Map<String, RowSample> rowSample = new TreeMap<>();
    for (String relation : outputs.keySet()) {
      OutputDigest expected =
          checked.expected().outputs().getOrDefault(relation, new OutputDigest(0, 0));
      RowSampler sampler = new RowSampler(program.relation(relation).mark(), expected.rows());
      reader.apply(relation).read(sampler, ProgressListener.NONE);
      rowSample.put(relation, sampler.rowSample());
    }
    return rowSample;
  }

  private Read note(Read read) {
    session.recorder.write(read);
    return read;
  }

  private String firstRow(String relation) {
    return "queries/" + id + "/outputs/" + relation + "?format=json&limit=1";
  }
}
