package org.accrete.server.rpc;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.accrete.core.env.NodeId;

/**
 * Makes calls that any of several nodes can answer. A node that is late is not given up: the next
 * is asked beside it, and the first answer wins. Safe for any thread.
 */
public final class HedgedRpc {
  private final RpcChannel rpc;
  private final Duration timeout;

  /** These are asked last, until the call that they were late for has ended. */
  private final Set<NodeId> late = ConcurrentHashMap.newKeySet();

  /** Each node has {@code timeout} to answer. */
  public HedgedRpc(RpcChannel rpc, Duration timeout) {
    this.rpc = rpc;
    this.timeout = timeout;
  }

  /** Waits {@code patience} for each node before it asks the next. Throws if none answers. */
  public byte[] call(List<NodeId> nodes, byte[] request, Duration patience) throws IOException {
    CompletableFuture<byte[]> first = new CompletableFuture<>();
    List<CompletableFuture<?>> ends = new ArrayList<>();
    Set<NodeId> last = Set.copyOf(late);
    for (NodeId node : nodes.stream().sorted(Comparator.comparing(last::contains)).toList()) {
      CompletableFuture<Boolean> end =
          rpc.call(node, request, timeout).thenApply(first::complete).exceptionally(_ -> false);
      ends.add(end);
      RpcChannel.await(
          CompletableFuture.anyOf(first, end)
              .completeOnTimeout(false, patience.toNanos(), TimeUnit.NANOSECONDS));
      if (first.isDone()) {
        return first.resultNow();
      } else if (late.add(node)) {
        var _ = end.thenRun(() -> late.remove(node));
      }
    }
    RpcChannel.await(
        CompletableFuture.anyOf(
            first, CompletableFuture.allOf(ends.toArray(CompletableFuture<?>[]::new))));
    if (!first.isDone()) {
      throw new IOException("none of " + nodes + " has answered");
    }
    return first.resultNow();
  }
}
