package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.accrete.control.api.Caller;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.junit.jupiter.api.Test;

/** What refused loads and unfinished backups hold does not hinder other work. */
class HeldResourcesTest {
  private final LeaderFixture cluster = new LeaderFixture();

  @Test
  void aLoadWhoseCommitIsRefusedFreesItsTables() {
    long overtaken = cluster.beginLoad("sky", false);
    cluster.putBlock(overtaken, 0, 10);
    cluster.load("sky", 10);
    var commit = new LeaderRequest.CommitLoad(ADA, overtaken, 1);
    LeaderReply.Refused refusal = cluster.refusal(commit);
    cluster.pass(1_000);

    assertTrue(refusal.message().contains("already has edge"), refusal::message);
    assertFalse(cluster.state().hasTable(overtaken));
    assertEquals(refusal, cluster.refusal(commit));
  }

  @Test
  void oneAnalystsUnfinishedBackupsLeaveRoomForOthers() {
    cluster.load("sky", 10);
    LeaderReply last = new LeaderReply.Done();
    for (int count = 0; !(last instanceof LeaderReply.Refused); count++) {
      last = cluster.ask(new LeaderRequest.BeginBackup(ADA, "b" + count, "sky"), LeaderReply.class);
    }

    cluster.ask(
        new LeaderRequest.BeginBackup(Caller.OPERATOR, "b", "sky"), LeaderReply.BackupBegun.class);
  }
}
