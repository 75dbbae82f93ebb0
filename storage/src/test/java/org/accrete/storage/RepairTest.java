package org.accrete.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.accrete.core.storage.PartLease;
import org.accrete.core.table.Part;
import org.accrete.storage.files.PartFiles;
import org.accrete.storage.manifest.Manifest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepairTest {
  @TempDir Path folder;
  private StorageCluster cluster;
  private Part part;

  @BeforeEach
  void commitOnePart() throws IOException {
    cluster = new StorageCluster(folder, 7, "a", "b", "c", "d");
    part = cluster.commit(3_000);
  }

  @Test
  void aNewBackupIsWholeOnlyOnceItHasEverything() {
    cluster.loss = 0.2;
    List<Part> parts =
        IntStream.range(0, 20).mapToObj(index -> cluster.commit(index * 70)).toList();
    cluster.node(1).kill();
    cluster.place(0, 2);
    cluster.runUntil(() -> cluster.node(2).storage.report().completePartitions().contains(0));
    parts.forEach(each -> assertTrue(cluster.holders(each).contains(2)));
  }

  @Test
  void aReplicaThatIsSlowToAnswerDoesNotGetEveryoneAsked() {
    cluster.node(1).kill();
    cluster.loss = 1;
    cluster.addressed.clear();
    cluster.place(0, 2);
    cluster.runFor(2);
    assertEquals(Set.of(cluster.node(0).id), cluster.addressed);
    cluster.runFor(10);
    assertTrue(cluster.addressed.contains(cluster.node(3).id));
  }

  /**
   * As a recovered cluster reads a record that its log lacks, and that lies by a later placement.
   */
  @Test
  void aDeadFileThatIsKeptCanBeReadFromAnyNode() {
    cluster.place(0, 1);
    Part record = cluster.commit(3_000);
    cluster.members.forEach(member -> member.storage.keepBelow(record.table() + 1));
    cluster.committed.remove(record.table());
    cluster.place(2, 3);
    cluster.runFor(10);

    try (PartLease lease = cluster.await(cluster.node(2).storage.read(record))) {
      assertEquals(-1, lease.bytes().mismatch(cluster.bytes(record)));
    }
  }

  @Test
  void aSickNodeIsAskedOnlyForItsLastCopies() {
    cluster.sick.add(cluster.node(0).id);
    cluster.place(1, 2);
    cluster.addressed.clear();
    cluster.runUntil(() -> cluster.holders(part).contains(2));
    assertFalse(cluster.addressed.contains(cluster.node(0).id));
    assertEquals(List.of(0, 1, 2), cluster.holders(part));

    cluster.node(1).kill();
    cluster.node(2).kill();
    cluster.place(3);
    assertOpens(3);
  }

  @Test
  void aPartThatCanBeMadeAgainIsNotFetchedFromASickNode() {
    cluster.sick.add(cluster.node(0).id);
    cluster.staged.add(part.table());
    cluster.node(1).kill();
    cluster.place(2, 3);
    cluster.runUntil(() -> cluster.node(2).storage.report().unavailable().contains(part));
    assertFalse(cluster.holders(part).contains(2));
  }

  @Test
  void aPartWithTheLargestNumberIsFoundAfterARestart() {
    Part last = cluster.commit(cluster.invent(new byte[3_000], Integer.MAX_VALUE));
    cluster.node(0).restart();
    cluster.node(1).restart();
    cluster.announce();
    cluster.runFor(30);
    assertEquals(
        Set.of(),
        cluster.node(0).storage.report().incompleteTables(),
        "tables that are incomplete, after a restart with " + last);
  }

  @Test
  void aCorruptFileIsNeverOpened() throws IOException {
    cluster.node(0).disk.corrupt(part);
    cluster.node(0).restart();
    cluster.announce();
    assertOpens(0);
    assertEquals(List.of(0, 1), cluster.holders(part));
  }

  @Test
  void aCorruptSourceIsFoundOutByWhoeverCopiesFromIt() throws IOException {
    cluster.node(1).disk.loseParity(part);
    cluster.node(1).disk.corrupt(part);
    cluster.node(0).kill();
    cluster.place(2, 1);
    cluster.runUntil(() -> cluster.node(2).storage.report().unavailable().contains(part));
    assertEquals(Optional.empty(), cluster.node(2).storage.open(part));
    assertEquals(Set.of(), cluster.node(1).storage.report().completePartitions());
    assertEquals(Set.of(part.table()), cluster.node(1).storage.report().incompleteTables());

    cluster.node(0).restart();
    cluster.announce();
    assertOpens(2);
    assertEquals(Set.of(), cluster.node(2).storage.report().unavailable());
  }

  @Test
  void aBackupNeverCountsABadCopyAsWhole() throws IOException {
    cluster.node(0).disk.loseParity(part);
    cluster.node(0).disk.corrupt(part);
    cluster.node(1).kill();
    cluster.place(0, 2);
    cluster.runFor(10);
    assertEquals(Set.of(), cluster.node(2).storage.report().completePartitions());
  }

  @Test
  void aFileThatAKilledProcessNeverSyncedIsSyncedBeforeItCounts() {
    cluster.node(1).disk.unsynced.add(PartFiles.name(part));
    cluster.node(1).restart();
    cluster.announce();
    cluster.runUntil(() -> cluster.node(1).storage.report().completePartitions().contains(0));
    assertEquals(List.of(0, 1), cluster.holders(part));
  }

  @Test
  void nodesThatAreDroppingTheirCopiesDoNotVouchForThem() {
    cluster.place(0, 1, 2);
    cluster.runFor(10);
    cluster.place(0, 1);
    Manifest withoutTwo = cluster.announce();
    cluster.node(3).disk.full = true;
    cluster.place(2, 3);
    cluster.node(2).restart();
    cluster.node(2).storage.update(withoutTwo);
    cluster.runFor(30);
    assertEquals(List.of(0, 1, 2), cluster.holders(part));
  }

  @Test
  void filesThatRotOrVanishUnderARunningNodeAreReplaced() throws IOException {
    cluster.node(1).disk.corrupt(part);
    cluster.runFor(700);
    assertEquals(List.of(0, 1), cluster.holders(part));
    cluster.node(1).disk.delete(PartFiles.name(part));
    cluster.runFor(15);
    assertEquals(List.of(0, 1), cluster.holders(part));
  }

  @Test
  void aCopyThatAReaderSuspectsIsReplacedBeforeItIsOpenedAgain() throws IOException {
    assertOpens(1);
    cluster.node(1).disk.corrupt(part);
    cluster.node(1).storage.suspect(part);
    assertOpens(1);
    assertEquals(List.of(0, 1), cluster.holders(part));
  }

  @Test
  void afterOneDamagedFileAllAreCheckedAtOnce() throws IOException {
    List<Part> others = IntStream.range(1, 30).mapToObj(size -> cluster.commit(size * 9)).toList();
    for (Part other : others) {
      cluster.node(1).disk.corrupt(other);
    }
    cluster.node(1).storage.suspect(others.getFirst());
    cluster.runFor(10);
    others.forEach(other -> assertEquals(List.of(0, 1), cluster.holders(other)));
  }

  @Test
  void aSilentHolderDoesNotMakeAPartUnavailable() {
    cluster.place(2, 3);
    cluster.node(0).kill();
    cluster.node(1).kill();
    cluster.runFor(30);
    assertEquals(Set.of(), cluster.node(2).storage.report().unavailable());
  }

  @Test
  void oldCopiesGoOnlyAfterTheNewOnesAreDurable() {
    cluster.node(3).disk.full = true;
    cluster.place(2, 3);
    cluster.runFor(30);
    assertEquals(List.of(0, 1, 2), cluster.holders(part));
    assertEquals(
        Optional.of("the disk is full"), cluster.node(3).storage.report().disk().refusal());
    cluster.node(3).disk.full = false;
    cluster.runFor(30);
    assertEquals(List.of(2, 3), cluster.holders(part));
  }

  @Test
  void anEmptyOrStaleManifestDeletesNothing() {
    Manifest beforeTheMove = cluster.announce();
    Part later = cluster.commit(10);
    cluster.place(2, 3);
    cluster.runFor(30);
    cluster.node(2).restart();
    cluster.node(3).restart();
    cluster.node(3).storage.update(beforeTheMove);
    cluster.runFor(60);
    assertEquals(List.of(2, 3), cluster.holders(part));
    assertEquals(List.of(2, 3), cluster.holders(later));
  }

  @Test
  void aRestlessPlacementNeverLeavesFewerThanTwoCopies() {
    cluster.loss = 0.1;
    for (int move = 0; move < 60; move++) {
      int owner = cluster.random.nextInt(4);
      cluster.place(owner, (owner + 1 + cluster.random.nextInt(3)) % 4);
      for (int second = cluster.random.nextInt(12); second > 0; second--) {
        cluster.runFor(1);
        assertTrue(cluster.holders(part).size() >= 2);
      }
    }
  }

  @Test
  void aPartitionBecomesWholeWhenWhatItLacksIsDropped() {
    cluster.node(2).disk.full = true;
    cluster.place(0, 2);
    cluster.runFor(2);
    assertEquals(Set.of(), cluster.node(2).storage.report().completePartitions());
    cluster.committed.clear();
    cluster.announce();
    cluster.runFor(1);
    assertEquals(Set.of(0), cluster.node(2).storage.report().completePartitions());
    assertEquals(Set.of(), cluster.node(2).storage.report().incompleteTables());
  }

  /** Newer tables are fetched first, and a node searches for only so many parts at a time. */
  @Test
  void manyLostPartsHideNoOtherAndAreFetchedWhenTheirHolderReturns() {
    cluster.place(0, 1, 2);
    cluster.runUntil(() -> cluster.holders(part).contains(2));
    cluster.node(2).kill();
    cluster.place(0, 1);
    List<Part> lost = cluster.commitMany(4 * StorageCluster.MOST_SEARCHES);
    cluster.irreplaceable.addAll(cluster.committed.keySet());
    cluster.node(0).kill();
    cluster.node(1).kill();
    cluster.node(2).restart();
    cluster.place(3);
    Storage owner = cluster.node(3).storage;
    cluster.runUntil(() -> owner.report().repairedPartitions().contains(0));

    assertTrue(cluster.holders(part).contains(3));
    assertEquals(Set.copyOf(lost), owner.report().unavailable());
    cluster.node(1).restart();
    cluster.announce();
    cluster.runUntil(() -> owner.report().completePartitions().contains(0));
    assertEquals(Set.of(), owner.report().unavailable());
  }

  @Test
  void aDroppedTableIsDeleted() {
    cluster.committed.clear();
    cluster.announce();
    cluster.runFor(5);
    assertEquals(List.of(), cluster.holders(part));
  }

  @Test
  void anyNodeCanReadAPartWithoutUsingItsDisk() {
    for (StorageCluster.Member member : cluster.members) {
      member.disk.full = true;
      try (PartLease lease = cluster.await(member.storage.read(part))) {
        assertEquals(-1, lease.bytes().mismatch(cluster.bytes(part)));
      }
    }
    cluster.node(0).kill();
    cluster.node(1).kill();
    cluster.announce();
    assertThrows(
        CompletionException.class, () -> cluster.await(cluster.node(2).storage.read(part)));
  }

  private void assertOpens(int node) {
    assertEquals(-1, open(node).mismatch(cluster.bytes(part)));
  }

  private MemorySegment open(int node) {
    Storage storage = cluster.node(node).storage;
    for (int second = 0; second < 300 && storage.open(part).isEmpty(); second++) {
      cluster.runFor(1);
    }
    return storage.open(part).orElseThrow();
  }
}
