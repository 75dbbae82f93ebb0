package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.accrete.control.leader.LeaderFixture.BOB;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.accrete.base.columns.Type;
import org.accrete.base.rows.Heading;
import org.accrete.base.table.Part;
import org.accrete.base.table.Statistics;
import org.accrete.base.world.NodeId;
import org.accrete.control.api.DatasetStatus;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Provenance;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.Reply;
import org.accrete.control.message.Request;
import org.accrete.control.state.Block;
import org.accrete.control.state.Identity;
import org.accrete.control.state.Load;
import org.junit.jupiter.api.Test;

class LoadingTest {
  private final LeaderFixture cluster = new LeaderFixture();

  @Test
  void aBlockSentAgainToANewLeaderCountsOnce() {
    long load = cluster.beginLoad("sky", false);
    cluster.putBlock(load, 7, 100);
    cluster.replaceLeader();
    cluster.putBlock(load, 7, 100);
    cluster.putBlock(load, 900, 11);
    assertEquals(List.of(), datasets());
    assertEquals(111, commit(load, 2).relations().getFirst().rows());
    assertEquals(111, commit(load, 2).relations().getFirst().rows());
  }

  @Test
  void aBlockIsCheckedIfAHolderRestartedWhileItWasStored() {
    long load = cluster.beginLoad("sky", false);
    List<Type> types = List.of(Type.NUMBER, Type.NUMBER);
    Reply.Slot slot =
        cluster.ask(
            new Request.PlaceBlock(ADA, load, "edge", 0, Provenance.UNKNOWN, types, 1),
            Reply.Slot.class);
    Part part = new Part(slot.table(), slot.partition(), 0, 1, 100, 0);
    List<NodeId> holders = cluster.state().roster().placement().get(slot.partition()).holders();
    Identity was = cluster.state().roster().findLive(holders.getLast()).orElseThrow().identity();
    cluster.start(
        new Identity(
            was.id(), was.host(), 1, was.memoryBytes(), 99, was.coordinator(), 99, "data"));
    cluster.pass(30_000);
    assertTrue(cluster.state().roster().isWherePlaced(part, holders));
    Block block = new Block(part, Statistics.counted(1));
    cluster.ask(
        new Request.RecordBlock(load, block, holders, slot.holdersMark()), Reply.Done.class);
    assertEquals(List.of(part), cluster.state().parts(load));
  }

  @Test
  void aLoadWithABlockMissingIsNotCommitted() {
    long load = cluster.beginLoad("sky", false);
    cluster.putBlock(load, 0, 100);
    assertEquals(
        Refusal.Kind.BAD_REQUEST, cluster.refusal(new Request.CommitLoad(ADA, load, 2)).kind());
    assertEquals(List.of(), datasets());
  }

  @Test
  void neighbouringSplitsStayTogetherAsFarAsBalanceAllows() {
    long load = cluster.beginLoad("sky", false);
    for (int turn = 0; turn < 80; turn++) {
      int split = turn % 4 * 20 + turn / 4;
      cluster.putBlock(load, split, new Provenance(split, 80), split < 20 ? 300 : 100);
    }
    commit(load, 80);
    List<Part> parts = cluster.state().parts(load);
    long[] rows = new long[4];
    parts.forEach(part -> rows[part.partition()] += part.rows());
    assertTrue(LongStream.of(rows).allMatch(each -> each <= 3_600), Arrays.toString(rows));
    long breaks =
        IntStream.range(1, 80)
            .filter(at -> parts.get(at).partition() != parts.get(at - 1).partition())
            .count();
    assertTrue(breaks <= 16, breaks + " breaks");
  }

  @Test
  void blocksSpreadEvenlyThoughOneNodeTakesThemAll() {
    long load = cluster.beginLoad("sky", false);
    IntStream.range(0, 8).forEach(block -> cluster.putBlock(load, 4 * block, 1));
    commit(load, 8);
    assertEquals(
        List.of(0, 0, 1, 1, 2, 2, 3, 3),
        cluster.state().parts(load).stream().map(Part::partition).sorted().toList());
  }

  @Test
  void aLoadIsAcknowledgedOnlyOnceTwoHostsVouchForIt() {
    long load = cluster.beginLoad("sky", false);
    cluster.putBlock(load, 0, 100);
    cluster.lacking.add(load);
    var reply = cluster.send(new Request.CommitLoad(ADA, load, 1));
    cluster.pass(5_000);
    assertEquals(Optional.empty(), reply.get());
    assertEquals(List.of(), datasets());
    cluster.lacking.clear();
    cluster.pass(50);
    assertInstanceOf(Reply.Datasets.class, reply.get().orElseThrow());
  }

  @Test
  void aClusterReducedToOneHostAcknowledgesNothing() {
    long load = cluster.beginLoad("sky", false);
    cluster.putBlock(load, 0, 100);
    List.of(1, 2, 3).forEach(cluster::kill);
    var reply = cluster.send(new Request.CommitLoad(ADA, load, 1));
    cluster.pass(30_000);
    assertEquals(Refusal.Kind.UNAVAILABLE, ((Reply.Refused) reply.get().orElseThrow()).kind());
  }

  @Test
  void aLoadThatLostABlockFailsAndLeavesNothing() {
    long load = cluster.beginLoad("sky", false);
    cluster.putBlock(load, 0, 100);
    cluster.unavailable.add(load);
    var reply = cluster.send(new Request.CommitLoad(ADA, load, 1));
    cluster.pass(30_000);
    assertEquals(Refusal.Kind.FAILED, ((Reply.Refused) reply.get().orElseThrow()).kind());
    assertFalse(cluster.state().hasTable(load));
  }

  @Test
  void anOpenLoadsBlocksAreCopiedAgainAfterALoss() {
    long load = cluster.beginLoad("sky", false);
    cluster.putBlock(load, 0, 100);
    cluster.kill(3);
    cluster.pass(1_000);
    assertEquals(1, cluster.state().parts(load).size());
  }

  @Test
  void anAbandonedLoadIsForgotten() {
    cluster.putBlock(cluster.beginLoad("sky", false), 0, 100);
    cluster.pass(Duration.ofMinutes(20).toMillis());
    assertEquals(0, cluster.state().count(Load.class) + cluster.state().count(Block.class));
  }

  @Test
  void onlyAnAppendAddsToARelationAndItsTypesMustAgree() {
    cluster.load("sky", 100);
    LoadRequest again = new LoadRequest("again", "sky", List.of(LeaderFixture.EDGE), false);
    assertTrue(cluster.refusal(new Request.BeginLoad(ADA, again)).message().contains("--append"));
    LoadRequest narrow =
        new LoadRequest("narrow", "sky", List.of(Heading.ofNumbers("edge", "x")), true);
    assertTrue(
        cluster
            .refusal(new Request.BeginLoad(ADA, narrow))
            .message()
            .contains("edge(from: number, to: number)"));
    long append = cluster.beginLoad("sky", true);
    cluster.putBlock(append, 0, 5);
    assertEquals(105, commit(append, 1).relations().getFirst().rows());
  }

  @Test
  void aRepeatedDropSparesTheNextDataSetOfThatName() {
    long table = cluster.load("sky", 100);
    assertEquals(Refusal.Kind.FORBIDDEN, cluster.refusal(new Request.Drop(BOB, "d", "sky")).kind());
    cluster.ask(new Request.Drop(ADA, "d", "sky"), Reply.Done.class);
    cluster.load("sky", 5);
    cluster.ask(new Request.Drop(ADA, "d", "sky"), Reply.Done.class);
    cluster.pass(1_000);
    assertEquals(1, datasets().size());
    assertFalse(cluster.state().hasTable(table));
  }

  private DatasetStatus commit(long load, long blocks) {
    return cluster
        .ask(new Request.CommitLoad(ADA, load, blocks), Reply.Datasets.class)
        .statuses()
        .getFirst();
  }

  private List<DatasetStatus> datasets() {
    return cluster.ask(new Request.ListDatasets(), Reply.Datasets.class).statuses();
  }
}
