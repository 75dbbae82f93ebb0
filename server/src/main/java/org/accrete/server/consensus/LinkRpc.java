package org.accrete.server.consensus;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.accrete.core.env.NodeId;
import org.accrete.server.rpc.RpcChannel;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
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
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/** What Ratis sends, carried over the node's links. {@link RatisServer} takes what arrives. */
final class LinkRpc implements RaftServerRpc, RaftServerAsynchronousProtocol {

  /** How many failure timeouts a follower has to store one request. */
  static final int TIMEOUTS_TO_WRITE = 3;

  /** Ratis would otherwise send a snapshot that was refused again at once, and without end. */
  private static final Duration BETWEEN_INSTALLS = Duration.ofMillis(250);

  private static final Duration POLL = Duration.ofMillis(1);

  private final Map<NodeId, FollowerInfo> followers = new ConcurrentHashMap<>();
  private final CoordinatorPeers peers;
  private final VoteCollector voteCollector;
  private final ElectionGuard electionGuard;
  private final RatisServer server;

  LinkRpc(
      CoordinatorPeers peers,
      RestartGuard restartGuard,
      ElectionGuard electionGuard,
      RatisServer server) {
    this.peers = peers;
    this.server = server;
    this.electionGuard = electionGuard;
    voteCollector = new VoteCollector(peers, restartGuard, server::isUnused);
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    server.beforeCanvassing(request);
    NodeId voter = addressee(request.getServerRequest());
    RequestVoteReplyProto reply = voteCollector.requestVote(voter, server.configuration(), request);
    if (!request.getPreVote() && reply.getServerReply().getSuccess()) {
      electionGuard.noteVote(voter, request.getCandidateTerm());
    }
    return reply;
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    NodeId to = addressee(request.getServerRequest());
    holdBackWhileJoint(to, request.getEntriesList());
    Duration timeout = request.getEntriesCount() == 0 ? peers.timeout() : writeTimeout();
    AppendEntriesReplyProto reply =
        AppendEntriesReplyProto.parseFrom(
            replicate(to, new ConsensusRequest.Append(request.toByteArray()), timeout));
    withholdIf(reply.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER);
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
      awaitSecondHost(to, request);
    } else {
      forgetIfRolledBack(to, reply.getNextIndex());
    }
    return reply;
  }

  /**
   * Ratis keeps returning to the last entry that a follower has acknowledged, and so never searches
   * an older log for the entry at which they part.
   */
  private void forgetIfRolledBack(NodeId node, long nextIndex) {
    FollowerInfo follower = followers.get(node);
    if (follower != null && nextIndex <= follower.getMatchIndex()) {
      // The only call that can lower the match index.
      follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
    }
  }

  /** A heartbeat's answer counts too: it tells Ratis that the follower has the entry before. */
  private void awaitSecondHost(NodeId follower, AppendEntriesRequestProto request)
      throws IOException {
    long index =
        request.getEntriesCount() == 0
            ? request.getPreviousLog().getIndex()
            : request.getEntriesList().getLast().getIndex();
    TermIndex position = TermIndex.valueOf(request.getLeaderTerm(), index);
    server.secondHost().noteStored(follower, position);
    while (!server.secondHost().mayCount(follower, position)) {
      sleep(POLL);
    }
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    NodeId to = addressee(request.getServerRequest());
    holdBackWhileJoint(to, List.of());
    try {
      InstallSnapshotReplyProto reply =
          InstallSnapshotReplyProto.parseFrom(
              replicate(to, new ConsensusRequest.Install(request.toByteArray()), writeTimeout()));
      withholdIf(reply.getResult() == InstallSnapshotResult.NOT_LEADER);
      return reply;
    } catch (IOException e) {
      sleep(BETWEEN_INSTALLS);
      throw e;
    }
  }

  @Override
  public CompletableFuture<ReadIndexReplyProto> readIndexAsync(ReadIndexRequestProto request) {
    NodeId to = addressee(request.getServerRequest());
    return peers
        .ask(
            to,
            server.configuration(),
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
    return StartLeaderElectionReplyProto.parseFrom(
        call(
            addressee(request.getServerRequest()),
            new ConsensusRequest.TakeOver(request.toByteArray()),
            peers.timeout()));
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

  /** Ratis is about to begin sending the log to a node. */
  void noteFollower(LeaderState leader, FollowerInfo follower) {
    NodeId node = RatisIds.node(follower.getId().toByteString());
    followers.put(node, follower);
    server.staging().track(node, () -> leader.onFollowerSuccessAppendEntries(follower));
  }

  private byte[] replicate(NodeId to, ConsensusRequest request, Duration timeout)
      throws IOException {
    return server.configuration().contains(to)
        ? call(to, request, timeout)
        : server.staging().send(to, () -> call(to, request, timeout));
  }

  private byte[] call(NodeId to, ConsensusRequest request, Duration timeout) throws IOException {
    return RpcChannel.await(peers.ask(to, server.configuration(), request, timeout));
  }

  /**
   * A node that is in only one group of a joint configuration cannot stand for election. If it had
   * the longest log it would refuse everyone its vote, and there would never be a leader again. So
   * it is sent nothing until the coordinators that stay have finished the change by themselves. If
   * one of those is lost, it is sent what the leader has synced, and so is never ahead of it.
   */
  private void holdBackWhileJoint(NodeId to, List<LogEntryProto> entries) throws IOException {
    while (entries.stream().anyMatch(this::isConfigurationNotYetAdopted)
        || (isJoiningOrLeaving(to) && !isNeededFor(entries))) {
      sleep(POLL);
    }
  }

  /** Ratis appends a configuration just before it adopts it. */
  private boolean isConfigurationNotYetAdopted(LogEntryProto entry) {
    return entry.getConfigurationEntry().getOldPeersCount() > 0
        && entry.getIndex() > server.configuration().index()
        && server.leads();
  }

  private boolean isNeededFor(List<LogEntryProto> entries) {
    return server.staging().isShortOfVoters()
        && (entries.isEmpty() || entries.getLast().getIndex() <= server.syncedIndex());
  }

  private boolean isJoiningOrLeaving(NodeId node) {
    VoterConfiguration voters = server.configuration();
    return voters.isJoint() && !voters.stays(node);
  }

  /** Ratis interrupts its senders to stop them. */
  private static void sleep(Duration time) throws InterruptedIOException {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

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
    return peers.timeout().multipliedBy(TIMEOUTS_TO_WRITE);
  }

  private static NodeId addressee(RaftRpcRequestProto request) {
    return RatisIds.node(request.getReplyId());
  }
}
