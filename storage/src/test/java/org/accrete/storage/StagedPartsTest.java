package org.accrete.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.table.Part;
import org.accrete.storage.manifest.ReplicaReport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that was written without an fsync counts as a copy only once it has had one. */
class StagedPartsTest {
  private final StorageCluster cluster;
  private final Part part;

  StagedPartsTest(@TempDir Path folder) throws IOException {
    cluster = new StorageCluster(folder, 1, "a", "b", "c");
    part = cluster.invent(5_000);
    cluster.staged.add(part.table());
    cluster.announce();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whenItsTableIsNoLongerStaged(boolean irreplaceable) {
    cluster.commit(part);
    cluster.runFor(1);
    assertEquals(List.of(), cluster.holders(part));
    if (irreplaceable) {
      cluster.irreplaceable.add(part.table());
    }
    endStaging();
    assertReportsAreTrue();
  }

  @Test
  void oneThatIsLostLeavesNothingToRepair() {
    cluster.commit(part);
    cluster.node(0).kill();
    cluster.place(2, 1);
    cluster.runFor(30);
    assertEquals(Set.of(part), cluster.node(2).storage.report().unavailable());
    assertEquals(Set.of(0), cluster.node(2).storage.report().repairedPartitions());
  }

  @Test
  void whenThatHappensWhileItIsWritten() {
    CompletableFuture<DurablePart> published = cluster.publish(0, part);
    cluster.runUntil(() -> !cluster.node(0).disk.unsynced.isEmpty());
    assertFalse(published.isDone());
    cluster.committed.put(part.table(), List.of(part));
    cluster.open.remove(part.table());
    endStaging();
    assertReportsAreTrue();
  }

  @Test
  void whenThatHappensWhileItIsFetched() {
    cluster.commit(part);
    cluster.place(2, 1);
    cluster.runUntil(() -> !cluster.node(2).disk.unsynced.isEmpty());
    endStaging();
    awaitClaim(2);
    assertTrue(cluster.holders(part).contains(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void whenItIsPublishedAgain(int publisher) {
    cluster.await(cluster.publish(0, part));
    endStaging();
    cluster.await(cluster.publish(publisher, part));
    assertEquals(List.of(0, 1), cluster.holders(part));
  }

  private void endStaging() {
    cluster.staged.clear();
    cluster.announce();
  }

  private void assertReportsAreTrue() {
    for (int node = 0; node < 2; node++) {
      awaitClaim(node);
      assertTrue(cluster.holders(part).contains(node), "a power cut would empty node " + node);
    }
  }

  private void awaitClaim(int node) {
    long version = cluster.announce().version();
    cluster.runUntil(() -> {
      ReplicaReport report = cluster.node(node).storage.report();
      return report.version() == version && report.incompleteTables().isEmpty();
    });
  }
}
