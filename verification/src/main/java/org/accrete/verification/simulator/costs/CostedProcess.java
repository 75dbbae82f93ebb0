package org.accrete.verification.simulator.costs;

import static org.accrete.verification.simulator.world.Timeline.MICROSECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.accrete.control.port.Hardware;
import org.accrete.core.env.Agent;
import org.accrete.core.env.Network;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;
import org.accrete.runtime.pass.PassEngine;
import org.accrete.verification.simulator.costs.SharedProcessors.Use;
import org.accrete.verification.simulator.world.SimulatedProcess;

/**
 * Stands between a node and its {@link SimulatedProcess}, and has every step, task and frame paid
 * for on the machine's {@link SharedProcessors}.
 *
 * <p>The cost of a step or a task is known only once it has run, so its thread pays afterwards.
 * Copies leave only when the tasks before them are paid for, or sealing would be free.
 */
public final class CostedProcess implements Scheduler, Hardware, Network {
  /** A real process that gets this much of its cores reports no slowdown. */
  private static final double FAIR_SHARE = 0.4;

  /** Only a speed test writes so much at once, and its bytes stand for themselves. */
  private static final long UNSCALED_WRITE_BYTES = 1 << 20;

  private record Reading(long atNanos, long wanted, long computed, long ofProcess) {}

  private final NodeId self;
  private final SimulatedProcess process;
  private final SharedProcessors processors;
  private final CostModel costs;
  private final Network network;
  private final LongSupplier writtenBytes;
  private final NetworkThread urgent;
  private final NetworkThread outward;
  private final NetworkThread inward;
  private final NetworkThread linkTests;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Map<Traffic, Double> sentBytes = new EnumMap<>(Traffic.class);
  private CompletableFuture<Void> tasksPaid = CompletableFuture.completedFuture(null);
  private int idleThreads = SharedProcessors.CORES + 1;
  private long unpaidDiskNanos;
  private Reading last;
  private long usedNanos;

  public CostedProcess(
      NodeId self,
      SimulatedProcess process,
      SharedProcessors processors,
      CostModel costs,
      Network network,
      LongSupplier writtenBytes) {
    this.self = self;
    this.process = process;
    this.processors = processors;
    this.costs = costs;
    this.network = network;
    this.writtenBytes = writtenBytes;
    urgent = new NetworkThread(processors);
    outward = new NetworkThread(processors);
    inward = new NetworkThread(processors);
    linkTests = new NetworkThread(processors);
    last = read();
  }

  @Override
  public void send(NodeId to, Traffic traffic, byte[] frame) {
    if (to.equals(self)) {
      network.send(to, traffic, frame);
      return;
    }
    double bytes = costs.bytesOf(traffic, frame);
    sentBytes.merge(traffic, bytes, Double::sum);
    Runnable queue =
        () ->
            threadFor(traffic, outward)
                .pay(to, traffic, bytes, () -> process.run(() -> network.send(to, traffic, frame)));
    if (traffic == Traffic.PARTS || traffic == Traffic.CHECKPOINTS) {
      var _ = tasksPaid.thenRun(queue);
    } else {
      queue.run();
    }
  }

  /** Runs {@code delivery} once the frame has been paid for. */
  public void receive(NodeId from, Traffic traffic, byte[] frame, Runnable delivery) {
    if (from.equals(self)) {
      process.run(delivery);
    } else {
      threadFor(traffic, inward)
          .pay(from, traffic, costs.bytesOf(traffic, frame), () -> process.run(delivery));
    }
  }

  /** One simulated chunk stands for many, and a link's test would fail while it waited for one. */
  private NetworkThread threadFor(Traffic traffic, NetworkThread bulk) {
    return traffic.urgent() ? urgent : traffic == Traffic.LINK_CHECKS ? linkTests : bulk;
  }

  /** At full size, since the process started. */
  public double sentBytes(Traffic traffic) {
    return sentBytes.getOrDefault(traffic, 0.0);
  }

  @Override
  public Runnable start(String name, Agent agent) {
    AgentThread thread =
        new AgentThread(
            agent,
            name.startsWith("worker")
                ? CostModel.ROW_NANOS
                : name.startsWith(PassEngine.THREAD_PREFIX) ? CostModel.PASS_ROW_NANOS : 0);
    thread.wake();
    return thread::wake;
  }

  @Override
  public void compute(Runnable task) {
    tasks.add(task);
    if (idleThreads > 0) {
      idleThreads--;
      processors.spend(Use.UPKEEP, CostModel.MESSAGE_NANOS, () -> process.run(this::computeNext));
    }
  }

  /** A task pays by the bytes that it writes. */
  private void computeNext() {
    if (tasks.isEmpty()) {
      idleThreads++;
      return;
    }
    CompletableFuture<Void> paid = new CompletableFuture<>();
    tasksPaid = CompletableFuture.allOf(tasksPaid, paid);
    long before = writtenBytes.getAsLong();
    tasks.remove().run();
    processors.spend(
        Use.COMPUTING,
        CostModel.MESSAGE_NANOS + CostModel.MERGED_BYTE_NANOS * writtenSince(before),
        () -> {
          paid.complete(null);
          process.run(this::computeNext);
        });
  }

  /** The disks were never the limit, so writes are paid for in the background. */
  @Override
  public void blocking(Runnable task) {
    process.blocking(() -> {
      long before = writtenBytes.getAsLong();
      task.run();
      writeBehind(before);
    });
  }

  private void writeBehind(long bytesBefore) {
    boolean idle = unpaidDiskNanos == 0;
    unpaidDiskNanos += (long) (CostModel.WRITTEN_BYTE_NANOS * writtenSince(bytesBefore));
    if (idle) {
      payForWrites();
    }
  }

  private void payForWrites() {
    long nanos = unpaidDiskNanos;
    if (nanos > 0) {
      processors.spend(
          Use.ON_DISK,
          (double) nanos,
          () -> {
            unpaidDiskNanos -= nanos;
            payForWrites();
          });
    }
  }

  @Override
  public long nanos() {
    return process.nanos();
  }

  /** By the same rule as a real node's. */
  @Override
  public ProcessorTime processorTime() {
    Reading now = read();
    boolean hadItsShare =
        now.ofProcess() - last.ofProcess()
            >= FAIR_SHARE * SharedProcessors.CORES * (now.atNanos() - last.atNanos());
    usedNanos += hadItsShare ? now.wanted() - last.wanted() : now.computed() - last.computed();
    last = now;
    return new ProcessorTime(now.wanted() + pausedNanos(), usedNanos);
  }

  private Reading read() {
    long computed = processors.nanosOf(Use.COMPUTING);
    long others =
        processors.nanosOf(Use.SENDING)
            + processors.nanosOf(Use.ON_DISK)
            + processors.nanosOf(Use.UPKEEP);
    return new Reading(process.nanos(), processors.wantedNanos(), computed, computed + others);
  }

  @Override
  public long pausedNanos() {
    return process.pausedNanos();
  }

  @Override
  public DiskActivity diskActivity() {
    return process.diskActivity();
  }

  @Override
  public CompletableFuture<Double> testProcessors(long nanos) {
    long ranBefore = processors.ranNanos();
    long before = process.nanos();
    return process
        .testProcessors(nanos)
        .thenApply(unpaused ->
            unpaused * (processors.ranNanos() - ranBefore) / (process.nanos() - before));
  }

  private double writtenSince(long bytesBefore) {
    long bytes = writtenBytes.getAsLong() - bytesBefore;
    return bytes < UNSCALED_WRITE_BYTES ? costs.scale() * bytes : (double) bytes;
  }

  /** Plays the thread of one agent. */
  private final class AgentThread {
    private final Agent agent;

    /** It is 0 unless the agent's units of work are rows. */
    private final double rowNanos;

    private boolean asleep = true;
    private boolean woken;
    private long sleepsUntil;
    private long alarmAt = Long.MAX_VALUE;

    AgentThread(Agent agent, double rowNanos) {
      this.agent = agent;
      this.rowNanos = rowNanos;
    }

    void wake() {
      woken = true;
      if (asleep) {
        asleep = false;
        stepAfter(CostModel.MESSAGE_NANOS);
      }
    }

    private void stepAfter(double nanos) {
      processors.spend(
          rowNanos > 0 ? Use.COMPUTING : Use.UPKEEP, nanos, () -> process.run(this::step));
    }

    private void step() {
      woken = false;
      long before = writtenBytes.getAsLong();
      int work = agent.step();
      writeBehind(before);
      if (work > 0 || woken) {
        double each = rowNanos > 0 ? costs.scale() * rowNanos : CostModel.MESSAGE_NANOS;
        stepAfter(work * each);
      } else {
        asleep = true;
        sleepsUntil = nanos() + Math.clamp(agent.maxSleepNanos(), MICROSECOND, 3600 * SECOND);
        setAlarm();
      }
    }

    /** Most sleeps are cut short, so an alarm that is set already is used again. */
    private void setAlarm() {
      if (sleepsUntil < alarmAt) {
        long at = sleepsUntil;
        alarmAt = at;
        process.after(at - nanos(), () -> ring(at));
      }
    }

    private void ring(long at) {
      if (at == alarmAt) {
        alarmAt = Long.MAX_VALUE;
        if (asleep && nanos() >= sleepsUntil) {
          asleep = false;
          step();
        } else if (asleep) {
          setAlarm();
        }
      }
    }
  }
}
