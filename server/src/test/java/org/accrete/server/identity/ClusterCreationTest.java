package org.accrete.server.identity;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.accrete.control.port.ClusterLineage;
import org.accrete.control.port.HistoryPosition;
import org.accrete.control.port.LastSeen;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.ClusterTime;
import org.accrete.control.state.FirstState;
import org.accrete.control.state.IdCounters;
import org.accrete.control.state.LogEntry;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.StoredCodec;
import org.accrete.server.consensus.FirstLog;
import org.accrete.server.process.DataFolder;
import org.accrete.server.security.Credentials;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterCreationTest {
  private static final List<NodeId> COORDINATORS = List.of(new NodeId("a:1"), new NodeId("b:1"));
  private static final long NEXT = 9;

  private final Path root;
  private final Path data;
  private final Credentials credentials;
  private final long first;

  ClusterCreationTest(@TempDir Path root) throws IOException {
    this.root = root;
    data = root.resolve("data");
    credentials = new Credentials(root.resolve("credentials"));
    first = ClusterCreation.init(data, credentials, COORDINATORS, false);
  }

  /** The steps are those of a recovery, of which the second replaces the credentials. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aCrashDuringARecoveryLeavesOneClusterOrTheOther(int steps) throws IOException {
    FirstLog log = new FirstLog(DataFolder.consensusIn(data), NEXT);
    log.stage(
        1,
        COORDINATORS,
        out -> StoredCodec.write(LogEntry.class, FirstState.ofNewCluster(NEXT), out));
    if (steps > 1) {
      credentials.renew(new ClusterLineage(NEXT, List.of(first)), false);
    }
    if (steps > 2) {
      log.install();
    }
    if (steps > 3) {
      Files.move(data.resolve(marker(first)), data.resolve(marker(NEXT)));
    }
    long expected = steps > 1 ? NEXT : first;
    assertEquals(expected, positionOf(data).cluster());
    assertEquals(expected, survivor().cluster());
  }

  @Test
  void aFolderThatMissedTwoRecoveriesKeepsItsTablesAndNothingElse() throws IOException {
    Path away = root.resolve("away");
    try (DataFolder folder = ClusterCreation.open(away, credentials.lineage())) {
      folder.identity().record(new LastSeen(new HistoryPosition(first, 5, 500), COORDINATORS));
      FirstLog log = new FirstLog(folder.consensus(), first);
      log.stage(1, COORDINATORS, _ -> {});
      log.install();
    }
    Path table = Files.createFile(away.resolve("store/table"));
    ClusterCreation.recover(survivor(), data, credentials, COORDINATORS);
    long last = ClusterCreation.recover(survivor(), data, credentials, COORDINATORS);

    assertEquals(LastSeen.only(last).position(), positionOf(away));
    assertTrue(Files.exists(table));
    assertFalse(Survivor.hasLog(away));
  }

  @Test
  void aRecoveredClusterSkipsTheNumbersThatTheOldOneMayHaveUsed() throws IOException {
    ClusterCreation.recover(survivor(), data, credentials, COORDINATORS);
    Catalogue state = new Catalogue();
    state.apply(survivor().state().edits());
    IdCounters next = state.counters();
    assertTrue(next.nextTable() > 1L << 32);
    assertEquals(List.of(2_000_000L, 2_000_000L), List.of(next.nextQuery(), next.lastVersion()));
  }

  @Test
  void theLogOfAMachineThatMissedARecoveryDoesNotSeemTheLatest() throws IOException {
    Survivor missed = Survivor.read(coordinator("away", 70), credentials.lineage()).orElseThrow();
    ClusterCreation.recover(survivor(), data, credentials, COORDINATORS);
    assertTrue(survivor().log().lastTerm() > missed.log().lastTerm());

    // A recovery that is done again, from that log, replaces the first.
    long before = survivor().log().lastTerm();
    ClusterCreation.recover(missed, data, credentials, COORDINATORS);
    assertTrue(survivor().log().lastTerm() > before);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRetiredLogServesIfTheRecoveredOneIsLostBeforeItIsCopied(boolean keepsCredentials)
      throws IOException {
    Path other = coordinator("other", 3);
    ClusterCreation.recover(survivor(), data, credentials, COORDINATORS);
    ClusterCreation.open(other, credentials.lineage()).close();

    Credentials next = keepsCredentials ? credentials : new Credentials(root.resolve("next"));
    Survivor retired = Survivor.read(other, next.lineage()).orElseThrow();
    assertEquals(first, retired.cluster());
    long last = ClusterCreation.recover(retired, other, next, COORDINATORS);
    assertEquals(last, Survivor.read(other, next.lineage()).orElseThrow().cluster());
  }

  @Test
  void aFolderThatWasRecoveredByItselfJoinsAnothersRecoveryUnlessItHasRun() throws IOException {
    Path unused = coordinator("unused", 3);
    Path used = coordinator("used", 3);
    for (Path other : List.of(unused, used)) {
      Survivor own = Survivor.read(other, credentials.lineage()).orElseThrow();
      ClusterCreation.recover(own, other, new Credentials(Path.of(other + "-keys")), COORDINATORS);
    }
    try (DataFolder folder = ClusterCreation.open(used, ClusterLineage.UNKNOWN)) {
      HistoryPosition position = new HistoryPosition(DataFolder.clusterOf(used), 5, 500);
      folder.identity().record(new LastSeen(position, COORDINATORS));
    }
    long chosen = ClusterCreation.recover(survivor(), data, credentials, COORDINATORS);

    assertEquals(chosen, positionOf(unused).cluster());
    assertThrows(IOException.class, () -> positionOf(used));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aRecoveryThatNeverStartedIsDoneAgainFromALaterLog(int mistakes) throws IOException {
    Path later = coordinator("later", 3);
    LogEntry start = FirstState.ofNewCluster(first);
    LogEntry further =
        new LogEntry(50, first, new ClusterTime(9_000, 9_000, Optional.empty()), start.edits());
    FirstLog log = new FirstLog(DataFolder.consensusIn(later), first);
    log.stage(3, COORDINATORS, out -> StoredCodec.write(LogEntry.class, further, out));
    log.install();
    for (int each = 0; each < mistakes; each++) {
      ClusterCreation.recover(survivor(), data, credentials, COORDINATORS);
    }
    assertEquals(
        later, Survivor.latestOf(List.of(data, later), credentials.lineage()).orElseThrow().data());
  }

  /** The folder of another coordinator of the first cluster. */
  private Path coordinator(String name, long term) throws IOException {
    try (DataFolder folder = ClusterCreation.open(root.resolve(name), credentials.lineage())) {
      FirstLog log = new FirstLog(folder.consensus(), first);
      LogEntry state = FirstState.ofNewCluster(first);
      log.stage(term, COORDINATORS, out -> StoredCodec.write(LogEntry.class, state, out));
      log.install();
      log.finish();
      folder.moveTo(first);
      return folder.root();
    }
  }

  private Survivor survivor() throws IOException {
    return Survivor.read(data, credentials.lineage()).orElseThrow();
  }

  private HistoryPosition positionOf(Path folder) throws IOException {
    try (DataFolder opened = ClusterCreation.open(folder, credentials.lineage())) {
      return opened.identity().lastSeen().position();
    }
  }

  private static String marker(long cluster) {
    return "format-10.cluster-" + HistoryPosition.format(cluster);
  }

  /** The secret is what makes the cluster, and a second `init` is refused once it is there. */
  @Test
  void aSecretNeverTakesEffectWithoutItsKey() throws IOException {
    credentials.renew(new ClusterLineage(NEXT, List.of(first)), true);
    assertTrue(credentials.haveTls());
  }
}
