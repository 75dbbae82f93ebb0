package org.accrete.benchmarks.contention;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.accrete.cli.files.Folders;
import org.accrete.cli.local.LocalCluster;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.client.api.ClusterStatus.Member;
import org.accrete.client.api.QueryStatus;

/**
 * A node falls sick a third of the way through a first run, and stays so. Then a rack is destroyed,
 * if there are racks, and last the whole cluster moves. Each run is timed against a fault-free run
 * just before it.
 */
final class SickNodeScenario {
  private static final double SICK_FACTOR = 1.4;
  private static final double RACK_FACTOR = 1.5;
  private static final double ALLOWED_SECONDS = 10;
  private static final double ALLOWED_SECONDS_FOR_A_MOVE = 60;

  private interface Strike {
    MachineFault.Cure begin() throws IOException, InterruptedException;
  }

  private final ScenarioContext context;
  private final LocalCluster processes;
  private final CheckedQuery query;
  private final List<String> victims = new ArrayList<>();

  SickNodeScenario(ScenarioContext context) throws InterruptedException {
    this.context = context;
    processes =
        context
            .testbed()
            .processes()
            .filter(_ -> MachineFault.isSetUp())
            .orElseThrow(() ->
                CommandFailure.badInput("this scenario needs a cluster that bin/benchmark starts"));
    query = ShortestPathQueries.loadSearches(context, ShortestPathQueries.edges(context.rows()));
  }

  void run() throws IOException, InterruptedException {
    firstRun();
    for (int round = 0; round < context.repeats(); round++) {
      for (MachineFault fault : MachineFault.values()) {
        if (!fault.isPossible()) {
          context.note(fault.toString(), "skipped: this system gives no network namespace with tc");
        } else if (context.includes(fault.toString())) {
          Member victim = victim(round);
          victims.add(victim.id());
          compare(fault + ", " + role(victim), SICK_FACTOR, () -> fault.inflict(victim));
        }
      }
      Member victim = victim(round);
      if (victim.rack() != null && context.includes("rack")) {
        compare("rack of " + role(victim), RACK_FACTOR, () -> destroyRackOf(victim));
      }
      if (context.includes("move")) {
        compareMove();
      }
    }
    context.client().drop(query.dataset());
  }

  private void compare(String name, double factor, Strike strike)
      throws IOException, InterruptedException {
    QueryStatus faultFree = firstRun();
    CompletableFuture<QueryStatus> running =
        CompletableFuture.supplyAsync(this::firstRun, Thread::startVirtualThread);
    Thread.sleep((long) (1000 * faultFree.seconds() / 3));
    MachineFault.Cure cure = strike.begin();
    try {
      QueryStatus struck = running.join();
      double limit = factor * faultFree.seconds() + ALLOWED_SECONDS;
      context.note(
          name,
          "%.1f s against %.1f, %s the limit of %.1f, exact; %s%s",
          struck.seconds(),
          faultFree.seconds(),
          struck.seconds() <= limit ? "within" : "OVER",
          limit,
          causes(struck),
          faultFree.recoveries().isEmpty() ? "" : "; UNPROVOKED " + causes(faultFree));
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof CommandFailure cause ? cause : failure;
    } finally {
      cure.apply();
    }
  }

  /**
   * Stops every node two thirds of the way through, when there is much to lose. Only the stopping
   * counts as the outage, so the time includes that which the nodes take to start.
   */
  private void compareMove() throws IOException, InterruptedException {
    context.testbed().awaitHealth();
    QueryStatus faultFree = firstRun();
    context.client().dropViews(query.dataset(), "all");
    long submittedNanos = System.nanoTime();
    String id = query.submit(context.client(), null);
    Thread.sleep((long) (1000 * faultFree.seconds() * 2 / 3));
    long nanosBefore = System.nanoTime() - submittedNanos;
    processes.stop();
    long startedNanos = System.nanoTime();
    context.testbed().startElsewhere();
    double secondsToStart = (System.nanoTime() - startedNanos) / 1e9;
    QueryStatus moved = query.finish(context.client(), id);
    double seconds = (nanosBefore + System.nanoTime() - startedNanos) / 1e9;
    double limit = faultFree.seconds() + ALLOWED_SECONDS_FOR_A_MOVE;
    context.note(
        "move",
        "%.1f s against %.1f, %s the limit of %.1f, exact; stopped at %.1f s, and up after %.1f"
            + " more%s",
        seconds,
        faultFree.seconds(),
        seconds <= limit ? "within" : "OVER",
        limit,
        nanosBefore / 1e9,
        secondsToStart,
        moved.recoveries().isEmpty() ? "; it had ENDED before the stop" : "");
  }

  private QueryStatus firstRun() {
    context.client().dropViews(query.dataset(), "all");
    return query.run(context.client());
  }

  /** A worker, a coordinator and the leader take turns, as far as there are such nodes. */
  private Member victim(int round) throws InterruptedException {
    List<Member> nodes = context.testbed().awaitHealth();
    String role = List.of("a worker", "the leader", "a coordinator").get(round % 3);
    return nodes.stream()
        .filter(node -> role(node).equals(role))
        .min(Comparator.comparingInt(node -> victims.lastIndexOf(node.id())))
        .orElse(nodes.getLast());
  }

  /** Its nodes go silent, and after the query they return with empty disks. */
  private MachineFault.Cure destroyRackOf(Member victim) {
    List<Member> rack =
        context.client().cluster().nodes().stream()
            .filter(node -> Objects.equals(node.rack(), victim.rack()))
            .toList();
    rack.forEach(MachineFault::pause);
    return () -> {
      for (Member node : rack) {
        ProcessHandle process = ProcessHandle.of(node.pid()).orElseThrow();
        process.destroyForcibly();
        process.onExit().join();
        Folders.delete(Path.of(node.dataDir()));
      }
      processes.start(context.testbed().terminal());
    };
  }

  private static String role(Member node) {
    return node.leader() ? "the leader" : node.coordinator() ? "a coordinator" : "a worker";
  }

  private static List<String> causes(QueryStatus status) {
    return status.recoveries().stream()
        .map(each -> String.format(Locale.ROOT, "at %.1f s %s", each.atSeconds(), each.cause()))
        .toList();
  }
}
