package org.accrete.verification.faults.clients;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.accrete.client.Client;
import org.accrete.client.ClusterError;
import org.accrete.cluster.api.Dataset;
import org.accrete.verification.faults.history.Event;
import org.accrete.verification.faults.history.Event.Dropping;
import org.accrete.verification.faults.history.Event.Loaded;
import org.accrete.verification.faults.history.Event.Refused;
import org.accrete.verification.faults.history.Recorder;
import org.accrete.verification.programs.Dice;

/** One analyst's means of reaching the cluster. Whatever is refused goes on record. */
final class Desk {
  private static final int CLIENTS = 3;

  final String analyst;
  final Dice dice;
  final Recorder recorder;

  private final Target target;
  private final Wiretap wiretap;
  private final Wiretap stranger;
  private final Wiretap impostor;
  private final List<Client> clients = new ArrayList<>();
  private int names;

  Desk(String analyst, Target target, Client operator, Recorder recorder, Dice dice) {
    this.analyst = analyst;
    this.dice = dice;
    this.recorder = recorder;
    this.target = target;
    this.wiretap = target.tap(analyst, operator.token(analyst, null).token(), recorder);
    this.stranger = target.tap("stranger", operator.token("stranger", null).token(), recorder);
    this.impostor = target.tap("impostor", forge(target.operatorToken()), recorder);
    for (int client = 0; client < CLIENTS; client++) {
      clients.add(target.connect(wiretap, dice));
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
      return Optional.of(request.apply(dice.pick(clients)));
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
  boolean load(String dataset, long rows, Function<Client, Dataset> load) {
    long begun = Recorder.now();
    boolean acknowledged = attempt(Event.Action.LOAD, dataset, load).isPresent();
    recorder.write(new Loaded(begun, Recorder.now(), dataset, rows, acknowledged));
    return acknowledged;
  }

  void dropDataset(String dataset) {
    delete(dataset, client -> client.drop(dataset));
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

  void glance(String path) throws InterruptedException {
    wiretap.glance(dice.pick(target.addresses()), "GET", path);
  }

  /** Makes a request under another analyst's token, and under a forged one. */
  void meddle(String method, String path) throws InterruptedException {
    String node = dice.pick(target.addresses());
    stranger.glance(node, method, path);
    impostor.glance(node, method, path);
  }

  /** Alters a character near the end, but not the last, which may have bits to spare. */
  private static String forge(String token) {
    char[] forged = token.toCharArray();
    int place = forged.length - 5;
    forged[place] = forged[place] == 'a' ? 'b' : 'a';
    return new String(forged);
  }
}
