package org.accrete.control.gateway;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.accrete.control.api.NameLimit;
import org.accrete.control.api.Origin;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.port.HistoryPosition;
import org.accrete.core.env.ClusterSize;
import org.accrete.core.env.Network;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;
import org.accrete.core.wire.Codec;

/**
 * Requests on their way to the leader. Each is sent again until it is answered: to the leader that
 * this node knows of, and to every coordinator once that one has been quiet.
 *
 * <p>The repeats are work for the leader, so only a window of each analyst's requests is on its
 * way. The rest wait here for their turn.
 */
public final class LeaderClient {
  private static final long RESEND_NANOS = 250_000_000;
  private static final long RESEND_NANOS_PER_BYTE = 100;

  /** With no sign of any leader for this long, a request is refused. */
  private static final long TIMEOUT_NANOS = 12_000_000_000L;

  /** More are refused as unavailable. */
  private static final int MOST_CALLS = 4_096;

  private static final int WINDOW_CALLS = 64;

  /** For the calls that name no analyst, which are answered at once. */
  private static final int COMMON_WINDOW_CALLS = 512;

  /** The fuller a window, the less often its calls are repeated, up to this interval. */
  private static final long LONGEST_RESEND_NANOS = TIMEOUT_NANOS / 3;

  /**
   * Long polls have a window of their own, so that they do not keep their analyst from cancelling.
   */
  private record WindowKey(Optional<String> analyst, boolean polls) {}

  private static final class Window {
    final Queue<Call> waiting = new ArrayDeque<>();
    final int size;
    int sent;

    Window(WindowKey key) {
      size = key.analyst().isPresent() ? WINDOW_CALLS : COMMON_WINDOW_CALLS;
    }
  }

  private static final class Call {
    final byte[] frame;
    final CompletableFuture<LeaderReply> reply;
    final Window window;

    boolean isSent;
    long sentAt;
    long heardAt;

    Call(byte[] frame, CompletableFuture<LeaderReply> reply, Window window, long now) {
      this.window = window;

      this.frame = frame;
      this.reply = reply;
      this.heardAt = now;
    }
  }

  private record Deadline(long at, CompletableFuture<?> future, String reason) {}

  private final Supplier<HistoryPosition> position;
  private final Supplier<List<NodeId>> coordinators;
  private final Scheduler clock;
  private final Network network;
  private final Executor controlThread;
  private final AtomicLong nextId;
  private final Map<Long, Call> calls = new LinkedHashMap<>();
  private final Map<WindowKey, Window> windows = new HashMap<>();
  private final List<Deadline> deadlines = new ArrayList<>();
  private long resendNanos = RESEND_NANOS;
  private Optional<NodeId> leader = Optional.empty();

  /** Ids start from {@code firstId}, so that no answer to an earlier process is mistaken. */
  public LeaderClient(
      long firstId,
      Supplier<HistoryPosition> position,
      Supplier<List<NodeId>> coordinators,
      Scheduler clock,
      Network network,
      Executor controlThread) {
    this.nextId = new AtomicLong(firstId);
    this.position = position;
    this.coordinators = coordinators;
    this.clock = clock;
    this.network = network;
    this.controlThread = controlThread;
  }

  /** Safe for any thread. */
  public CompletableFuture<LeaderReply> ask(LeaderRequest request) {
    return ask(request, Optional.empty());
  }

  CompletableFuture<LeaderReply> ask(LeaderRequest request, Optional<Origin> origin) {
    long id = nextId.getAndIncrement();
    byte[] frame =
        Codec.encode(
            ControlMessage.class, new ControlMessage.Call(id, position.get(), request, origin));
    try {
      origin.flatMap(Origin::requestId).ifPresent(each -> NameLimit.check("a request id", each));
      RequestLimits.check(request, frame.length);
    } catch (Refusal tooLarge) {
      return CompletableFuture.failedFuture(tooLarge);
    }
    CompletableFuture<LeaderReply> reply = new CompletableFuture<>();
    controlThread.execute(() -> {
      if (calls.size() >= MOST_CALLS) {
        reply.completeExceptionally(Refusal.unavailable("this node is overloaded; try again"));
      } else {
        WindowKey key =
            new WindowKey(
                origin.map(known -> known.caller().analyst()),
                request instanceof LeaderRequest.Await poll && poll.timeoutNanos() > 0);
        Call call =
            new Call(frame, reply, windows.computeIfAbsent(key, Window::new), clock.nanos());
        calls.put(id, call);
        call.window.waiting.add(call);
        advance(call.window);
      }
    });
    return reply;
  }

  /** Refuses the future as unavailable unless it ends in time. Safe for any thread. */
  <T> CompletableFuture<T> within(Duration time, String reason, CompletableFuture<T> future) {
    Deadline deadline = new Deadline(clock.nanos() + time.toNanos(), future, reason);
    controlThread.execute(() -> deadlines.add(deadline));
    return future;
  }

  public void onReply(NodeId from, ControlMessage.CallReply callReply) {
    Call call = calls.get(callReply.id());
    if (call == null) {
      return;
    }
    leader = Optional.of(from);
    call.heardAt = clock.nanos();
    if (callReply.reply() instanceof LeaderReply.Refused(Refusal.Kind kind, String message)) {
      end(callReply.id());
      call.reply.completeExceptionally(new Refusal(kind, message));
    } else if (!(callReply.reply() instanceof LeaderReply.Working)) {
      end(callReply.id());
      call.reply.complete(callReply.reply());
    }
  }

  /** Takes note of who leads, and sends a new leader everything at once. */
  public void follow(NodeId next, int members) {
    resendNanos = RESEND_NANOS * ClusterSize.resendMultiplier(members);
    if (!leader.equals(Optional.of(next))) {
      leader = Optional.of(next);
      calls.values().stream()
          .filter(call -> call.isSent)
          .forEach(call -> send(call, List.of(next)));
    }
  }

  public void step() {
    long now = clock.nanos();
    for (Map.Entry<Long, Call> entry : List.copyOf(calls.entrySet())) {
      Call call = entry.getValue();
      if (now - call.heardAt > TIMEOUT_NANOS) {
        end(entry.getKey());
        call.reply.completeExceptionally(
            Refusal.unavailable(
                !call.isSent
                    ? "too many of your requests are waiting at this node; send fewer at a time"
                    : "no leader answers at "
                        + coordinators.get()
                        + ": most of the coordinators must be up and connected"));
      } else if (call.isSent && now - call.sentAt > resendAfterNanos(call)) {
        boolean answered = call.heardAt > call.sentAt;
        send(call, leader.filter(_ -> answered).map(List::of).orElseGet(coordinators));
      }
    }
    deadlines.removeIf(deadline ->
        deadline.future.isDone()
            || (now > deadline.at
                && deadline.future.completeExceptionally(Refusal.unavailable(deadline.reason))));
  }

  private long resendAfterNanos(Call call) {
    long paced = LONGEST_RESEND_NANOS * call.window.sent / call.window.size;
    return Math.max(resendNanos, paced) + RESEND_NANOS_PER_BYTE * call.frame.length;
  }

  private void end(long id) {
    Call call = Objects.requireNonNull(calls.remove(id));
    if (call.isSent) {
      call.window.sent--;
      advance(call.window);
    } else {
      call.window.waiting.remove(call);
    }
  }

  private void advance(Window window) {
    while (window.sent < window.size && !window.waiting.isEmpty()) {
      Call call = window.waiting.remove();
      window.sent++;
      call.isSent = true;
      call.heardAt = clock.nanos();
      send(call, leader.map(List::of).orElseGet(coordinators));
    }
  }

  private void send(Call call, List<NodeId> to) {
    call.sentAt = clock.nanos();
    to.forEach(node -> network.send(node, Network.Traffic.CONTROL, call.frame));
  }
}
