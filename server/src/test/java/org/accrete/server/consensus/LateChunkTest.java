package org.accrete.server.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.logging.Level;
import java.util.stream.Stream;
import org.accrete.control.port.FolderIdentity;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.server.process.Logs;
import org.accrete.server.rpc.RpcChannel;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Once a server is closed its folder is the next one's, so no chunk of a snapshot may change it.
 */
class LateChunkTest {
  private static final NodeId SELF = new NodeId("follower:1");
  private static final NodeId LEADER = new NodeId("leader:1");

  /** Long enough for a closing that waits for nothing. */
  private static final Duration TEMPTATION = Duration.ofSeconds(5);

  @TempDir Path root;
  private LogFolder folder;
  private RatisServer server;

  @BeforeEach
  void open() throws IOException {
    Logs.configure(Level.SEVERE);
    folder = new LogFolder(root);
    AppliedState applied = new AppliedState(new TestCoordinators.Entries(() -> {}));
    CoordinatorPeers peers =
        new CoordinatorPeers(
            SELF,
            "host",
            new RpcChannel((_, _, _) -> {}, Traffic.CONSENSUS, Runnable::run, (_, bytes) -> bytes),
            FolderIdentity.inMemory(),
            HeartbeatSettings.DEFAULT,
            new HistoryCheck(SELF, () -> applied));
    server = new RatisServer(folder, LogRecovery.run(folder, false), peers, applied);
    server.restartGuard().admit(server.restartGuard().openingId());
  }

  @AfterEach
  void close() throws IOException {
    server.close();
  }

  @Test
  void aChunkThatIsServedAfterTheClosingChangesNothing() throws IOException {
    server.close();
    Path received = Files.createDirectories(folder.incoming().resolve("by the next server"));
    assertThrows(IOException.class, this::serveAChunk);
    assertEquals(Optional.empty(), folder.storedConfiguration());
    assertTrue(Files.exists(received));
  }

  @Test
  void theClosingWaitsForAChunkThatIsBeingStored() throws InterruptedException {
    Thread closing;
    // The chunk needs this lock to store its list of coordinators.
    Object lock = folder;
    synchronized (lock) {
      Thread chunk = start(this::serveAChunk);
      TestCoordinators.await("the chunk", () -> isStoringItsConfiguration(chunk));
      closing =
          start(() -> {
            server.close();
            return true;
          });
      assertFalse(closing.join(TEMPTATION));
    }
    TestCoordinators.await("the closing", () -> !closing.isAlive());
  }

  private static boolean isStoringItsConfiguration(Thread thread) {
    return Stream.of(thread.getStackTrace())
        .anyMatch(frame -> frame.getMethodName().equals("keepConfiguration"));
  }

  private static Thread start(Callable<?> task) {
    return Thread.ofPlatform().daemon().start(new FutureTask<>(task));
  }

  private byte[] serveAChunk() throws IOException {
    InstallSnapshotRequestProto.Builder chunk = InstallSnapshotRequestProto.newBuilder();
    chunk.setLeaderTerm(1).getSnapshotChunkBuilder().getTermIndexBuilder().setTerm(1).setIndex(9);
    chunk
        .getServerRequestBuilder()
        .setRequestorId(RatisIds.id(LEADER).toByteString())
        .getRaftGroupIdBuilder()
        .setId(RatisIds.GROUP.toByteString());
    chunk
        .getLastRaftConfigurationLogEntryProtoBuilder()
        .getConfigurationEntryBuilder()
        .addPeers(RatisIds.peers(List.of(LEADER)).getFirst().getRaftPeerProto());
    return server.installSnapshot(chunk.build().toByteArray(), VoterConfiguration.NONE);
  }
}
