package org.accrete.verification.faults.clients;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.accrete.base.query.QueryState;
import org.accrete.client.Client;
import org.accrete.client.Meter;
import org.accrete.client.Pages;
import org.accrete.cluster.api.Output;
import org.accrete.cluster.api.QueryStatus;
import org.accrete.cluster.api.Snapshot;
import org.accrete.cluster.api.Submission;
import org.accrete.language.Compiler;
import org.accrete.language.program.Program;
import org.accrete.verification.faults.history.Event;
import org.accrete.verification.faults.history.Event.Asked;
import org.accrete.verification.faults.history.Event.Read;
import org.accrete.verification.faults.history.Recorder;
import org.accrete.verification.faults.history.Rows;
import org.accrete.workloads.direct.Answer;
import org.jspecify.annotations.Nullable;

/** One submitted query, and all that its analyst may do with it. */
record Inquiry(Desk desk, Question question, String name, String id) {
  private static final int MOST_SNAPSHOTS = 6;

  /** Empty if the query was refused. */
  static Optional<Inquiry> submit(Desk desk, Question question, @Nullable String saveAs) {
    String name = desk.name(question.kind()) + ".dl";
    desk.recorder.write(new Asked(Recorder.now(), name, desk.analyst, question.expected()));
    Submission submission = question.submission(name, saveAs);
    return desk.attempt(Event.Action.SUBMIT, name, client -> client.submit(submission))
        .map(status -> new Inquiry(desk, question, name, status.id()));
  }

  /** Takes snapshots while it runs, and tries what must be refused. */
  void pester() throws InterruptedException {
    if (desk.dice.chance(0.2)) {
      desk.meddle("POST", "queries/" + id + "/cancel");
    }
    for (int left = desk.dice.between(1, MOST_SNAPSHOTS);
        left > 0 && snapshot().isPresent();
        left--) {
      for (String relation : question.expected().outputs().keySet()) {
        desk.glance(firstRow(relation));
      }
      Thread.sleep(desk.dice.magnitude(10, 3000));
    }
  }

  /** Takes snapshots for as long as it runs, and after each goes back to any one of them. */
  void watch() throws InterruptedException {
    List<Read> taken = new ArrayList<>();
    for (Optional<Read> read = snapshot(); read.isPresent(); read = snapshot()) {
      taken.add(read.get());
      Thread.sleep(desk.dice.magnitude(1000, 20_000));
      glanceAt(desk.dice.pick(taken));
    }
  }

  void cancel() {
    desk.attempt(Event.Action.CANCEL, name, client -> client.cancel(id));
  }

  /** Waits for the end, and fetches the answer. Empty unless the query is complete. */
  Optional<QueryStatus> conclude() {
    Optional<QueryStatus> complete =
        desk.attempt(Event.Action.FOLLOW, name, client -> client.await(id, _ -> {}))
            .filter(status -> status.state() == QueryState.COMPLETE);
    complete.ifPresent(
        status -> desk.attempt(Event.Action.FETCH, name, client -> fetch(client, status)));
    return complete;
  }

  void forget() {
    desk.delete(name, client -> client.forget(id));
  }

  /** Empty unless the query is still in progress. */
  private Optional<Read> snapshot() throws InterruptedException {
    Optional<Read> read =
        desk.attempt(Event.Action.SNAPSHOT, name, this::takeSnapshot)
            .filter(taken -> !taken.complete());
    if (read.isPresent()) {
      glanceAt(read.get());
    }
    return read;
  }

  private void glanceAt(Read snapshot) throws InterruptedException {
    for (String relation : snapshot.outputs().keySet().stream().limit(1).toList()) {
      desk.glance(firstRow(relation) + "&snapshot=" + snapshot.snapshot());
    }
  }

  private Read takeSnapshot(Client client) {
    long begun = Recorder.now();
    Snapshot taken = client.snapshot(id);
    Map<String, Rows> rows = read(taken.outputs(), relation -> client.rows(id, taken, relation));
    return note(new Read(begun, Recorder.now(), name, taken.sequence(), taken.complete(), rows));
  }

  private Read fetch(Client client, QueryStatus status) {
    long begun = Recorder.now();
    Map<String, Rows> rows = read(status.outputs(), relation -> client.rows(status, relation));
    return note(new Read(begun, Recorder.now(), name, null, true, rows));
  }

  private Map<String, Rows> read(Map<String, Output> outputs, Function<String, Pages> pages) {
    Program program = Compiler.compile(name, question.text());
    Map<String, Rows> rows = new TreeMap<>();
    for (String relation : outputs.keySet()) {
      Answer expected = question.expected().outputs().getOrDefault(relation, new Answer(0, 0));
      Sampler sampler = new Sampler(program.relation(relation).mark(), expected.rows());
      pages.apply(relation).read(sampler, Meter.NONE);
      rows.put(relation, sampler.rows());
    }
    return rows;
  }

  private Read note(Read read) {
    desk.recorder.write(read);
    return read;
  }

  private String firstRow(String relation) {
    return "queries/" + id + "/outputs/" + relation + "?format=json&limit=1";
  }
}
