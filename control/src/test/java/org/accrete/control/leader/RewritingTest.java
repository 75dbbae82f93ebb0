package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.accrete.control.api.QueryResult;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.Rewrite;
import org.accrete.control.state.TablePin;
import org.accrete.core.columns.Digest;
import org.accrete.core.storage.DiskUsage;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;
import org.junit.jupiter.api.Test;

/** The leader's part in compaction. The test plays the owner of the one partition that has rows. */
class RewritingTest {
  private final LeaderFixture cluster = new LeaderFixture();
  private final long first = cluster.load("sky", 100);

  RewritingTest() {
    append();
  }

  @Test
  void segmentsStayUntilTheMergedTableHasItsThirdCopy() {
    cluster.pass(2_000);
    cluster.coldReplicasLag = true;
    finishMerge();
    cluster.replaceLeader();
    cluster.pass(30_000);
    assertEquals(2, cluster.segmentsOf("sky").size());

    cluster.coldReplicasLag = false;
    cluster.pass(30_000);
    assertEquals(1, cluster.segmentsOf("sky").size());
    assertFalse(cluster.state().hasTable(first));
  }

  @Test
  void anAppendDuringAMergeIsKept() {
    cluster.pass(2_000);
    append();
    long appended = cluster.segmentsOf("sky").getLast();
    assertEquals(List.of(finishMerge(), appended), cluster.segmentsOf("sky"));
  }

  @Test
  void aMergeOfARelationThatWasDroppedSparesItsNamesake() {
    cluster.pass(2_000);
    long merge = cluster.state().all(Rewrite.class).getFirst().id();
    cluster.ask(new LeaderRequest.Drop(ADA, "d", "sky", Optional.empty()), LeaderReply.Done.class);
    long second = cluster.load("sky", 5);
    report(merge);
    assertEquals(List.of(second), cluster.segmentsOf("sky"));
    assertFalse(cluster.state().hasTable(merge));
  }

  @Test
  void pagesKeepTheirNumberingUntilTheRowsChange() {
    QueryResult.Relation before = locate(Optional.empty());
    Optional<String> numbering = Optional.of(Digest.format(before.digest()));
    cluster.pass(2_000);
    finishMerge();
    for (int page = 0; page < 10; page++) {
      cluster.pass(50_000);
      assertEquals(before, locate(numbering));
    }
    assertNotEquals(before, locate(Optional.empty()));
    append();
    assertNotEquals(before.digest(), locate(numbering).digest());
  }

  @Test
  void aReaderOfPagesIsProtectedHoweverManyPinsOthersHold() {
    Consumer<LeaderRequest> send = request -> cluster.deliver(request, Optional.empty());
    for (int tag = 0; tag < 3_072; tag++) {
      send.accept(new LeaderRequest.AddTag(ADA, "t" + tag, "sky", "v" + tag));
      send.accept(new LeaderRequest.LocateRelation("sky@v" + tag, "edge", Optional.empty()));
    }
    cluster.pass(100);
    for (int backup = 0; backup < 1_024; backup++) {
      send.accept(new LeaderRequest.BeginBackup(ADA, "b" + backup, "sky"));
    }
    cluster.pass(100);
    assertEquals(4_096, cluster.state().count(TablePin.class));

    QueryResult.Relation before = locate(Optional.empty());
    cluster.pass(2_000);
    finishMerge();
    assertEquals(before, locate(Optional.of(Digest.format(before.digest()))));
  }

  @Test
  void thePinOfPagesGoesOnceTheirRowsHaveChanged() {
    for (int version = 0; version < 5; version++) {
      locate(Optional.empty());
      append();
    }
    cluster.pass(1_000);
    assertEquals(
        0,
        cluster.state().all(TablePin.class).stream()
            .filter(pin -> pin.name().startsWith("pages/"))
            .count());
  }

  @Test
  void aBackupKeepsItsSegmentsUntilItEnds() {
    cluster.ask(new LeaderRequest.BeginBackup(ADA, "b", "sky"), LeaderReply.BackupBegun.class);
    cluster.pass(2_000);
    finishMerge();
    cluster.replaceLeader();
    cluster.pass(Duration.ofMinutes(20).toMillis());
    assertTrue(cluster.state().hasTable(first));

    cluster.ask(new LeaderRequest.EndBackup(ADA, "b"), LeaderReply.Done.class);
    cluster.pass(1_000);
    assertFalse(cluster.state().hasTable(first));
  }

  @Test
  void aMergeGivesWayToAFullDiskAndBeginsAgainLater() {
    cluster.pass(2_000);
    cluster.disk = new DiskUsage(1 << 20, 0, Optional.empty());
    cluster.pass(20_000);
    assertEquals(0, cluster.state().count(Rewrite.class));
    cluster.disk = DiskUsage.UNLIMITED;
    cluster.pass(1_000);
    assertEquals(List.of(finishMerge()), cluster.segmentsOf("sky"));
  }

  @Test
  void aMergeThatHasLostAPartReplacesNothing() {
    List<Long> segments = cluster.segmentsOf("sky");
    cluster.pass(2_000);
    long table = cluster.state().all(Rewrite.class).getFirst().id();
    cluster.lacking.add(table);
    report(table);
    cluster.lacking.clear();
    cluster.unavailable.add(table);
    cluster.pass(1_000);
    assertEquals(segments, cluster.segmentsOf("sky"));
    assertEquals(0, cluster.state().count(Rewrite.class));
  }

  private void append() {
    long load = cluster.beginLoad("sky", true);
    cluster.putBlock(load, 0, 10);
    cluster.ask(new LeaderRequest.CommitLoad(ADA, load, 1), LeaderReply.Datasets.class);
  }

  private long finishMerge() {
    long table = cluster.state().all(Rewrite.class).getFirst().id();
    report(table);
    return table;
  }

  private void report(long table) {
    List<Part> parts = List.of(new Part(table, 0, 0, 110, 100, 0));
    cluster.ask(
        new LeaderRequest.RecordMerge(table, 0, parts, Statistics.counted(110)),
        LeaderReply.Done.class);
    cluster.pass(200);
  }

  private QueryResult.Relation locate(Optional<String> numbering) {
    return cluster
        .ask(
            new LeaderRequest.LocateRelation("sky", "edge", numbering),
            LeaderReply.StoredRelation.class)
        .relation();
  }
}
