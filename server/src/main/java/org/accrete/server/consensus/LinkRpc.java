package org.accrete.server.consensus;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.accrete.core.env.NodeId;
import org.accrete.server.rpc.RpcChannel;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.ReadIndexReplyProto;
import org.apache.ratis.proto.RaftProtos.ReadIndexRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/** What Ratis sends, carried over the node's links. {@link RatisServer} takes what arrives. */
final class LinkRpc implements RaftServerRpc, RaftServerAsynchronousProtocol {

  private final CoordinatorPeers peers;
  private final VoteCollector voteCollector;
  private final Supplier<VoterConfiguration> configuration;

  LinkRpc(
      CoordinatorPeers peers,
      RestartGuard restartGuard,
      Supplier<VoterConfiguration> configuration) {
    this.configuration = configuration;
    this.peers = peers;
    voteCollector = new VoteCollector(peers, restartGuard);
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    return voteCollector.requestVote(
        addressee(request.getServerRequest()), configuration.get(), request);
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    NodeId to = addressee(request.getServerRequest());
    Duration timeout = request.getEntriesCount() == 0 ? peers.timeout() : writeTimeout();
    AppendEntriesReplyProto reply =
        AppendEntriesReplyProto.parseFrom(
            RpcChannel.await(
                peers.ask(
                    to,
                    configuration.get(),
                    new ConsensusRequest.Append(request.toByteArray()),
                    timeout)));
    withholdIf(reply.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER);
    return reply;
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    NodeId to = addressee(request.getServerRequest());
    InstallSnapshotReplyProto reply =
        InstallSnapshotReplyProto.parseFrom(
            RpcChannel.await(
                peers.ask(
                    to,
                    configuration.get(),
                    new ConsensusRequest.Install(request.toByteArray()),
                    writeTimeout())));
    withholdIf(reply.getResult() == InstallSnapshotResult.NOT_LEADER);
    return reply;
  }

  @Override
  public CompletableFuture<ReadIndexReplyProto> readIndexAsync(ReadIndexRequestProto request) {
    NodeId to = addressee(request.getServerRequest());
    return peers
        .ask(
            to,
            configuration.get(),
            new ConsensusRequest.ReadIndex(request.toByteArray()),
            writeTimeout())
        .thenApply(answer -> {
          try {
            return ReadIndexReplyProto.parseFrom(answer);
          } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  @Override
  public CompletableFuture<AppendEntriesReplyProto> appendEntriesAsync(
      AppendEntriesRequestProto request) throws IOException {
    throw new IOException("entries are sent one request at a time");
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    throw new IOException("leadership is never handed over");
  }

  @Override
  public RaftServerAsynchronousProtocol async() {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new LinkRpcType();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return new InetSocketAddress(0);
  }

  // The links belong to the node, which opens, mends and closes them.

  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

  @Override
  public void close() {}

  /**
   * Ratis steps down holding a lock, and waits for senders that need that lock to report a higher
   * term, which freezes the server for five seconds. So they never hear of one: {@link
   * ElectionMonitor} does.
   */
  private static void withholdIf(boolean deposed) throws IOException {
    if (deposed) {
      throw new IOException("the follower knows a later term");
    }
  }

  /** A follower's fsync may queue behind a load's, and a resend would only queue behind both. */
  private Duration writeTimeout() {
    return peers.timeout().multipliedBy(3);
  }

  private static NodeId addressee(RaftRpcRequestProto request) {
    return RatisIds.node(request.getReplyId());
  }
}
