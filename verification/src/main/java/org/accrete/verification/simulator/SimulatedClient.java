package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.Refusal;
import org.accrete.verification.programs.SeededRandom;
import org.jspecify.annotations.Nullable;

/**
 * Makes each request at one random node after another until it is answered. It gives up on silent
 * nodes and loses some replies, so requests are repeated after, and while, they take effect.
 */
final class SimulatedClient {
  private static final long PATIENCE = 4 * SECOND;
  private static final double REPLIES_LOST = 0.03;

  private final SimulatedCluster cluster;
  private final SeededRandom random;
  private final List<String> waiting = new ArrayList<>();
  private final Queue<Runnable> heldBack = new ArrayDeque<>();
  private final Supplier<SimulatedMachine> nextMachine;
  private int freeSlots;

  SimulatedClient(SimulatedCluster cluster, SeededRandom random) {
    this(cluster, random, () -> random.pick(cluster.machines), Integer.MAX_VALUE);
  }

  /** A client that has at most so many requests open, and chooses where they go. */
  SimulatedClient(
      SimulatedCluster cluster,
      SeededRandom random,
      Supplier<SimulatedMachine> nextMachine,
      int atOnce) {
    this.nextMachine = nextMachine;
    freeSlots = atOnce;
    this.cluster = cluster;
    this.random = random;
  }

  /** The future fails only with a {@link Refusal} that repeating would not help. */
  <T> CompletableFuture<T> call(
      String name, Function<ClusterService, CompletableFuture<T>> request) {
    CompletableFuture<T> reply = new CompletableFuture<>();
    waiting.add(name);
    heldBack.add(() -> attempt(request, reply));
    startHeldBack();
    return reply.whenComplete((_, _) -> {
      waiting.remove(name);
      freeSlots++;
      startHeldBack();
    });
  }

  private void startHeldBack() {
    if (freeSlots > 0 && !heldBack.isEmpty()) {
      freeSlots--;
      heldBack.remove().run();
    }
  }

  /** Repeats the request until the reply satisfies the condition. */
  <T> CompletableFuture<T> poll(
      String name, Function<ClusterService, CompletableFuture<T>> request, Predicate<T> condition) {
    waiting.add(name);
    return call(name, request)
        .thenCompose(reply ->
            condition.test(reply)
                ? CompletableFuture.completedFuture(reply)
                : sleep(200 * MILLISECOND).thenCompose(_ -> poll(name, request, condition)))
        .whenComplete((_, _) -> waiting.remove(name));
  }

  CompletableFuture<Void> sleep(long nanos) {
    CompletableFuture<Void> woken = new CompletableFuture<>();
    cluster.timeline.after(nanos, () -> woken.complete(null));
    return woken;
  }

  List<String> waiting() {
    return waiting.stream().distinct().toList();
  }

  private <T> void attempt(
      Function<ClusterService, CompletableFuture<T>> request, CompletableFuture<T> reply) {
    if (reply.isDone()) {
      return;
    }
    CompletableFuture<Void> again = new CompletableFuture<>();
    var _ =
        again.thenRun(
            () -> cluster.timeline.after(50 * MILLISECOND, () -> attempt(request, reply)));
    SimulatedMachine machine = nextMachine.get();
    cluster.timeline.after(
        machine.incarnation().isPresent() ? PATIENCE : 0, () -> again.complete(null));
    BiConsumer<T, @Nullable Throwable> onReply =
        (value, failure) -> {
          if (failure != null && !Refusal.of(failure).kind().isWorthRepeating()) {
            reply.completeExceptionally(Refusal.of(failure));
          } else if (failure != null || random.chance(REPLIES_LOST)) {
            again.complete(null);
          } else {
            reply.complete(value);
          }
        };
    Executor wayBack = task -> cluster.timeline.after(MILLISECOND, task);
    machine.runOnNode(node -> {
      var _ = request.apply(node.service()).whenCompleteAsync(onReply, wayBack);
    });
  }
}
