package org.accrete.engine.checkpoint;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.accrete.base.columns.ByteSink;
import org.accrete.base.columns.Symbols;
import org.accrete.base.columns.Type;
import org.accrete.base.memory.NativeMemory;
import org.accrete.base.memory.RowList;
import org.accrete.engine.partition.Partition;
import org.accrete.engine.pipeline.Blueprint;
import org.accrete.engine.store.Scratch;
import org.accrete.language.plan.Route;
import org.accrete.language.plan.StagePlan;
import org.accrete.language.plan.Store;
import org.junit.jupiter.api.Test;

/** Rows 0, 1, 2 and so on arrive in a backlog, and are merged and saved at odd moments. */
final class CutTest {
  private static final int VECTOR = 8;

  private final Partition partition = empty();
  private final List<byte[]> stream = new ArrayList<>();
  private long arrived;

  @Test
  void everyPrefixOfAStreamHoldsAllThatArrivedBeforeItsLastWholeCutBegan() {
    Random random = new Random(1);
    long covered = 0;
    for (int cuts = 0; cuts < 60; cuts++) {
      arrive(random.nextInt(12));
      long begunAt = arrived;
      Cut cut = new Cut(partition);
      for (boolean closed = false; !closed; ) {
        arrive(random.nextInt(2));
        partition.mergeBacklog(random.nextInt(6) == 0 ? random.nextInt(40 * VECTOR) : 0);
        closed = writePiece(cut);
        covered = closed ? begunAt : covered;
        assertEquals(covered, restoredRows().filter(below(covered)).count());
      }
    }
  }

  @Test
  void rowsThatWereMergedBeforeTheLastCutDoNotWaitAgainAfterARestore() {
    arrive(100);
    writeCut();
    partition.mergeBacklog(30 * VECTOR);
    writeCut();
    try (Partition restored = restored()) {
      assertEquals(70 * VECTOR, restored.unmerged());
    }
  }

  @Test
  void aCheckpointIsOutlivedOnceItsRowsHaveMergedIntoFarFewerFacts() {
    for (int batch = 0; batch < 100; batch++) {
      partition.park(0, new long[1][VECTOR], VECTOR);
    }
    writeCut();
    assertFalse(partition.hasOutlivedCheckpoint());
    partition.mergeBacklog(Integer.MAX_VALUE);
    assertTrue(partition.hasOutlivedCheckpoint());
  }

  private void arrive(int batches) {
    for (int batch = 0; batch < batches; batch++, arrived += VECTOR) {
      long[][] rows = {LongStream.range(arrived, arrived + VECTOR).toArray()};
      partition.park(0, rows, VECTOR);
    }
  }

  private void writeCut() {
    Cut cut = new Cut(partition);
    for (boolean closed = false; !closed; ) {
      closed = writePiece(cut);
    }
  }

  private boolean writePiece(Cut cut) {
    ByteSink piece = new ByteSink();
    boolean closed = cut.writePiece(piece, 64);
    stream.add(piece.take());
    return closed;
  }

  private Partition restored() {
    Partition restored = empty();
    stream.forEach(piece -> Cut.apply(piece, restored));
    return restored;
  }

  private LongStream restoredRows() {
    try (Partition restored = restored()) {
      restored.mergeBacklog(Integer.MAX_VALUE);
      RowList facts = restored.stores().getFirst().facts();
      long[] rows = new long[facts.size()];
      facts.read(0, 0, rows.length, rows);
      return Arrays.stream(rows);
    }
  }

  private static LongPredicate below(long end) {
    return row -> row < end;
  }

  private static Partition empty() {
    Store set =
        new Store(
            "set",
            List.of(Type.NUMBER),
            Store.Merge.SET,
            new Route.Hashed(List.of(0)),
            List.of(),
            Optional.empty());
    Blueprint blueprint = new Blueprint(new StagePlan("stage", List.of(), List.of(set), List.of()));
    Symbols symbols = new Symbols();
    NativeMemory memory = new NativeMemory();
    return new Partition(
        0, blueprint, Map.of(), new Scratch(memory, symbols, VECTOR), memory, symbols);
  }
}
