package org.accrete.verification.faults.clients;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.accrete.client.Client;
import org.accrete.client.ClusterError;
import org.accrete.client.api.DatasetInfo;
import org.accrete.verification.faults.history.Event;
import org.accrete.verification.faults.history.Event.Dropping;
import org.accrete.verification.faults.history.Event.Loaded;
import org.accrete.verification.faults.history.Event.Refused;
import org.accrete.verification.faults.history.Recorder;
import org.accrete.verification.programs.SeededRandom;

/** One analyst's means of reaching the cluster. Whatever is refused goes on record. */
final class AnalystSession {
  private static final int CLIENTS = 3;

  final String analyst;
  final SeededRandom random;
  final Recorder recorder;

  private final TargetCluster target;
  private final RecordingTransport transport;
  private final RecordingTransport stranger;
  private final RecordingTransport impostor;
  private final List<Client> clients = new ArrayList<>();
  private final Map<String, CheckedQuery> slowByKind = new TreeMap<>();
  private final Set<String> loaded = new HashSet<>();
  private final Set<String> changed = new HashSet<>();
  private int names;

  AnalystSession(
      String analyst,
      TargetCluster target,
      Client operator,
      Recorder recorder,
      SeededRandom random) {
    this.analyst = analyst;
    this.random = random;
    this.recorder = recorder;
    this.target = target;
    this.transport =
        target.recordingTransport(analyst, operator.token(analyst, null).token(), recorder);
    this.stranger =
        target.recordingTransport("stranger", operator.token("stranger", null).token(), recorder);
    this.impostor = target.recordingTransport("impostor", forge(target.operatorToken()), recorder);
    for (int client = 0; client < CLIENTS; client++) {
      clients.add(target.connect(transport, random));
    }
  }

  /** A name that nothing else in this run has. */
  String name(String kind) {
    return analyst + "-" + names++ + "-" + kind;
  }

  /** Does it through any of this analyst's clients, which favour different nodes. */
  <T> Optional<T> attempt(Event.Action action, String subject, Function<Client, T> request) {
    long begun = Recorder.now();
    try {
      return Optional.of(request.apply(random.pick(clients)));
    } catch (ClusterError error) {
      if (Thread.currentThread().isInterrupted()) {
        throw error;
      }
      recorder.write(
          new Refused(begun, Recorder.now(), action, subject, error.kind(), error.getMessage()));
      return Optional.empty();
    }
  }

  /** Whether the load was acknowledged. */
  boolean load(String dataset, long rows, Function<Client, DatasetInfo> load) {
    long begun = Recorder.now();
    if (!loaded.add(dataset)) {
      noteChanged(dataset);
    }
    boolean acknowledged = attempt(Event.Action.LOAD, dataset, load).isPresent();
    recorder.write(new Loaded(begun, Recorder.now(), dataset, rows, acknowledged));
    return acknowledged;
  }

  /** The query took most of a minute, so the checkers need a run to compare it with. */
  void noteSlow(CheckedQuery query) {
    slowByKind.put(query.kind(), query);
  }

  /** What was once the right answer from this data set may be so no longer. */
  void noteChanged(String dataset) {
    changed.add(dataset);
  }

  /** Asks the last slow query of each kind again, unless its data set has ever changed. */
  void repeatSlowQueries() {
    for (CheckedQuery query : List.copyOf(slowByKind.values())) {
      if (!changed.contains(query.dataset())) {
        SubmittedQuery.submit(this, query, null).ifPresent(SubmittedQuery::awaitAndFetch);
      }
    }
  }

  void dropDataset(String dataset) {
    noteChanged(dataset);
    delete(dataset, client -> client.drop(dataset));
  }

  /** They are only a cache, so this must change no answer, even of a query that is running. */
  void dropViews(String dataset) {
    delete("views of " + dataset, client -> client.dropViews(dataset, "all"));
  }

  void delete(String subject, Consumer<Client> request) {
    recorder.write(new Dropping(Recorder.now(), subject));
    attempt(
        Event.Action.DROP,
        subject,
        client -> {
          request.accept(client);
          return subject;
        });
  }

  void requestOnce(String path) throws InterruptedException {
    requestOnce("GET", path);
  }

  void requestOnce(String method, String path) throws InterruptedException {
    transport.requestOnce(random.pick(target.addresses()), method, path);
  }

  /** Names the right version, so that only the token can be the reason for a refusal. */
  void dropUnauthorized(String dataset) throws InterruptedException {
    Optional<String> version = version(dataset);
    if (version.isPresent()) {
      requestUnauthorized("DELETE", "datasets/" + dataset + "?if_match=" + version.get());
    }
  }

  Optional<String> version(String dataset) {
    return attempt(Event.Action.FOLLOW, dataset, client -> client.dataset(dataset).version());
  }

  /** Makes a request under another analyst's token, and under a forged one. */
  void requestUnauthorized(String method, String path) throws InterruptedException {
    String node = random.pick(target.addresses());
    stranger.requestOnce(node, method, path);
    impostor.requestOnce(node, method, path);
  }

  /** Alters a character near the end, but not the last, which may have bits to spare. */
  private static String forge(String token) {
    char[] forged = token.toCharArray();
    int place = forged.length - 5;
    forged[place] = forged[place] == 'a' ? 'b' : 'a';
    return new String(forged);
  }
}
