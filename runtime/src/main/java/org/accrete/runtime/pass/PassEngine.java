package org.accrete.runtime.pass;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Codec;
import org.accrete.runtime.port.DealtTask;
import org.accrete.runtime.port.PassOrder;
import org.accrete.runtime.port.PassStatus;
import org.accrete.runtime.port.PassTask;

/**
 * One node's share of the running passes: it serves the inputs that it has, and runs the attempts
 * that the leader gives it. It knows nothing of epochs, so no change of members stops either. Safe
 * for any thread.
 */
public final class PassEngine {
  /** Begins the names of the threads that do this work. */
  public static final String THREAD_PREFIX = "pass-";

  /** The oldest are dropped, and made again by their makers. */
  private static final int MOST_EARLY_REQUESTS = 1024;

  private record Early(NodeId from, RangeMessage.Want want) {}

  private final PassContext context;
  private final Chores chores;
  private final Runnable onNews;
  private final AtomicLong requestIds = new AtomicLong();
  private final Map<Long, PassOrder> passes = new TreeMap<>();
  private final Map<Long, RangeSource> sources = new TreeMap<>();
  private final Map<PassTask, PartMaker> makers = new LinkedHashMap<>();

  /** Requests for passes that this node has yet to hear of. */
  private final Deque<Early> early = new ArrayDeque<>();

  /** {@code onNews} is run when the leader should hear the {@link #status} at once. */
  public PassEngine(PassContext context, Runnable onNews) {
    this.context = context;
    this.onNews = onNews;
    chores = new Chores(context.scheduler(), context.workers());
  }

  /** Takes all the running passes. The work of any other ends. */
  public synchronized void update(List<PassOrder> orders) {
    passes.clear();
    orders.forEach(order -> passes.put(order.table(), order));
    sources.forEach((table, source) -> {
      if (!passes.containsKey(table)) {
        source.end();
      }
    });
    sources.keySet().retainAll(passes.keySet());
    cancel(makers.keySet().stream().filter(task -> !passes.containsKey(task.table())).toList());
    List<Early> waiting = List.copyOf(early);
    early.clear();
    waiting.forEach(request -> serve(request.from(), request.want()));
    tick();
  }

  /** Begins attempts. A task of a pass that this node has yet to hear of is left out. */
  public synchronized void start(List<DealtTask> tasks) {
    for (DealtTask dealt : tasks) {
      PassTask task = dealt.task();
      PassOrder pass = passes.get(task.table());
      if (pass != null && !makers.containsKey(task)) {
        PartMaker maker =
            new PartMaker(context, chores, pass, dealt, requestIds::incrementAndGet, onNews);
        makers.put(task, maker);
        maker.tick(pass);
      }
    }
  }

  /** Ends attempts, or forgets how they ended. */
  public synchronized void cancel(List<PassTask> tasks) {
    tasks.stream().map(makers::remove).filter(Objects::nonNull).forEach(PartMaker::cancel);
  }

  /** Must be called several times a second while passes run. */
  public synchronized void tick() {
    makers.forEach((task, maker) -> maker.tick(Objects.requireNonNull(passes.get(task.table()))));
    context
        .storage()
        .stillMaking(
            makers.values().stream()
                .filter(PartMaker::isAtWork)
                .map(maker -> maker.status().task().table())
                .collect(Collectors.toSet()));
  }

  /** An attempt that has ended is told of until it is {@linkplain #cancel cancelled}. */
  public synchronized PassStatus status() {
    List<PassStatus.Attempt> running = new ArrayList<>();
    List<PassStatus.Made> made = new ArrayList<>();
    List<PassStatus.Failed> failed = new ArrayList<>();
    for (PartMaker maker : makers.values()) {
      maker
          .made()
          .ifPresentOrElse(
              made::add,
              () -> maker.failed().ifPresentOrElse(failed::add, () -> running.add(maker.status())));
    }
    return new PassStatus(
        running,
        made,
        failed,
        sources.values().stream().flatMap(source -> source.takeAbsent().stream()).toList());
  }

  /** Takes a frame of {@code Traffic.RANGES}. */
  public void receive(NodeId from, byte[] frame) {
    RangeMessage message = Codec.decode(RangeMessage.class, frame);
    synchronized (this) {
      PartMaker maker = makers.get(message.task());
      if (message instanceof RangeMessage.Want want) {
        serve(from, want);
      } else if (maker != null) {
        maker.receive(from, message);
      }
    }
  }

  private void serve(NodeId from, RangeMessage.Want want) {
    PassOrder pass = passes.get(want.task().table());
    if (pass != null) {
      sources
          .computeIfAbsent(pass.table(), _ -> new RangeSource(context, chores, pass))
          .wanted(from, want);
    } else {
      early.add(new Early(from, want));
      if (early.size() > MOST_EARLY_REQUESTS) {
        early.removeFirst();
      }
    }
  }
}
