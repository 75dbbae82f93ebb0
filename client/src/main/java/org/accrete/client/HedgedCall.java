package org.accrete.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.net.ConnectException;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.HttpReply;
import org.jspecify.annotations.Nullable;

/**
 * One request, sent to as many nodes as it takes to get an answer.
 *
 * <p>Invariant: no node can hold a call up for much longer than others have lately taken. A silent
 * node cannot be told from a slow one, so an attempt is never timed out; another is started beside
 * it, and the first answer wins. That is safe because a request takes effect once however often it
 * is sent. A probe shows that a node is alive, but not that the connection with the request is, so
 * even such a node is sent the request again, at intervals that double.
 */
final class HedgedCall {
  private static final int MOST_ATTEMPTS_AT_ONCE = 4;
  private static final int MOST_ASKED_FOR_QUORUM = 32;
  private static final int MOST_ERRORS_SHOWN = 5;
  private static final int MOST_LATE_REFUSALS = 3;
  private static final Duration PAUSE_BETWEEN_ROUNDS = Duration.ofMillis(100);
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(1500);

  private static final Duration FIRST_REPEAT = Duration.ofSeconds(60);

  /** The node that finds no quorum may be cut off, so another has this long to answer. */
  private static final Duration TIMEOUT_WITHOUT_QUORUM = Duration.ofMillis(100);

  /** Needs the leader, and is refused by a sick node, so that long work goes elsewhere. */
  private static final ApiRequest PROBE = ApiRequest.get("readiness");

  private sealed interface Event {}

  private record Answered(String node, HttpReply reply) implements Event {}

  /** The node is absent if nothing listens at its address. */
  private record Missed(String node, String why, boolean absent) implements Event {}

  /** The node has answered that it cannot do it now. */
  private record Refused(String node, String why) implements Event {}

  private record Doubted(String node, String why) implements Event {}

  private record Alive(String node) implements Event {}

  /** The node is worth waiting for, but another is asked as well. */
  private record Sick(String node) implements Event {}

  private final ClientTransport transport;
  private final KnownNodes knownNodes;
  private final ApiRequest request;
  private final int turn;
  private final Duration firstRepeat;

  /** Holds at most one event for each attempt, probe and repeat under way. */
  private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();

  private final Map<String, RequestAttempt> attempts = new LinkedHashMap<>();
  private final Map<String, RequestAttempt> probes = new LinkedHashMap<>();
  private final List<RequestAttempt> repeats = new ArrayList<>();
  private final Map<String, String> errorsByNode = new LinkedHashMap<>();
  private final Set<String> triedThisRound = new HashSet<>();
  private final Set<String> absent = new HashSet<>();

  /** Unproven refusals, by node. They are believed only if no address may say otherwise. */
  private final Map<String, String> refusals = new LinkedHashMap<>();

  private volatile boolean stalled;
  private boolean needsQuorum;
  private BooleanSupplier isOverdue = () -> false;
  private volatile long noQuorumNanos;
  private volatile @Nullable ClusterError noQuorum;
  private OptionalLong firstRefusedNanos = OptionalLong.empty();
  private int lateRefusals;
  private long nextHedgeNanos = System.nanoTime();
  private long lastHeardNanos = System.nanoTime();
  private long lastSentNanos = System.nanoTime();

  HedgedCall(ClientTransport transport, KnownNodes knownNodes, ApiRequest request, int turn) {
    this(transport, knownNodes, request, turn, FIRST_REPEAT);
  }

  HedgedCall(
      ClientTransport transport,
      KnownNodes knownNodes,
      ApiRequest request,
      int turn,
      Duration firstRepeat) {
    this.firstRepeat = firstRepeat;
    this.transport = transport;
    this.knownNodes = knownNodes;
    this.request = request;
    this.turn = turn;
  }

  /** Makes the call give up soon after a node says that there is no quorum. */
  HedgedCall unlessNoQuorum() {
    needsQuorum = true;
    return this;
  }

  /** Has a costly request sent to a second node once this holds, although the first is alive. */
  HedgedCall orElsewhereIf(BooleanSupplier overdue) {
    isOverdue = overdue;
    return this;
  }

  /**
   * The body of the first success.
   *
   * @param timeout how long to go on while no node answers or is seen to be working on it
   * @param timeoutIfAbsent the same, while nothing at all listens at any address
   */
  byte[] run(Duration timeout, Duration timeoutIfAbsent) {
    try {
      while (true) {
        Duration limit = absent.containsAll(knownNodes.order(0)) ? timeoutIfAbsent : timeout;
        long leftNanos = limit.toNanos() - (System.nanoTime() - lastHeardNanos);
        if (noQuorum != null) {
          leftNanos = TIMEOUT_WITHOUT_QUORUM.toNanos() - (System.nanoTime() - noQuorumNanos);
        }
        if (isRefusedEverywhere() || leftNanos < 0) {
          throw giveUp();
        }
        long untilHedgeNanos = nextHedgeNanos - System.nanoTime();
        switch (events.poll(Math.min(untilHedgeNanos, leftNanos), NANOSECONDS)) {
          case null -> {
            if (untilHedgeNanos <= leftNanos) {
              hedge();
            }
          }
          case Answered(String node, HttpReply reply) -> {
            attempts.remove(node);
            knownNodes.trust(node);
            if (reply.status() != 200) {
              throw ClusterError.of(reply);
            }
            return reply.body();
          }
          case Missed missed -> {
            refusals.remove(missed.node());
            note(missed);
          }
          case Refused(String node, String why) -> {
            refusals.remove(node);
            note(new Missed(node, why, false));
            giveUpAReadIfAlwaysRefused(timeout);
          }
          case Doubted(String node, String why) -> {
            refusals.put(node, why);
            note(new Missed(node, why, false));
          }
          case Sick(String node) -> {
            if (attempts.containsKey(node)) {
              lastHeardNanos = System.nanoTime();
            }
          }
          case Alive(String node) -> {
            probes.remove(node);
            if (attempts.containsKey(node)) {
              lastHeardNanos = System.nanoTime();
              repeatIfOverdue(node);
              hedgeAfter(PROBE_TIMEOUT.plus(knownNodes.slack().dividedBy(2)));
            }
          }
        }
      }
    } catch (InterruptedException e) {
      throw ClusterError.interrupted();
    } finally {
      attempts.values().forEach(RequestAttempt::abandon);
      probes.values().forEach(RequestAttempt::abandon);
      repeats.forEach(RequestAttempt::abandon);
    }
  }

  private boolean isRefusedEverywhere() {
    return !refusals.isEmpty()
        && knownNodes.order(0).stream()
            .allMatch(node -> refusals.containsKey(node) || absent.contains(node));
  }

  /** A node may take so long to refuse that its probes would keep the call going for ever. */
  private void giveUpAReadIfAlwaysRefused(Duration timeout) {
    long first = firstRefusedNanos.orElseGet(System::nanoTime);
    firstRefusedNanos = OptionalLong.of(first);
    if (request.method().equals("GET")
        && System.nanoTime() - first > timeout.toNanos()
        && ++lateRefusals == MOST_LATE_REFUSALS) {
      throw giveUp();
    }
  }

  private void note(Missed missed) {
    attempts.remove(missed.node());
    knownNodes.suspect(missed.node());
    errorsByNode.put(missed.node(), missed.why());
    if (missed.absent()) {
      absent.add(missed.node());
    }
    hedgeAfter(Duration.ZERO);
  }

  /** Time is up for the attempts under way, if there are any. */
  private void hedge() {
    if (request.costly() && !(attempts.size() == 1 && isOverdue.getAsBoolean()) && startProbes()) {
      hedgeAfter(PROBE_TIMEOUT.plus(knownNodes.slack()));
      return;
    }
    attempts.keySet().forEach(knownNodes::suspect);
    Optional<String> next =
        knownNodes.order(turn).stream()
            .filter(node -> !attempts.containsKey(node) && !triedThisRound.contains(node))
            .findFirst();
    if (next.isPresent()) {
      start(next.get());
      hedgeAfter(request.expected().plus(knownNodes.slack().dividedBy(2)));
    } else {
      triedThisRound.clear();
      hedgeAfter(PAUSE_BETWEEN_ROUNDS);
    }
  }

  private void start(String node) {
    if (attempts.size() == (needsQuorum ? MOST_ASKED_FOR_QUORUM : MOST_ATTEMPTS_AT_ONCE)) {
      // The newest goes, since the older ones may be slow rather than silent, and nearly done.
      String newest = attempts.keySet().stream().reduce((_, later) -> later).orElseThrow();
      Objects.requireNonNull(attempts.remove(newest)).abandon();
    }
    lastSentNanos = System.nanoTime();
    triedThisRound.add(node);
    absent.remove(node);
    errorsByNode.putIfAbsent(node, "no answer");
    attempts.put(node, RequestAttempt.start(self -> report(exchange(node, request, self), self)));
  }

  /** Only an answer counts: the node may refuse the repeat because it is busy with the original. */
  private void repeatIfOverdue(String node) {
    if (System.nanoTime() - lastSentNanos >= firstRepeat.toNanos() << repeats.size()) {
      lastSentNanos = System.nanoTime();
      repeats.add(
          RequestAttempt.start(self -> {
            if (exchange(node, request, self) instanceof Answered answer) {
              report(answer, self);
            }
          }));
    }
  }

  /**
   * Asks each busy node whether it is alive. False if all have been asked, and have not said so.
   */
  private boolean startProbes() {
    boolean started = false;
    for (String node : attempts.keySet()) {
      if (!probes.containsKey(node)) {
        started = true;
        if (isSeenWorking(node)) {
          events.add(new Alive(node));
        } else {
          probes.put(node, RequestAttempt.start(self -> probe(node, self)));
        }
      }
    }
    return started;
  }

  /** A load has hundreds of like calls under way, and their answers say as much as a probe's. */
  private boolean isSeenWorking(String node) {
    return knownNodes.hasJustAnswered(
        node, List.of(request.target(), PROBE.target()), PROBE_TIMEOUT);
  }

  private void probe(String node, RequestAttempt attempt) {
    Event outcome = exchange(node, PROBE, attempt);
    while (outcome instanceof Sick && !attempt.abandoned()) {
      report(outcome, attempt);
      LockSupport.parkNanos(PROBE_TIMEOUT.toNanos());
      outcome = exchange(node, PROBE, attempt);
    }
    if (outcome instanceof Answered) {
      report(new Alive(node), attempt);
    }
  }

  private void report(Event event, RequestAttempt attempt) {
    if (!attempt.abandoned()) {
      events.add(event);
    }
  }

  private Event exchange(String node, ApiRequest what, RequestAttempt attempt) {
    try {
      long dueNanos = System.nanoTime() + what.expected().toNanos();
      HttpReply reply = transport.exchange(node, what, attempt);
      if (reply.status() != 200) {
        ClusterError error = ClusterError.of(reply);
        if (attempt.isUnproven()) {
          return new Doubted(node, error.getMessage());
        }
        if (error.kind() == ErrorResponse.Kind.SICK) {
          return new Sick(node);
        }
        if (error.kind().status() == ErrorResponse.Kind.UNAVAILABLE.status()) {
          if (error.kind() == ErrorResponse.Kind.STALLED) {
            stalled = true;
          } else if (error.kind() == ErrorResponse.Kind.NO_QUORUM
              && needsQuorum
              && noQuorum == null) {
            noQuorumNanos = System.nanoTime();
            noQuorum = error;
          }
          return new Refused(node, error.getMessage());
        }
      }
      if (reply.status() == 200) {
        knownNodes.succeeded(node, what);
      }
      if (!what.costly()) {
        knownNodes.answered(System.nanoTime() - dueNanos);
      }
      return new Answered(node, reply);
    } catch (UnknownHostException e) {
      return new Missed(node, "there is no such host", true);
    } catch (IOException | RuntimeException e) {
      String why = Objects.requireNonNullElse(e.getMessage(), e.toString());
      return new Missed(node, why, e instanceof ConnectException);
    }
  }

  private void hedgeAfter(Duration delay) {
    nextHedgeNanos = System.nanoTime() + delay.toNanos();
  }

  private ClusterError giveUp() {
    ClusterError explained = noQuorum;
    if (explained != null) {
      return explained;
    }
    if (isRefusedEverywhere()) {
      return new ClusterError(
          ErrorResponse.Kind.UNAUTHENTICATED, refusals.values().iterator().next());
    }
    String nodes =
        errorsByNode.entrySet().stream()
            .limit(MOST_ERRORS_SHOWN)
            .map(error -> "\n  " + error.getKey() + ": " + error.getValue())
            .collect(joining());
    if (stalled) {
      return new ClusterError(
          ErrorResponse.Kind.STALLED,
          "the query is stalled" + nodes + "\nIt goes on when they are back.");
    }
    return new ClusterError(
        ErrorResponse.Kind.UNAVAILABLE,
        absent.containsAll(errorsByNode.keySet())
            ? "cannot reach the cluster" + nodes + "\nCheck the address, and that it is started."
            : "the cluster cannot answer now" + nodes + "\nTry again once its nodes are back.");
  }
}
