package org.accrete.storage;

import static org.accrete.storage.StorageCluster.CHUNK_BYTES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.storage.Replicas;
import org.accrete.core.table.Part;
import org.accrete.storage.manifest.StandInReport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 0 owns the part, 1 is its backup and 2 its cold replica. Nodes 3 and 4 could stand in. */
class StandInTest {
  private static final int CHUNKS = 400;

  @TempDir Path folder;
  private final Set<NodeId> slow = new HashSet<>();
  private StorageCluster cluster;
  private Processors processors;
  private Part part;

  @BeforeEach
  void openATable() throws IOException {
    cluster = new StorageCluster(folder, 7, "a", "b", "c", "d", "e", "f");
    processors = cluster.chargeForFrames();
    processors.speed = node -> slow.contains(node) ? 0.005 : 1;
    place(false);
    part = cluster.invent(CHUNKS * CHUNK_BYTES);
    cluster.irreplaceable.add(part.table());
    cluster.announce();
  }

  @Test
  void aLargePartLeavesItsPublisherAboutOnceAndNobodyStandsIn() {
    cluster.await(cluster.publish(0, part));
    cluster.runFor(5);

    assertEquals(List.of(0, 1, 2), cluster.holders(part));
    assertEquals(2 * CHUNKS, processors.chunks);
    assertTrue(processors.chunksFrom.getOrDefault(id(1), 0L) > CHUNKS / 2);
  }

  @Test
  void aSlowBackupHasAStandInUntilItHasItsOwnCopy() {
    slow.add(id(1));
    DurablePart durable = publishAndCommit();

    int standIn = standIn();
    assertEquals(List.of(id(0), id(standIn)), durable.holders());
    assertEquals(List.of(0, 2, standIn), cluster.holders(part));
    assertEquals(List.of(part), report(standIn).held());
    assertEquals(Map.of(part.table(), List.of(part)), report(1).lacked());

    slow.clear();
    cluster.runFor(20);
    assertEquals(List.of(0, 1, 2), cluster.holders(part));
    assertEquals(StandInReport.NONE, report(standIn));
    assertEquals(StandInReport.NONE, report(1));
  }

  @Test
  void aBackupThatCatchesUpWhileMorePartsAreMadeNeedsNoStandIn() {
    cluster.node(0).storage.stillMaking(Set.of(part.table()));
    slow.add(id(1));
    CompletableFuture<DurablePart> published = cluster.publish(0, part);
    cluster.runFor(20);
    assertEquals(List.of(0, 2), cluster.holders(part));
    slow.clear();
    assertEquals(List.of(id(0), id(1)), cluster.await(published).holders());
    assertEquals(2 * CHUNKS, processors.chunks);
  }

  @Test
  void aSlowBackupIsReplacedOnceNoMorePartsAreMade() {
    cluster.node(0).storage.stillMaking(Set.of(part.table()));
    slow.add(id(1));
    CompletableFuture<DurablePart> published = cluster.publish(0, part);
    cluster.runFor(10);
    cluster.node(0).storage.stillMaking(Set.of());
    cluster.runFor(3);
    assertEquals(List.of(id(0), id(standIn())), published.resultNow().holders());
  }

  @Test
  void aSlowBackupIsReplacedAfterHalfAMinuteHoweverManyPartsFollow() {
    cluster.node(0).storage.stillMaking(Set.of(part.table()));
    slow.add(id(1));
    CompletableFuture<DurablePart> published = cluster.publish(0, part);
    cluster.runFor(33);
    assertEquals(List.of(id(0), id(standIn())), published.resultNow().holders());
  }

  @Test
  void aTableThatIsMarkedAfterItsCommitDoesNotWaitForASlowColdReplica() {
    cluster.irreplaceable.clear();
    cluster.announce();
    slow.add(id(2));
    publishAndCommit();
    cluster.irreplaceable.add(part.table());
    cluster.announce();
    cluster.runFor(10);
    assertEquals(List.of(0, 1, standIn()), cluster.holders(part));
    assertEquals(List.of(part), report(standIn()).held());
    assertEquals(Map.of(part.table(), List.of(part)), report(2).lacked());
  }

  @Test
  void aBackupIsComparedWithATransferOfHalfAMinuteAgo() {
    cluster.placeWithCold(0, 2, 5);
    cluster.await(cluster.publish(0, part));
    cluster.runFor(30);
    place(false);
    processors.speed = node -> node.equals(id(1)) ? 0.05 : 1;
    part = cluster.invent(CHUNKS * CHUNK_BYTES);
    assertFalse(cluster.await(cluster.publish(0, part)).holders().contains(id(1)));
  }

  @Test
  void anOwnerFetchesItsOwnPartBeforeTheOthers() {
    Replicas backedUp = cluster.replicas(0, 1);
    cluster.place(List.of(backedUp, backedUp, backedUp, cluster.replicas(1, 0)));
    processors.speed = node -> node.equals(id(1)) ? 0.5 : 1;
    List<Part> parts = cluster.inventOnePerPartition(CHUNKS * CHUNK_BYTES);
    cluster.await(parts.stream().map(each -> cluster.publish(0, each)).toList().getLast());
    assertTrue(processors.chunks < 2.5 * CHUNKS, processors.chunks + " chunks");
  }

  @Test
  void anExcusedReplicaGoesOnBeforeTheCommitUnlessAStageRuns() {
    for (Map<Long, Long> stages : List.of(Map.<Long, Long>of(), Map.of(1L, 1L))) {
      part = cluster.invent(CHUNKS * CHUNK_BYTES);
      cluster.node(1).storage.identifyStages(stages);
      slow.add(id(1));
      assertFalse(cluster.await(cluster.publish(0, part)).holders().contains(id(1)));
      slow.clear();
      cluster.runFor(10);
      assertEquals(stages.isEmpty(), cluster.holders(part).contains(1));
    }
  }

  @Test
  void aTrickleEndsAfterTwoMinutesHoweverBusyTheNodeIs() {
    part = cluster.invent(10 * CHUNKS * CHUNK_BYTES);
    slow.add(id(1));
    cluster.node(1).storage.identifyStages(Map.of(1L, 1L));
    publishAndCommit();
    slow.clear();
    cluster.runFor(100);
    assertFalse(cluster.holders(part).contains(1));
    cluster.runFor(30);
    assertTrue(cluster.holders(part).contains(1));
  }

  @Test
  void twoSlowReplicasHaveAStandInEach() {
    slow.addAll(List.of(id(1), id(2)));
    publishAndCommit();

    assertEquals(List.of(0, 3, 4), cluster.holders(part));
  }

  @Test
  void aStandInThatRestartsKeepsItsCopyAndIsFound() {
    slow.addAll(List.of(id(1), id(2)));
    publishAndCommit();
    cluster.node(3).restart();
    cluster.announce();
    cluster.runFor(15);

    cluster.node(0).kill();
    cluster.node(4).kill();
    slow.clear();
    cluster.place(1, 2);
    cluster.runFor(20);

    assertTrue(cluster.holders(part).containsAll(List.of(1, 2)));
  }

  @Test
  void aStandInSharesNoRackWithAnotherCopy() {
    for (int inOwnersRack : List.of(3, 4)) {
      cluster.racks.clear();
      cluster.racks.put(id(inOwnersRack), "a");
      part = cluster.invent(CHUNKS * CHUNK_BYTES);
      slow.add(id(1));

      DurablePart durable = cluster.await(cluster.publish(0, part));

      assertEquals(List.of(id(0), id(7 - inOwnersRack)), durable.holders());
    }
  }

  @Test
  void nodesThatAreDrainedOrNearlyFullDoNotStandIn() {
    place(true);
    cluster.node(4).disk.free = Optional.of(50_000L);
    slow.add(id(1));

    assertEquals(List.of(id(0), id(1)), cluster.await(cluster.publish(0, part)).holders());
    assertEquals(List.of(0, 1, 2), cluster.holders(part));
  }

  @Test
  void theOwnerHasNoStandIn() {
    slow.add(id(0));

    assertEquals(List.of(id(0), id(1)), cluster.await(cluster.publish(5, part)).holders());
    cluster.runFor(5);
    assertEquals(List.of(0, 1, 2), cluster.holders(part));
  }

  @Test
  void aStandInThatDiesIsReplaced() {
    slow.add(id(1));
    CompletableFuture<DurablePart> published = cluster.publish(0, part);
    cluster.runUntil(() -> isWriting(3) || isWriting(4));
    int first = isWriting(3) ? 3 : 4;

    cluster.node(first).kill();

    assertEquals(List.of(id(0), id(7 - first)), cluster.await(published).holders());
  }

  @Test
  void aStandInThatBecomesTheOwnerCountsOnce() {
    slow.add(id(1));
    CompletableFuture<DurablePart> published = cluster.publish(0, part);
    cluster.runUntil(() -> isWriting(3) || isWriting(4));
    int first = isWriting(3) ? 3 : 4;

    cluster.placeWithCold(first, 1, 2);

    assertEquals(List.of(id(first), id(1)), cluster.await(published).holders());
  }

  @Test
  void aPartGoesHomeAtATrickleWhileAStageRuns() {
    slow.add(id(1));
    cluster.node(1).storage.identifyStages(Map.of(1L, 1L));
    publishAndCommit();
    slow.clear();
    long before = processors.chunks;

    cluster.runFor(5);
    long fetched = processors.chunks - before;
    assertTrue(fetched > 50 && fetched < 120, fetched + " chunks in five seconds");
    assertFalse(cluster.holders(part).contains(1));

    cluster.node(1).storage.identifyStages(Map.of());
    cluster.runFor(3);
    assertTrue(cluster.holders(part).contains(1));
  }

  @Test
  void slowNodesSendTheirOwnPartsAboutOnceAndHealthyOnesNeedNoStandIns() throws IOException {
    SealRehearsal rehearsal = new SealRehearsal(folder.resolve("rehearsal"), 1, 12, 100);
    rehearsal.processors.speed = node -> node.equals(id(0)) ? 0.2 : 1;

    rehearsal.play(true);

    assertTrue(rehearsal.chunksSent() < 1.1, "sent " + rehearsal.chunksSent());
    long sent = rehearsal.processors.chunksFrom.getOrDefault(id(0), 0L);
    assertTrue(sent < 1.5 * 6 * 100, "the slow node sent " + sent);
  }

  private void place(boolean drainsNode3) {
    List<Replicas> placement = new ArrayList<>();
    placement.add(new Replicas(id(0), List.of(id(1)), List.of(id(2)), Optional.empty(), false));
    placement.add(new Replicas(id(3), List.of(id(5)), List.of(), Optional.empty(), drainsNode3));
    placement.add(cluster.replicas(4, 5));
    cluster.place(placement);
  }

  private DurablePart publishAndCommit() {
    DurablePart durable = cluster.await(cluster.publish(0, part));
    cluster.committed.put(part.table(), List.of(part));
    cluster.open.remove(part.table());
    cluster.announce();
    cluster.runFor(10);
    return durable;
  }

  private boolean isWriting(int node) {
    return !cluster.node(node).disk.unsynced.isEmpty();
  }

  private int standIn() {
    return cluster.holders(part).getLast();
  }

  private StandInReport report(int node) {
    return cluster.node(node).storage.report().standIns();
  }

  private NodeId id(int node) {
    return cluster.node(node).id;
  }
}
