package org.accrete.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.accrete.cluster.api.ClusterStatus;
import org.accrete.cluster.api.Json;
import org.accrete.cluster.api.Problem;

/** Makes {@link Call}s, and remembers between them which nodes answer. Safe for any thread. */
final class Connection {
  /** A cluster that has never answered and is not listening is more likely stopped than busy. */
  private static final Duration PATIENCE_WITH_NOBODY = Duration.ofSeconds(2);

  /** Once work is under way, giving up costs more, and an outage deserves more patience. */
  private static final int PATIENCE_FACTOR_ONCE_ANSWERED = 3;

  private final Transport transport;
  private final Roster roster;
  private final Duration patience;
  private volatile boolean answered;

  Connection(Transport transport, List<String> addresses, Duration patience) {
    this.transport = transport;
    this.roster = new Roster(addresses);
    this.patience = patience;
  }

  /** A name as it may appear in a path. */
  static String escape(String name) {
    return URLEncoder.encode(name, UTF_8).replace("+", "%20");
  }

  <T> T call(Request request, Class<T> type) {
    return call(request, type, 0);
  }

  /** Calls with different turns begin at different nodes. */
  <T> T call(Request request, Class<T> type, int turn) {
    try {
      return Json.decode(type, call(request, turn));
    } catch (IllegalArgumentException e) {
      throw new ClusterError(
          Problem.Kind.UNAVAILABLE,
          "the answer to " + request.target() + " is not Accrete's. Check the cluster's address.");
    }
  }

  byte[] call(Request request, int turn) {
    Call call = new Call(transport, roster, request, turn);
    Duration longer = patience.multipliedBy(PATIENCE_FACTOR_ONCE_ANSWERED);
    byte[] body =
        answered
            ? call.run(longer, longer)
            : call.run(patience, Collections.min(List.of(patience, PATIENCE_WITH_NOBODY)));
    answered = true;
    return body;
  }

  /** How much longer than usual answers have lately been worth waiting for. */
  Duration slack() {
    return roster.slack();
  }

  /** Asks for the cluster's status, and from then on uses every node that is up. */
  ClusterStatus survey() {
    ClusterStatus status = call(Request.get("cluster"), ClusterStatus.class);
    for (ClusterStatus.Member member : status.nodes()) {
      roster.add(member.id());
      if (member.state() != ClusterStatus.State.UP) {
        roster.suspect(member.id());
      }
    }
    return status;
  }
}
