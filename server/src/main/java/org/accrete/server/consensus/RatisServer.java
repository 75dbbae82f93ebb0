package org.accrete.server.consensus;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Codec;
import org.accrete.server.rpc.RpcChannel;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.ReadIndexRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage.StartupOption;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.function.CheckedSupplier;

/** A coordinator's Ratis server, from opening its log until it stops or fails. */
final class RatisServer implements AutoCloseable {
  private final ClientId client = ClientId.randomId();
  private final AtomicLong callNumbers = new AtomicLong();
  private final RestartGuard restartGuard;
  private final RatisStateMachine reader;
  private final CoordinatorPeers peers;
  private final boolean hadLog;
  private final RaftServer server;
  private final RaftServer.Division division;
  private volatile boolean started;

  /**
   * Fails if the log is damaged or the disk is full.
   *
   * @param group the coordinators, unless the log says otherwise; none if they are not known
   * @param alone whether this is the only coordinator, so that no other has the log
   */
  RatisServer(
      LogFolder folder,
      CoordinatorPeers peers,
      List<NodeId> group,
      boolean alone,
      AppliedState applied)
      throws IOException {
    this.peers = peers;
    restartGuard = new RestartGuard(peers.self());
    reader = new RatisStateMachine(applied, restartGuard);
    hadLog = folder.hadLog();
    server =
        RaftServer.newBuilder()
            .setServerId(RatisIds.id(peers.self()))
            .setGroup(RaftGroup.valueOf(RatisIds.GROUP, RatisIds.peers(group)))
            .setStateMachine(reader)
            .setProperties(RatisSettings.of(folder.log(), alone, peers.timeout()))
            .setParameters(
                LinkRpcType.parameters(new LinkRpc(peers, restartGuard, this::configuration)))
            .setOption(StartupOption.RECOVER)
            .build();
    try {
      server.start();
      division = server.getDivision(RatisIds.GROUP);
      started = true;
    } catch (IOException | RuntimeException e) {
      server.close();
      throw new IOException(e);
    }
  }

  RestartGuard restartGuard() {
    return restartGuard;
  }

  VoterConfiguration configuration() {
    if (!started) {
      return VoterConfiguration.NONE;
    }
    RaftConfiguration own = division.getRaftConf();
    return new VoterConfiguration(
        own.getLogEntryIndex(),
        RatisIds.nodes(own.getCurrentPeers()),
        RatisIds.nodes(own.getPreviousPeers()));
  }

  long term() {
    return division.getInfo().getCurrentTerm();
  }

  boolean leads() {
    return division.getInfo().isLeaderReady();
  }

  Optional<NodeId> leader() {
    return Optional.ofNullable(division.getInfo().getLeaderId())
        .map(id -> RatisIds.node(id.toByteString()));
  }

  /** Throws the reason, if the server has stopped. */
  void mustBeAlive() throws IOException {
    Optional<Throwable> failure = reader.failure();
    if (failure.isPresent() || !division.getInfo().isAlive()) {
      throw new IOException("its server stopped", failure.orElse(null));
    }
  }

  /** The log is read first, so that a new leader's entry is never reported without that leader. */
  CoordinatorStatus status(VoterConfiguration askers, BooleanSupplier leaderless) {
    TermIndex last = lastEntry();
    return new CoordinatorStatus(
        restartGuard.openingId(),
        restartGuard.witnessed(askers),
        restartGuard.proven(),
        term(),
        last.getTerm(),
        last.getIndex(),
        division.getRaftLog().getFlushIndex(),
        leaderless.getAsBoolean(),
        leads());
  }

  CompletableFuture<Void> append(Message entry) {
    return submit(RaftClientRequest.writeRequestType(), entry);
  }

  CompletableFuture<Void> read() {
    return submit(RaftClientRequest.readRequestType(), Message.EMPTY);
  }

  /** Ratis first copies the log to the successor, and gives up if that makes no progress. */
  CompletableFuture<Void> replace(NodeId lost, NodeId successor) {
    List<NodeId> before = configuration().current();
    List<NodeId> after = before.stream().map(node -> node.equals(lost) ? successor : node).toList();
    if (before.contains(successor)) {
      return CompletableFuture.completedFuture(null);
    }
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

  /**
   * Stands for election now, as if the last leader had handed over. Ratis declines if an election
   * has been held since the last entry, and then its own timeouts take over.
   */
  boolean standForElection() throws IOException {
    return server
        .startLeaderElection(
            StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(from(leader().map(RatisIds::id).orElse(server.getId())))
                .setLeaderLastEntry(lastEntry().toProto())
                .build())
        .getServerReply()
        .getSuccess();
  }

  /** Steps down into a later term, as on hearing a candidate whose log is too short to vote for. */
  void learnTerm(NodeId source, long term) throws IOException {
    server.requestVote(
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(from(RatisIds.id(source)))
            .setCandidateTerm(term)
            .build());
  }

  byte[] vote(byte[] message, VoterConfiguration senders, boolean hearsALeader) throws IOException {
    RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(message);
    if (request.getPreVote() && hearsALeader) {
      // Ratis sends no heartbeats while a write is under way, so a slow one times followers out.
      throw new IOException("the leader is well");
    }
    // A pre-vote binds nobody, and its answer is how a candidate learns the latest term.
    requireCurrentTerm(request.getPreVote() ? Long.MAX_VALUE : request.getCandidateTerm(), senders);
    if ((hadLog || peers.cluster() != 0) && request.getCandidateLastEntry().getTerm() <= 0) {
      throw new IOException("this cluster had a log, and must not start again without one");
    }
    boolean proven = restartGuard.proven();
    Optional<byte[]> reply =
        endorses(request)
            ? Optional.empty()
            : Optional.of(server.requestVote(request).toByteArray());
    return Codec.encode(ConsensusRequest.Ballot.class, new ConsensusRequest.Ballot(reply, proven));
  }

  /**
   * Ratis votes only for a candidate that its log names, and an old or empty log may name none. It
   * can still confirm that it knows of nothing that the candidate lacks, which is all that the vote
   * beyond a majority is for.
   */
  private boolean endorses(RequestVoteRequestProto request) {
    return !configuration().contains(RatisIds.node(request.getServerRequest().getRequestorId()))
        && (request.getPreVote() || request.getCandidateTerm() > term())
        && TermIndex.valueOf(request.getCandidateLastEntry()).compareTo(lastEntry()) >= 0;
  }

  byte[] appendEntries(byte[] message, VoterConfiguration senders) throws IOException {
    AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(message);
    requireCurrentTerm(request.getLeaderTerm(), senders);
    return server.appendEntries(request).toByteArray();
  }

  byte[] installSnapshot(byte[] message, VoterConfiguration senders) throws IOException {
    InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(message);
    requireCurrentTerm(request.getLeaderTerm(), senders);
    if (reader.isReloading()) {
      // Ratis would take it, forget to load it, and wait for ever for the entries that it covers.
      throw new IOException("still loading the last snapshot");
    }
    return server.installSnapshot(request).toByteArray();
  }

  byte[] readIndex(byte[] message) throws IOException {
    return RpcChannel.await(server.readIndexAsync(ReadIndexRequestProto.parseFrom(message)))
        .toByteArray();
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  /** Once proven, Ratis's own term is high enough, and it tells stale leaders to step down. */
  private void requireCurrentTerm(long term, VoterConfiguration senders) throws IOException {
    if (!restartGuard.proven() && !restartGuard.mayFollow(term, senders)) {
      throw new IOException("not yet sure that term " + term + " is the latest");
    }
  }

  private RaftRpcRequestProto.Builder from(RaftPeerId sender) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(sender.toByteString())
        .setReplyId(server.getId().toByteString())
        .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(RatisIds.GROUP.toByteString()));
  }

  private TermIndex lastEntry() {
    TermIndex last = division.getRaftLog().getLastEntryTermIndex();
    SnapshotInfo snapshot = reader.getLatestSnapshot();
    return last != null
        ? last
        : snapshot != null ? snapshot.getTermIndex() : TermIndex.PROTO_DEFAULT;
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
