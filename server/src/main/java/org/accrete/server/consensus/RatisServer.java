package org.accrete.server.consensus;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Codec;
import org.accrete.server.rpc.RpcChannel;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.ReadIndexRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage.StartupOption;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.LifeCycle;

/** A coordinator's Ratis server, from opening its log until it stops or fails. */
final class RatisServer implements AutoCloseable {
  /** How many failure timeouts a candidate may go without asking for a vote. */
  private static final int TIMEOUTS_OF_SILENT_CANDIDATE = 20;

  private static final long PAUSE_NANOS = 200_000_000;
  private static final long CLOSING_NANOS = 10_000_000_000L;

  private final AtomicLong silentCandidateNanos = new AtomicLong();
  private final LogFolder folder;
  private final RestartGuard restartGuard;
  private final Voter voter;
  private final RatisStateMachine reader;
  private final CoordinatorPeers peers;

  private final SecondHost secondHost = new SecondHost();
  private final Staging staging = new Staging();
  private final RaftServer server;
  private final RatisClient client;
  private final RaftServer.Division division;
  private final ConfigurationGuard configurationGuard;
  private final AppendGuard appendGuard;
  private volatile boolean started;
  private long checkedAtNanos = System.nanoTime();

  /**
   * Opens a log that {@link LogRecovery} has just been through. Ratis is given no coordinators:
   * only a log may say who they are.
   */
  RatisServer(
      LogFolder folder, LogRecovery.Outcome expected, CoordinatorPeers peers, AppliedState applied)
      throws IOException {
    this.folder = folder;
    this.peers = peers;
    restartGuard = new RestartGuard(peers.self());
    voter = new Voter(this, peers.self());
    ElectionGuard electionGuard = new ElectionGuard(peers.self(), this);
    reader =
        new RatisStateMachine(
            folder, expected.snapshotIndex(), applied, restartGuard, electionGuard);

    server =
        RaftServer.newBuilder()
            .setServerId(RatisIds.id(peers.self()))
            .setGroup(RaftGroup.valueOf(RatisIds.GROUP))
            .setStateMachine(reader)
            .setProperties(RatisSettings.of(folder.log(), peers.timeout()))
            .setParameters(
                LinkRpcType.parameters(new LinkRpc(peers, restartGuard, electionGuard, this)))
            .setOption(StartupOption.RECOVER)
            .build();
    client = new RatisClient(server, peers.timeout());
    try {
      server.start();
      division = server.getDivision(RatisIds.GROUP);
      configurationGuard = new ConfigurationGuard(this, division, reader, folder);
      appendGuard = new AppendGuard(division, voter, configurationGuard);
      if (division.getRaftConf().getLogEntryIndex() < expected.configurationIndex()) {
        throw new IOException("cannot read " + folder.configurationFile());
      }
      if (lastEntry().getIndex() < expected.lastIndex()) {
        throw new IOException("cannot read the last segment in " + folder.segments());
      }
      folder.releaseKeptSegment();
      started = true;
    } catch (IOException | RuntimeException e) {
      server.close();
      releaseWriteBuffer(peers.self());
      throw new IOException(e);
    }
  }

  /** A log that fails to open leaves a thread behind, which holds on to 16 MiB of direct memory. */
  private static void releaseWriteBuffer(NodeId self) {
    String name = RaftGroupMemberId.valueOf(RatisIds.id(self), RatisIds.GROUP) + "-cacheEviction";
    Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith(name))
        .forEach(Thread::interrupt);
  }

  RatisClient client() {
    return client;
  }

  SecondHost secondHost() {
    return secondHost;
  }

  Staging staging() {
    return staging;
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

  boolean isCommitted(VoterConfiguration configuration) {
    return configuration.index() <= committedIndex();
  }

  long committedIndex() {
    return division.getRaftLog().getLastCommittedIndex();
  }

  long term() {
    return division.getInfo().getCurrentTerm();
  }

  /** Also counts a vote that Ratis does not know of. Unlike {@link #status}, it reads no log. */
  long latestTerm() {
    return voter.term();
  }

  boolean leads() {
    return division.getInfo().isLeaderReady();
  }

  Optional<NodeId> leader() {
    return Optional.ofNullable(division.getInfo().getLeaderId())
        .map(id -> RatisIds.node(id.toByteString()));
  }

  /** False until the log has named this node in both groups, or a leader has counted on it. */
  boolean isRunning() {
    return division.getInfo().getLifeCycleState() == LifeCycle.State.RUNNING;
  }

  /** Whether it has applied every entry that it knows to be committed. */
  boolean hasReplayed() {
    return division.getInfo().getLastAppliedIndex()
        >= division.getRaftLog().getLastCommittedIndex();
  }

  /** Whether Ratis closed itself on learning that this node is no longer a coordinator. */
  boolean wasDismissed() {
    return reader.wasDismissed();
  }

  /** Throws the reason, if the server has stopped. Called by one thread, several times a second. */
  void mustBeAlive() throws IOException {
    Optional<Throwable> failure = reader.failure();
    if (failure.isPresent() || !division.getInfo().isAlive() || !division.getRaftLog().isOpened()) {
      throw new IOException("its server stopped", failure.orElse(null));
    }
    // A candidate that fails to write its own vote stays one for good, and asks nobody.
    long now = System.nanoTime();
    long awakeNanos = Math.min(now - checkedAtNanos, PAUSE_NANOS);
    checkedAtNanos = now;
    if (!division.getInfo().isCandidate()) {
      silentCandidateNanos.set(0);
    } else if (silentCandidateNanos.addAndGet(awakeNanos)
        > TIMEOUTS_OF_SILENT_CANDIDATE * peers.timeout().toNanos()) {
      throw new IOException("it could not stand for election");
    }
  }

  /** The log is read first, so that a new leader's entry is never reported without that leader. */
  CoordinatorStatus status(VoterConfiguration askers, BooleanSupplier leaderless) {
    TermIndex last = lastEntry();
    return new CoordinatorStatus(
        peers.host(),
        restartGuard.openingId(),
        restartGuard.witnessed(askers),
        restartGuard.proven(),
        configuration().contains(peers.self()) && configuration().stays(peers.self()),
        latestTerm(),
        last.getTerm(),
        last.getIndex(),
        syncedIndex(),
        leaderless.getAsBoolean(),
        leads());
  }

  boolean isUnused() {
    return FirstLog.isUnused(division.getRaftLog());
  }

  long syncedIndex() {
    return division.getRaftLog().getFlushIndex();
  }

  Optional<Path> snapshotFile() {
    return Optional.ofNullable(reader.getLatestSnapshot())
        .map(snapshot -> snapshot.getFiles().getFirst().getPath());
  }

  /**
   * Stands for election now, as if the last leader had handed over. Ratis declines if an election
   * has been held since the last entry, and then its own timeouts take over.
   */
  boolean standForElection() throws IOException {
    return !appendGuard.isWriting()
        && server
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

  byte[] vote(ConsensusRequest.Vote vote, VoterConfiguration senders, boolean hearsALeader)
      throws IOException {
    RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(vote.message());
    if (request.getPreVote() && hearsALeader) {
      // Ratis sends no heartbeats while a write is under way, so a slow one times followers out.
      throw new IOException("the leader is well");
    }
    // A pre-vote binds nobody, and its answer is how a candidate learns the latest term.
    requireCurrentTerm(request.getPreVote() ? Long.MAX_VALUE : request.getCandidateTerm(), senders);

    if (vote.first() && peers.hasJoined()) {
      throw new IOException("this cluster has been at work, and must not begin again");
    }
    folder.reserve().requireRoomToVote();
    return Codec.encode(ConsensusRequest.Ballot.class, voter.vote(request, vote.first()));
  }

  boolean canVoteFor(NodeId candidate) {
    return isRunning() && configuration().current().containsAll(List.of(peers.self(), candidate));
  }

  RequestVoteReplyProto askRatis(RequestVoteRequestProto request) throws IOException {
    RequestVoteReplyProto reply = server.requestVote(request);
    if (!request.getPreVote()) {
      LogFiles.sync(folder.segments());
    }
    return reply;
  }

  /** Stores a vote that Ratis did not give, unless Ratis has meanwhile reached that term. */
  boolean storeVote(long term, NodeId candidate) throws IOException {
    synchronized (division) {
      if (term() >= term || !division.getInfo().isAlive()) {
        return false;
      }
      division
          .getRaftLog()
          .persistMetadata(RaftStorageMetadata.valueOf(term, RatisIds.id(candidate)));
    }
    LogFiles.sync(folder.segments());
    return true;
  }

  /** Ratis is about to ask another coordinator for its vote, and has stored its own. */
  void beforeCanvassing(RequestVoteRequestProto request) throws IOException {
    silentCandidateNanos.set(0);
    if (!request.getPreVote()) {
      appendGuard.requireNotWriting();
      configurationGuard.requireCurrent();
      voter.requireMayElect(peers.self(), request.getCandidateTerm());
      LogFiles.sync(folder.segments());
    }
  }

  byte[] takeOver(byte[] message) throws IOException {
    return server
        .startLeaderElection(StartLeaderElectionRequestProto.parseFrom(message))
        .toByteArray();
  }

  byte[] appendEntries(byte[] message, VoterConfiguration senders) throws IOException {
    AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(message);
    requireCurrentTerm(request.getLeaderTerm(), senders);
    return appendGuard.append(passiveUntilNamed(request)).toByteArray();
  }

  /**
   * Ratis starts its election timer once a leader counts on it. If that ran out before the log
   * named this node, Ratis would close the log, and a successor would lose its vote.
   */
  private AppendEntriesRequestProto passiveUntilNamed(AppendEntriesRequestProto request) {
    return configuration().contains(peers.self())
            || request.getEntriesList().stream().anyMatch(LogEntryProto::hasConfigurationEntry)
        ? request
        : request.toBuilder().setInitializing(true).build();
  }

  synchronized byte[] installSnapshot(byte[] message, VoterConfiguration senders)
      throws IOException {
    InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(message);
    requireCurrentTerm(request.getLeaderTerm(), senders);
    voter.requireMayFollow(request.getLeaderTerm());
    if (reader.isReloading()) {
      // Ratis would take it, forget to load it, and wait for ever for the entries that it covers.
      throw new IOException("still loading the last snapshot");
    }
    byte[] reply = configurationGuard.install(request).toByteArray();
    if (request.getSnapshotChunk().getDone()) {
      syncInstalledNames();
    }
    return reply;
  }

  /** Ratis would answer a repeat with "already installed", so a failure here fails the log. */
  private void syncInstalledNames() throws IOException {
    try {
      LogFiles.sync(folder.group());
      LogFiles.sync(folder.segments());
    } catch (IOException e) {
      reader.notifyLogFailed(e, null);
      throw e;
    }
  }

  byte[] readIndex(byte[] message) throws IOException {
    return RpcChannel.await(server.readIndexAsync(ReadIndexRequestProto.parseFrom(message)))
        .toByteArray();
  }

  @Override
  public void close() throws IOException {
    server.close();
    // That returns at once if Ratis is already closing itself, and its files may be moved next.
    long deadline = System.nanoTime() + CLOSING_NANOS;
    while (division.getInfo().getLifeCycleState() == LifeCycle.State.CLOSING
        && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(1_000_000);
    }
    configurationGuard.close();
  }

  /** Once proven, its own term is high enough to refuse stale leaders and candidates. */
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

  TermIndex lastEntry() {
    TermIndex last = division.getRaftLog().getLastEntryTermIndex();
    SnapshotInfo snapshot = reader.getLatestSnapshot();
    return last != null
        ? last
        : snapshot != null ? snapshot.getTermIndex() : TermIndex.PROTO_DEFAULT;
  }
}
