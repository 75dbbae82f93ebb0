package org.accrete.runtime.recovery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.table.Part;
import org.accrete.runtime.state.StoredRun;
import org.junit.jupiter.api.Test;

/** The main backup has all ten runs of a checkpoint, and a further one has taken none yet. */
class CheckpointRunsTest {

  private static final NodeId MAIN = new NodeId("backup:1");
  private static final NodeId FURTHER = new NodeId("backup:2");

  private final CheckpointRuns runs = new CheckpointRuns();
  private final CompletableFuture<Void> furtherWakes = new CompletableFuture<>();
  private final List<Part> sentFurther = new ArrayList<>();

  CheckpointRunsTest() {
    for (int run = 0; run < 10; run++) {
      Part part = new Part(1, 0, run, 0, 0, 0);
      runs.add(0, CompletableFuture.completedFuture(new StoredRun(part, MemorySegment.NULL)));
    }
    assertTrue(runs.listIfCopied(List.of(MAIN, FURTHER), this::copy).isEmpty());
  }

  @Test
  void aDroppedBackupIsNeitherAwaitedNorSentMore() {
    assertEquals(List.of(FURTHER), runs.awaited());
    runs.retainBackups(List.of(MAIN));
    assertEquals(10, runs.listIfCopied(List.of(MAIN), this::copy).orElseThrow().entries().size());
    furtherWakes.complete(null);
    assertEquals(2, sentFurther.size());
  }

  @Test
  void oneThatIsLeftBehindGetsItsRunsBeforeItJoinsAgain() {
    FurtherBackups further = new FurtherBackups(0);
    further.follow(List.of(MAIN, FURTHER));
    further.leaveBehind(FURTHER, runs.release(FURTHER), 0);
    assertTrue(runs.listIfCopied(List.of(MAIN), this::copy).isPresent());

    long muchLaterNanos = 600_000_000_000L;
    further.readmitIfDue(muchLaterNanos);
    assertTrue(further.leftBehind().contains(FURTHER));
    furtherWakes.complete(null);
    further.readmitIfDue(muchLaterNanos);
    assertFalse(further.leftBehind().contains(FURTHER));
    assertEquals(10, sentFurther.size());
  }

  private CompletableFuture<DurablePart> copy(List<NodeId> nodes, Part part, MemorySegment bytes) {
    DurablePart stored = new DurablePart(part, nodes);
    if (!nodes.contains(FURTHER)) {
      return CompletableFuture.completedFuture(stored);
    }
    sentFurther.add(part);
    return furtherWakes.thenApply(_ -> stored);
  }
}
