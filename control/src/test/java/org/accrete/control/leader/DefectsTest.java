package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.accrete.control.leader.LeaderFixture.BOB;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.SealedWork;
import org.accrete.core.query.QueryState;
import org.junit.jupiter.api.Test;

/** Throws from each place in turn at which the leader reads its clock on behalf of one item. */
class DefectsTest {
  private static final List<String> ITEMS =
      List.of(
          "Leader.admit(",
          "PendingRequests.poll(",
          "QueryScheduler.advance(",
          "StageLifecycle.seal(",
          "RewriteManager.consider(");

  /** Work for the whole cluster, and work that has a thread of its own outside tests. */
  private static final List<String> NO_ITEMS = List.of("forAllItems", "PlannerThread");

  private final Set<List<String>> tried = new HashSet<>();

  @Test
  void aDefectFailsOneItemAndLeavesTheLeaderSound() {
    while (new Day().meetsADefect()) {
      // Each day throws from a place that no earlier one did.
    }
    for (String item : ITEMS) {
      assertTrue(tried.stream().flatMap(List::stream).anyMatch(at -> at.contains(item)), item);
    }
    assertTrue(tried.size() >= 60, "only " + tried.size() + " places");
  }

  private final class Day extends SavingScenario {
    private final List<String> defects = new ArrayList<>();
    private Optional<List<String>> place = Optional.empty();

    boolean meetsADefect() {
      cluster.load("calm", 10_000_000);
      long bystander =
          submit(BOB, request(REACH.replace(".input edge", ".input edge(dataset=\"calm\")")));
      cluster.onDefect = defects::add;
      cluster.clock.onReading = this::throwIfNew;
      try {
        work();
      } catch (AssertionError | RuntimeException ofTheFailedItem) {
        if (place.isEmpty()) {
          throw ofTheFailedItem;
        }
      }
      cluster.clock.onReading = () -> {};
      assertSound(bystander);
      return place.isPresent();
    }

    private void throwIfNew() {
      if (place.isEmpty()) {
        List<String> stack =
            StackWalker.getInstance()
                .walk(frames ->
                    frames
                        .map(Object::toString)
                        .filter(frame -> frame.startsWith("org.accrete"))
                        .takeWhile(frame -> !frame.contains("LeaderFixture"))
                        .toList());
        if (stack.stream().anyMatch(frame -> ITEMS.stream().anyMatch(frame::contains))
            && stack.stream().noneMatch(frame -> NO_ITEMS.stream().anyMatch(frame::contains))
            && tried.add(stack)) {
          place = Optional.of(stack);
          throw new IllegalStateException("planted");
        }
      }
    }

    private void work() {
      append(10);
      save("trees", REACH);
      cluster.ask(new LeaderRequest.AddTag(ADA, "tag", "sky", "v1"), LeaderReply.Done.class);
      cluster.ask(new LeaderRequest.BeginBackup(ADA, "b", "sky"), LeaderReply.BackupBegun.class);
      cluster.ask(new LeaderRequest.Explain(ADA, request(REACH)), LeaderReply.Text.class);
      long query = submit(ADA, request(COUNTING));
      outputStage(query);
      snapshot(query, List.of());
      cluster.ask(new LeaderRequest.Cancel(ADA, query), LeaderReply.Queries.class);
      long load = cluster.beginLoad("other", false);
      cluster.ask(new LeaderRequest.AbortLoad(ADA, load), LeaderReply.Done.class);
      append(10);
      cluster.pass(2_000);
      drop("trees", Optional.empty());
    }

    private void assertSound(long bystander) {
      String where = place.toString();
      assertEquals(QueryState.COMPLETE, finish(bystander).state(), where);
      for (SealedWork work : cluster.state().all(SealedWork.class)) {
        assertTrue(finish(work.query()).state().ended(), where);
      }
      append(10);
      save("later", REACH);
      cluster.pass(40 * 60_000);
      assertEquals(0, cluster.state().count(LoadEntry.class), where);
      assertEquals(0, cluster.state().count(SealedWork.class), where);
      assertFalse(cluster.isDeposed(), where);
      cluster.replaceLeader();
      for (DatasetEntry dataset : cluster.state().all(DatasetEntry.class)) {
        assertTrue(dataset.tables().stream().allMatch(cluster.state()::hasTable), where);
      }
      assertEquals(place.isPresent() ? 1 : 0, defects.size(), where + defects);
    }
  }
}
