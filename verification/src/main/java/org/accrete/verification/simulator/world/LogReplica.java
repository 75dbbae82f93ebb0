package org.accrete.verification.simulator.world;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.accrete.control.port.Consensus;
import org.accrete.core.env.NodeId;
import org.accrete.verification.simulator.world.SimulatedLog.Compaction;
import org.jspecify.annotations.Nullable;

/**
 * One node's view of the {@link SimulatedLog}. It replays old states after a restart, goes on
 * believing that it leads after it was deposed, and sometimes commits an entry, even twice, while
 * reporting failure.
 */
public final class LogReplica implements Consensus {
  private record Waiter(int entries, CompletableFuture<Void> future) {}

  private final SimulatedLog log;
  private final NodeId node;
  private final SimulatedProcess process;
  private final Queue<Runnable> proposals = new ArrayDeque<>();
  private final List<Waiter> waiters = new ArrayList<>();
  private @Nullable StateMachine machine;
  private int applied;
  private long term;
  private int inherited;
  private int ticksUntilStepDown;

  LogReplica(SimulatedLog log, NodeId node, SimulatedProcess process) {
    this.log = log;
    this.node = node;
    this.process = process;
  }

  /** Starts from a snapshot, or from nothing. */
  public void drive(StateMachine stateMachine) {
    machine = stateMachine;
    if (log.voters().contains(node) && log.compaction().isPresent() && log.random.chance(0.5)) {
      try {
        stateMachine.restore(new ByteArrayInputStream(log.compaction().get().state()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      applied = log.compaction().get().entries();
    }
  }

  @Override
  public OptionalLong leadingTerm() {
    return term > 0 && applied >= inherited ? OptionalLong.of(term) : OptionalLong.empty();
  }

  @Override
  public CompletableFuture<Void> propose(byte[] entry) {
    CompletableFuture<Void> future = new CompletableFuture<>();
    long proposedIn = term;
    proposals.add(() -> {
      boolean leads = log.leads(this, proposedIn);
      if (leads && !log.random.chance(log.latencies.straggling())) {
        log.append(entry);
        await(future);
        return;
      }
      for (int copies = leads ? log.random.below(3) : 0; copies > 0; copies--) {
        log.append(entry);
      }
      fail(future, !leads);
    });
    log.timeline.after(delay(), () -> proposals.remove().run());
    return future;
  }

  @Override
  public CompletableFuture<Void> confirm() {
    CompletableFuture<Void> future = new CompletableFuture<>();
    process.after(
        delay(),
        () -> {
          if (log.reachesLeader(this)) {
            await(future);
          } else {
            fail(future, true);
          }
        });
    return future;
  }

  @Override
  public Voters voters() {
    return new Voters(log.voters(), log.voting(this));
  }

  @Override
  public boolean replace(NodeId lost, NodeId successor) {
    return log.replace(this, term, lost, successor);
  }

  @Override
  public void handOver(NodeId successor) {
    log.handOver(this, term, successor::equals);
  }

  @Override
  public void standBy() {}

  NodeId node() {
    return node;
  }

  boolean isRunning() {
    return process.isRunning();
  }

  boolean believesItLeads() {
    return term > 0;
  }

  void elect(long newTerm) {
    term = newTerm;
    inherited = log.entries().size();
  }

  void tick() {
    if (log.leads(this, term)) {
      ticksUntilStepDown = log.random.between(0, 40);
    } else if (isRunning() && ticksUntilStepDown-- <= 0) {
      term = 0;
    }
    catchUpSoon();
  }

  void catchUpSoon() {
    if (isRunning() && applied < log.entries().size() && log.reachesLeader(this)) {
      int known = log.entries().size();
      process.after(delay(), () -> applyUpTo(known));
    }
  }

  private void applyUpTo(int known) {
    int stop = Math.min(known, applied + log.random.between(1, 30));
    while (machine != null && applied < stop) {
      machine.apply(log.entries().get(applied++));
      if (applied % log.entriesPerCompaction == 0) {
        compare(new Compaction(applied, snapshotOf(machine)));
      }
    }
    List<Waiter> served = waiters.stream().filter(waiter -> waiter.entries() <= applied).toList();
    waiters.removeAll(served);
    served.forEach(waiter -> waiter.future().complete(null));
    catchUpSoon();
  }

  private static byte[] snapshotOf(StateMachine machine) {
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    try {
      machine.snapshot(snapshot);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return snapshot.toByteArray();
  }

  private void compare(Compaction mine) {
    Compaction other = log.compaction().orElse(mine);
    if (other.entries() == mine.entries() && !Arrays.equals(other.state(), mine.state())) {
      throw new AssertionError("two coordinators differ after the same " + applied + " entries");
    }
    log.compact(mine);
  }

  private void await(CompletableFuture<Void> future) {
    waiters.add(new Waiter(log.entries().size(), future));
    process.after(0, () -> applyUpTo(applied));
  }

  private void fail(CompletableFuture<Void> future, boolean maybeNever) {
    if (!maybeNever || log.random.chance(0.7)) {
      process.after(
          delay(), () -> future.completeExceptionally(new IllegalStateException("not the leader")));
    }
  }

  private long delay() {
    return log.latencies.around(log.latencies.commit(), log.random);
  }
}
