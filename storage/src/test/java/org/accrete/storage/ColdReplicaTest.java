package org.accrete.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.accrete.core.storage.PartLease;
import org.accrete.core.table.Part;
import org.accrete.storage.manifest.ReplicaReport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 0 owns the partition, node 1 is its backup, and node 2 its cold replica. */
class ColdReplicaTest {
  @TempDir Path folder;
  private StorageCluster cluster;

  @BeforeEach
  void placeOnePartition() throws IOException {
    cluster = new StorageCluster(folder, 7, "a", "b", "c", "d");
    cluster.placeWithCold(0, 1, 2);
  }

  @Test
  void onlyIrreplaceableTablesGetAThirdCopy() {
    cluster.loss = 0.1;
    Part derived = cluster.commit(3_000);
    Part saved = markIrreplaceable(cluster.commit(3_000));
    cluster.runFor(30);

    assertEquals(List.of(0, 1), cluster.holders(derived));
    assertEquals(List.of(0, 1, 2), cluster.holders(saved));
    assertEquals(Set.of(0), report(2).completePartitions());
  }

  @Test
  void aBlockWithAHighNumberIsSyncedAsAnyOther() {
    Part block = markIrreplaceable(cluster.commit(cluster.invent(new byte[3_000], 3 << 29)));
    cluster.runFor(3);
    assertEquals(List.of(0, 1, 2), cluster.holders(block));
  }

  @Test
  void aBlockGetsItsThirdCopyWhileItsLoadIsStillOpen() {
    Part block = markIrreplaceable(cluster.invent(3_000));
    cluster.await(cluster.publish(3, block));
    cluster.runFor(1);

    assertEquals(List.of(0, 1, 2), cluster.holders(block));
  }

  @Test
  void nothingWaitsForTheThirdCopyButTheReportShowsThatItIsMissing() {
    cluster.node(2).disk.full = true;
    Part loaded = cluster.commit(markIrreplaceable(cluster.invent(3_000)));
    cluster.runFor(10);

    assertEquals(List.of(0, 1), cluster.holders(loaded));
    assertEquals(Set.of(), report(2).completePartitions());
    assertEquals(Set.of(), report(2).incompleteTables());
    cluster.node(2).disk.full = false;
    cluster.runFor(10);
    assertEquals(Set.of(0), report(2).completePartitions());
  }

  @Test
  void theThirdCopyLeavesTheLastOfADiskAlone() {
    markIrreplaceable(cluster.commit(3_000));
    cluster.runFor(2);
    cluster.node(2).disk.free = Optional.of(200L);
    cluster.runFor(2);
    Part second = markIrreplaceable(cluster.commit(100));
    cluster.runFor(10);

    assertEquals(List.of(0, 1), cluster.holders(second));
    assertEquals(Set.of(), report(2).completePartitions());
    cluster.node(2).disk.free = Optional.empty();
    cluster.runFor(2);
    assertEquals(List.of(0, 1, 2), cluster.holders(second));
  }

  @Test
  void aThirdCopyThatIsLargerThanTheFreeSpaceIsNotBegun() {
    cluster.node(2).disk.free = Optional.of(50_000L);
    Part large = markIrreplaceable(cluster.commit(60_000));
    cluster.runFor(10);

    assertEquals(List.of(0, 1), cluster.holders(large));
    assertEquals(Optional.empty(), report(2).disk().refusal());
  }

  @Test
  void aDiskThatRefusesOnlyItsSyncsIsReportedAsFull() {
    cluster.node(2).disk.refusesSyncs = true;
    markIrreplaceable(cluster.commit(3_000));
    cluster.runFor(2);

    assertEquals(Optional.of("the pool is full"), report(2).disk().refusal());
    assertEquals(0, report(2).disk().freeBytes());
  }

  @Test
  void aSickNodeKeepsItsThirdCopy() {
    Part loaded = markIrreplaceable(cluster.commit(3_000));
    cluster.runFor(2);
    cluster.sick.add(cluster.node(2).id);
    cluster.place(0, 1);
    cluster.runFor(30);

    assertEquals(List.of(0, 1, 2), cluster.holders(loaded));
  }

  @Test
  void aThirdCopyThatRotsIsReplaced() throws IOException {
    Part loaded = markIrreplaceable(cluster.commit(3_000));
    cluster.runFor(2);
    cluster.node(2).disk.loseParity(loaded);
    cluster.node(2).disk.corrupt(loaded);
    assertEquals(List.of(0, 1), cluster.holders(loaded));
    cluster.runFor(60);

    assertEquals(List.of(0, 1, 2), cluster.holders(loaded));
  }

  @Test
  void aLostThirdCopyIsNotMadeBetweenTwoStages() {
    Part loaded = markIrreplaceable(cluster.commit(3_000));
    cluster.runFor(2);
    cluster.node(2).kill();
    cluster.node(3).storage.identifyStages(Map.of(1L, 1L));
    cluster.placeWithCold(0, 1, 3);
    cluster.runFor(5);

    cluster.node(3).storage.identifyStages(Map.of());
    cluster.runFor(2);
    assertFalse(cluster.holders(loaded).contains(3));
    cluster.runFor(3);
    assertTrue(cluster.holders(loaded).contains(3));
  }

  @Test
  void anOldThirdCopyGoesOnlyOnceTheNewOneIsDurable() {
    Part loaded = markIrreplaceable(cluster.commit(3_000));
    cluster.runFor(2);
    cluster.node(3).disk.full = true;
    cluster.placeWithCold(0, 1, 3);
    cluster.runFor(30);
    assertEquals(List.of(0, 1, 2), cluster.holders(loaded));

    cluster.node(3).disk.full = false;
    cluster.runFor(30);
    assertEquals(List.of(0, 1, 3), cluster.holders(loaded));
  }

  @Test
  void aBackupThatBecomesColdDeletesOnlyWhatCanBeDerived() {
    Part derived = cluster.commit(3_000);
    Part loaded = markIrreplaceable(cluster.commit(3_000));
    cluster.placeWithCold(0, 2, 1);
    cluster.runFor(30);

    assertEquals(List.of(0, 2), cluster.holders(derived));
    assertEquals(List.of(0, 1, 2), cluster.holders(loaded));
  }

  @Test
  void aPartIsDurableOnlyInTwoRacks() {
    cluster.racks.put(cluster.node(0).id, "left");
    cluster.racks.put(cluster.node(1).id, "left");
    cluster.place(0, 1, 3);
    Part part = cluster.invent(3_000);
    cluster.await(cluster.publish(0, part));

    assertEquals(List.of(0, 1, 3), cluster.holders(part));
  }

  @Test
  void readersThatFillTheWindowDoNotStarveTheThirdCopy() {
    List<Part> large = Stream.generate(() -> cluster.commit(100_000)).limit(16).toList();
    Part loaded = cluster.commit(10_000);
    List<CompletableFuture<PartLease>> reads =
        large.stream().map(cluster.node(2).storage::read).toList();
    cluster.runForNanos(50_000_000);
    cluster.irreplaceable.add(loaded.table());
    long manifest = cluster.announce().version();
    cluster.runUntil(
        () -> report(2).version() == manifest && report(2).completePartitions().contains(0));

    long done = reads.stream().filter(CompletableFuture::isDone).count();
    assertTrue(done <= 4, done + " reads, each ten times as large, went first");
    reads.forEach(read -> cluster.await(read).close());
  }

  private Part markIrreplaceable(Part part) {
    cluster.irreplaceable.add(part.table());
    cluster.announce();
    return part;
  }

  private ReplicaReport report(int node) {
    return cluster.node(node).storage.report();
  }
}
