package org.accrete.engine.wave;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.accrete.base.world.Agent;
import org.accrete.base.world.NodeId;
import org.accrete.engine.port.Decisions;
import org.accrete.engine.port.Orders;
import org.accrete.engine.port.Progress;
import org.accrete.engine.port.StageOrder;
import org.accrete.engine.sealing.Gatherer;
import org.accrete.engine.wave.WaveMessage.Echo;
import org.accrete.engine.wave.WaveMessage.Wave;
import org.jspecify.annotations.Nullable;

/**
 * One node's place in the waves. It passes each to its workers and to the nodes below, and passes
 * the sum of their reports up. On the leader it also runs a {@link Conductor} for each stage.
 *
 * <p>It holds one wave for each stage, the latest; a lost wave is simply overtaken by the next.
 */
public final class Waves implements Agent {
  private static final class Poll {
    final Wave wave;
    int awaited;
    Report sum = Report.NONE;

    Poll(Wave wave, int awaited) {
      this.wave = wave;
      this.awaited = awaited;
    }
  }

  private final NodeId self;
  private final List<Consumer<Wave>> workers;
  private final BiConsumer<NodeId, WaveMessage> post;
  private final Decisions decisions;
  private final Gatherer gatherer;
  private final LongSupplier clock;
  private final long generationNanos;
  private final Queue<WaveMessage> mailbox = new ConcurrentLinkedQueue<>();
  private final Map<Long, Poll> polls = new LinkedHashMap<>();
  private final Map<Long, Conductor> conductors = new LinkedHashMap<>();
  private final Map<Long, Chronicle> chronicles = new LinkedHashMap<>();
  private final Map<Long, Map<NodeId, Report.Usage>> legacies = new LinkedHashMap<>();
  private final Map<Long, Progress> progress = new ConcurrentHashMap<>();
  private volatile @Nullable Orders latest;
  private @Nullable Orders orders;
  private Tree tree = Tree.NONE;

  /**
   * Each of the {@code workers} must answer every wave that it is given, through {@link #offer}.
   */
  public Waves(
      NodeId self,
      List<Consumer<Wave>> workers,
      BiConsumer<NodeId, WaveMessage> post,
      Decisions decisions,
      Gatherer gatherer,
      LongSupplier clock,
      long generationNanos) {
    this.self = self;
    this.workers = workers;
    this.post = post;
    this.decisions = decisions;
    this.gatherer = gatherer;
    this.clock = clock;
    this.generationNanos = generationNanos;
  }

  public void update(Orders committed) {
    latest = committed;
  }

  /** Takes a message of an epoch and stage that {@link #update} has already told of. */
  public void offer(WaveMessage message) {
    mailbox.add(message);
  }

  public Optional<Progress> progress(long stage) {
    return Optional.ofNullable(progress.get(stage));
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public int step() {
    WaveMessage message = mailbox.poll();
    Orders current = latest;
    if (current == null) {
      return 0;
    } else if (current != orders) {
      adopt(current);
    }
    if (message != null && message.id().epoch() == current.epoch()) {
      switch (message) {
        case Wave wave -> spread(wave);
        case Echo echo -> collect(echo);
      }
    }
    for (Conductor conductor : conductors.values()) {
      if (conductor.nanosToNextWave(clock.getAsLong()) <= 0) {
        spread(conductor.nextWave(clock.getAsLong()));
      }
    }
    return message == null ? 0 : 1;
  }

  @Override
  public long patienceNanos() {
    long nowNanos = clock.getAsLong();
    return conductors.values().stream()
        .mapToLong(conductor -> Math.max(1, conductor.nanosToNextWave(nowNanos)))
        .reduce(1_000_000_000L, Math::min);
  }

  @Override
  public boolean isUrgent() {
    return true;
  }

  private void adopt(Orders current) {
    orders = current;
    boolean member = current.members().contains(self);
    List<StageOrder> stages = member ? current.stages() : List.of();
    List<Long> running = stages.stream().map(StageOrder::id).toList();
    polls.keySet().retainAll(running);
    legacies.keySet().retainAll(running);
    List<Long> conducted = current.leader().equals(self) ? running : List.of();
    conductors.keySet().retainAll(conducted);
    chronicles.keySet().retainAll(conducted);
    progress.keySet().retainAll(conducted);
    if (!stages.isEmpty()) {
      tree = Tree.around(self, current);
    }
    if (!conducted.isEmpty()) {
      stages.forEach(stage -> conduct(current, stage));
    }
  }

  private void conduct(Orders current, StageOrder stage) {
    long nowNanos = clock.getAsLong();
    Conductor conductor = conductors.get(stage.id());
    if (conductor != null && conductor.epoch() == current.epoch()) {
      conductor.update(stage, nowNanos);
      return;
    }
    Chronicle chronicle =
        chronicles.computeIfAbsent(
            stage.id(), _ -> new Chronicle(nowNanos, legacies.getOrDefault(stage.id(), Map.of())));
    Consumer<Progress> publish = seen -> progress.put(stage.id(), seen);
    conductors.put(
        stage.id(),
        new Conductor(
            current, stage, generationNanos, decisions, gatherer, chronicle, publish, nowNanos));
  }

  private void spread(Wave wave) {
    Poll last = polls.get(wave.id().stage());
    if (last != null
        && last.wave.id().epoch() == wave.id().epoch()
        && last.wave.id().number() >= wave.id().number()) {
      return;
    }
    if (!wave.legacy().isEmpty()) {
      legacies.put(wave.id().stage(), wave.legacy());
    }
    polls.put(wave.id().stage(), new Poll(wave, workers.size() + tree.answering()));
    tree.children().forEach(child -> post.accept(child, wave));
    workers.forEach(worker -> worker.accept(wave));
  }

  private void collect(Echo echo) {
    Poll poll = polls.get(echo.id().stage());
    if (poll == null || !poll.wave.id().equals(echo.id())) {
      return;
    }
    poll.sum = poll.sum.plus(echo.report());
    if (--poll.awaited > 0) {
      return;
    }
    tree.parent().ifPresent(parent -> post.accept(parent, new Echo(echo.id(), poll.sum)));
    Conductor conductor = conductors.get(echo.id().stage());
    if (conductor != null) {
      conductor.returned(poll.wave, poll.sum, conductors.size(), clock.getAsLong());
    }
  }
}
