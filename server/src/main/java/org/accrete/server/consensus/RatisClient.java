package org.accrete.server.consensus;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import org.accrete.core.env.NodeId;
import org.accrete.server.rpc.RpcChannel;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;

/** What a coordinator asks of its own Ratis server, as a client would. */
final class RatisClient {
  private final ClientId client = ClientId.randomId();
  private final AtomicLong callNumbers = new AtomicLong();
  private final RaftServer server;
  private final Duration timeout;

  RatisClient(RaftServer server, Duration timeout) {
    this.server = server;
    this.timeout = timeout;
  }

  CompletableFuture<Void> append(Message entry) {
    return submit(RaftClientRequest.writeRequestType(), entry);
  }

  /** Waits for what this term's leader has committed. Only a {@link TermCheck} rules out more. */
  CompletableFuture<Void> read() {
    return submit(RaftClientRequest.readRequestType(), Message.EMPTY);
  }

  /** Ratis first copies the log to the successor, and gives up if that makes no progress. */
  CompletableFuture<Void> replace(List<NodeId> before, List<NodeId> after) {
    SetConfigurationRequest.Arguments change =
        SetConfigurationRequest.Arguments.newBuilder()
            .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
            .setServersInCurrentConf(RatisIds.peers(before))
            .setServersInNewConf(RatisIds.peers(after))
            .build();
    return succeeded(() ->
        server.setConfigurationAsync(
            new SetConfigurationRequest(
                client, server.getId(), RatisIds.GROUP, callNumbers.incrementAndGet(), change)));
  }

  CompletableFuture<Void> handOver(NodeId to) {
    return transferLeadership(RatisIds.id(to));
  }

  /** Unlike a handover, this is allowed while the coordinators are being changed. */
  CompletableFuture<Void> stepDown() {
    return transferLeadership(null);
  }

  private CompletableFuture<Void> transferLeadership(@Nullable RaftPeerId to) {
    return succeeded(() ->
        server.transferLeadershipAsync(
            new TransferLeadershipRequest(
                client,
                server.getId(),
                RatisIds.GROUP,
                callNumbers.incrementAndGet(),
                to,
                timeout.toMillis())));
  }

  /** Ratis takes none unless there has been an entry since the last, so a leader first adds one. */
  void takeSnapshot(boolean leads) throws IOException {
    if (leads) {
      RpcChannel.await(append(RatisStateMachine.NO_CHANGE));
    }
    RpcChannel.await(
        succeeded(() ->
            server.snapshotManagementAsync(
                SnapshotManagementRequest.newCreate(
                    client,
                    server.getId(),
                    RatisIds.GROUP,
                    callNumbers.incrementAndGet(),
                    Duration.ofMinutes(1).toMillis(),
                    1))));
  }

  private CompletableFuture<Void> submit(RaftClientRequest.Type type, Message message) {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setServerId(server.getId())
            .setGroupId(RatisIds.GROUP)
            .setCallId(callNumbers.incrementAndGet())
            .setType(type)
            .setMessage(message)
            .build();
    return succeeded(() -> server.submitClientRequestAsync(request));
  }

  private static CompletableFuture<Void> succeeded(
      CheckedSupplier<CompletableFuture<RaftClientReply>, IOException> request) {
    try {
      return request
          .get()
          .thenAccept(reply -> {
            if (!reply.isSuccess()) {
              throw new CompletionException(reply.getException());
            }
          });
    } catch (IOException | RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
