package org.accrete.server.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class LeaderDiskLagTest {
  private final LeaderDiskLag diskLag = new LeaderDiskLag();

  @Test
  void countsFromWhenTheFollowerHadAnEntryThatTheLeaderStillLacks() {
    assertEquals(0, diskLag.observe(synced(1, 5), synced(1, 5), 10));
    assertEquals(0, diskLag.observe(synced(1, 5), synced(1, 6), 20));
    assertEquals(70, diskLag.observe(synced(1, 5), synced(1, 7), 90));
  }

  @Test
  void aLeaderThatIsAlwaysAnEntryBehindIsNotStuck() {
    for (int entry = 1; entry < 10; entry++) {
      assertEquals(0, diskLag.observe(synced(1, entry), synced(1, entry + 1), 10L * entry));
    }
  }

  @Test
  void aNewLeaderStartsAfresh() {
    diskLag.observe(synced(1, 5), synced(1, 6), 10);
    assertEquals(0, diskLag.observe(synced(2, 5), synced(2, 6), 90));
  }

  @Test
  void aStatusFromBeforeTheFirstElectionIsNoLag() {
    assertEquals(0, diskLag.observe(synced(0, -1), synced(1, 0), 90));
  }

  private static CoordinatorStatus synced(long term, long index) {
    return new CoordinatorStatus(
        "host", 0, true, true, true, term, term, index, index, false, false);
  }
}
