package org.accrete.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.table.CorruptBlock;
import org.accrete.core.table.Part;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PublishTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 100, 101, 20_000})
  void aPartIsOnBothReplicasWhenItsFutureCompletes(int bytes) throws IOException {
    StorageCluster cluster = new StorageCluster(folder, bytes, "a", "b", "c");
    cluster.loss = 0.2;
    for (int publisher = 0; publisher < 3; publisher++) {
      Part part = cluster.invent(bytes);
      DurablePart durable = cluster.await(cluster.publish(publisher, part));
      assertEquals(List.of(0, 1), cluster.holders(part));
      assertEquals(List.of(cluster.node(0).id, cluster.node(1).id), durable.holders());
    }
  }

  @Test
  void twoNodesOfOneHostAreNotEnough() throws IOException {
    StorageCluster cluster = new StorageCluster(folder, 1, "a", "a", "b");
    Part part = cluster.invent(500);
    CompletableFuture<DurablePart> published = cluster.publish(0, part);
    cluster.runFor(10);
    assertFalse(published.isDone());
    cluster.place(0, 1, 2);
    cluster.await(published);
    assertTrue(cluster.holders(part).contains(2));
  }

  /** Ambush seed 400,134: a sealed part is published again from its file, which then rots. */
  @Test
  void bytesThatRotOnTheirWayFailThePartInsteadOfBeingSentForEver() throws IOException {
    StorageCluster cluster = new StorageCluster(folder, 1, "a", "b", "c");
    Part part = cluster.invent(500);
    cluster.await(cluster.publish(0, part));
    cluster.node(1).kill();
    cluster.place(0, 2);
    MemorySegment rotten = MemorySegment.ofArray(new byte[500]);
    CompletableFuture<DurablePart> published = cluster.node(0).storage.publish(part, rotten);

    Exception failure = assertThrows(CompletionException.class, () -> cluster.await(published));
    assertInstanceOf(CorruptBlock.class, failure.getCause());
  }

  @Test
  void bytesThatWereDamagedInASpillAreNoCopy() throws IOException {
    StorageCluster cluster = new StorageCluster(folder, 1, "a", "b");
    Part part = cluster.invent(500);
    cluster.staged.add(part.table());
    cluster.announce();
    MemorySegment damaged = MemorySegment.ofArray(new byte[500]);
    CompletableFuture<DurablePart> published = cluster.node(0).storage.publish(part, damaged);
    Exception failure = assertThrows(CompletionException.class, () -> cluster.await(published));
    assertInstanceOf(CorruptBlock.class, failure.getCause());
  }

  @Test
  void itFollowsAChangeOfBackup() throws IOException {
    StorageCluster cluster = new StorageCluster(folder, 1, "a", "b", "c");
    Part part = cluster.invent(50_000);
    CompletableFuture<DurablePart> published = cluster.publish(0, part);
    cluster.runUntil(() -> !cluster.node(1).disk.unsynced.isEmpty());
    cluster.node(1).kill();
    cluster.place(0, 2);
    cluster.await(published);
    assertEquals(List.of(0, 2), cluster.holders(part));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aFullDiskFailsThatPartAndNoOther(int fullNode) throws IOException {
    StorageCluster cluster = new StorageCluster(folder, 1, "a", "b");
    cluster.node(fullNode).disk.full = true;
    CompletableFuture<DurablePart> refused = cluster.publish(0, cluster.invent(500));
    Exception failure = assertThrows(CompletionException.class, () -> cluster.await(refused));
    assertTrue(
        failure.toString().contains("node" + fullNode + " cannot store a table: the disk is full"));
    cluster.node(fullNode).disk.full = false;
    assertEquals(List.of(0, 1), cluster.holders(cluster.commit(500)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void partsThatMeetAFullDiskTogetherAllFailAfterTenSeconds(int fullNode) throws IOException {
    StorageCluster cluster = new StorageCluster(folder, 1, "a", "b");
    cluster.node(fullNode).disk.full = true;
    List<CompletableFuture<DurablePart>> refused =
        Stream.generate(() -> cluster.publish(0, cluster.invent(500))).limit(8).toList();
    cluster.runFor(9);
    assertTrue(refused.stream().noneMatch(CompletableFuture::isDone));
    cluster.runFor(2);
    assertTrue(refused.stream().allMatch(CompletableFuture::isCompletedExceptionally));
  }

  @Test
  void anAbandonedTableFailsItsPartsAndLeavesNoFiles() throws IOException {
    StorageCluster cluster = new StorageCluster(folder, 1, "a", "b");
    CompletableFuture<DurablePart> published = cluster.publish(0, cluster.invent(50_000));
    cluster.runUntil(() -> !cluster.node(1).disk.unsynced.isEmpty());
    cluster.open.clear();
    cluster.announce();
    assertThrows(CompletionException.class, () -> cluster.await(published));
    cluster.runFor(5);
    assertEquals(List.of(), cluster.node(0).disk.list("parts"));
    assertEquals(List.of(), cluster.node(1).disk.list("parts"));
  }
}
