package org.accrete.server.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.logging.Level;
import org.accrete.control.port.FolderIdentity;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.port.HistoryPosition;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Codec;
import org.accrete.server.consensus.ConsensusRequest.Answer;
import org.accrete.server.consensus.ConsensusRequest.Ballot;
import org.accrete.server.consensus.ConsensusRequest.Envelope;
import org.accrete.server.process.Logs;
import org.accrete.server.rpc.RpcChannel;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * A real server, with one entry of term 1, that a test sends requests to. Its two peers lead in odd
 * and in even terms, and agree to whatever it asks.
 */
final class TestFollower implements AutoCloseable {
  private static final NodeId SELF = new NodeId("follower:1");
  private static final List<NodeId> PEERS = List.of(new NodeId("even:1"), new NodeId("odd:1"));

  final TestCoordinators.Entries entries = new TestCoordinators.Entries(() -> {});
  final RatisServer server;
  private final RpcChannel own;

  TestFollower(Path root, HeartbeatSettings timings) throws IOException {
    Logs.configure(Level.OFF);
    RpcChannel theirs =
        new RpcChannel(this::answer, Traffic.CONSENSUS, Runnable::run, TestFollower::agree);
    own =
        new RpcChannel(
            (to, _, frame) -> theirs.receive(to, frame),
            Traffic.CONSENSUS,
            Runnable::run,
            (_, bytes) -> bytes);
    AppliedState applied = new AppliedState(entries);
    HistoryCheck histories = new HistoryCheck(SELF, () -> applied);
    LogFolder folder = new LogFolder(root);
    LogRecovery.Outcome found = LogRecovery.run(folder, false);
    folder.reserve().keep();
    server =
        new RatisServer(
            folder,
            found,
            new CoordinatorPeers(SELF, "host", own, FolderIdentity.inMemory(), timings, histories),
            applied);
    server.restartGuard().admit(server.restartGuard().openingId());

    AppendEntriesRequestProto.Builder first = request(1, -1);
    LogEntryProto.Builder entry = first.addEntriesBuilder().setTerm(1).setIndex(0);
    RatisIds.peers(List.of(SELF, PEERS.get(0), PEERS.get(1)))
        .forEach(peer -> entry.getConfigurationEntryBuilder().addPeers(peer.getRaftPeerProto()));
    assertTrue(send(first).join());
  }

  /** Completes with whether the entry is acknowledged. */
  CompletableFuture<Boolean> append(long term, TermIndex previous, String text, TermIndex place) {
    AppendEntriesRequestProto.Builder request =
        request(term, -1).setPreviousLog(previous.toProto());
    request
        .addEntriesBuilder()
        .setTerm(place.getTerm())
        .setIndex(place.getIndex())
        .getStateMachineLogEntryBuilder()
        .setClientId(ClientId.randomId().toByteString())
        .setLogData(RatisStateMachine.change(text.getBytes(UTF_8)).getContent());
    return send(request);
  }

  CompletableFuture<Boolean> heartbeat(long term, TermIndex previous, long committed) {
    return send(request(term, committed).setPreviousLog(previous.toProto()));
  }

  /** Completes with whether the vote is granted. */
  CompletableFuture<Boolean> vote(long term, TermIndex last) {
    RequestVoteRequestProto request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(fromLeaderOf(term))
            .setCandidateTerm(term)
            .setCandidateLastEntry(last.toProto())
            .build();
    return serve(() -> {
      byte[] ballot =
          server.vote(
              new ConsensusRequest.Vote(request.toByteArray(), false),
              server.configuration(),
              false);
      return RequestVoteReplyProto.parseFrom(Codec.decode(Ballot.class, ballot).message().get())
          .getServerReply()
          .getSuccess();
    });
  }

  /** The leader hands over. */
  boolean takeOver(TermIndex last) throws IOException {
    StartLeaderElectionRequestProto request =
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(fromLeaderOf(last.getTerm()))
            .setLeaderLastEntry(last.toProto())
            .build();
    return StartLeaderElectionReplyProto.parseFrom(server.takeOver(request.toByteArray()))
        .getServerReply()
        .getSuccess();
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  private CompletableFuture<Boolean> send(AppendEntriesRequestProto.Builder request) {
    return serve(() ->
        AppendEntriesReplyProto.parseFrom(
                server.appendEntries(request.build().toByteArray(), server.configuration()))
            .getServerReply()
            .getSuccess());
  }

  /** A server may refuse with an {@link IOException}. */
  private static CompletableFuture<Boolean> serve(Callable<Boolean> request) {
    CompletableFuture<Boolean> accepted = new CompletableFuture<>();
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          try {
            accepted.complete(request.call());
          } catch (IOException refused) {
            accepted.complete(false);
          } catch (Exception e) {
            accepted.completeExceptionally(e);
          }
        });
    return accepted;
  }

  private static AppendEntriesRequestProto.Builder request(long term, long committed) {
    return AppendEntriesRequestProto.newBuilder()
        .setServerRequest(fromLeaderOf(term))
        .setLeaderTerm(term)
        .setLeaderCommit(committed);
  }

  private static RaftRpcRequestProto.Builder fromLeaderOf(long term) {
    RaftRpcRequestProto.Builder request =
        RaftRpcRequestProto.newBuilder()
            .setRequestorId(RatisIds.id(PEERS.get((int) (term % 2))).toByteString())
            .setReplyId(RatisIds.id(SELF).toByteString());
    request.getRaftGroupIdBuilder().setId(RatisIds.GROUP.toByteString());
    return request;
  }

  private void answer(NodeId from, Traffic traffic, byte[] frame) {
    own.receive(from, frame);
  }

  private static byte[] agree(NodeId peer, byte[] bytes) throws IOException {
    byte[] body =
        switch (Codec.decode(Envelope.class, bytes).request()) {
          case ConsensusRequest.Vote vote -> {
            RequestVoteRequestProto asked = RequestVoteRequestProto.parseFrom(vote.message());
            RequestVoteReplyProto.Builder reply =
                RequestVoteReplyProto.newBuilder().setTerm(asked.getCandidateTerm());
            reply
                .getServerReplyBuilder()
                .setReplyId(RatisIds.id(peer).toByteString())
                .setSuccess(true);
            yield Codec.encode(
                Ballot.class, new Ballot(Optional.of(reply.build().toByteArray()), true));
          }
          case ConsensusRequest.Append(byte[] message) -> {
            AppendEntriesRequestProto sent = AppendEntriesRequestProto.parseFrom(message);
            yield AppendEntriesReplyProto.newBuilder()
                .setResult(AppendEntriesReplyProto.AppendResult.SUCCESS)
                .setNextIndex(sent.getPreviousLog().getIndex() + sent.getEntriesCount() + 1)
                .build()
                .toByteArray();
          }
          default -> throw new IOException("only votes and entries are played");
        };
    return Codec.encode(Answer.class, new Answer(HistoryPosition.NONE, body));
  }
}
