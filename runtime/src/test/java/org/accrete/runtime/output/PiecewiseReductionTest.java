package org.accrete.runtime.output;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.MemoryPool;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.Reduction;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store;
import org.accrete.core.table.Part;
import org.accrete.core.table.RunContext;
import org.accrete.runtime.recovery.SealEntry.Piece;
import org.accrete.runtime.state.StoredRun;
import org.junit.jupiter.api.Test;

/** Each owner cuts its pieces at random, and inherits a random few of all earlier owners'. */
class PiecewiseReductionTest implements PiecewiseReduction.Pieces {
  private static final int ROWS = 30_000;

  private final RunContext context =
      new RunContext(MemoryPool.of(new NativeMemory()), new SymbolDictionary());
  private final Map<Piece, StoredRun> saved = new LinkedHashMap<>();
  private final Random random = new Random(1);
  private long nanos;

  @Test
  void aPartHasTheSameBytesWhicheverPiecesAreLeft() {
    int checksum = seal(0, Optional.empty());
    for (int owner = 0; owner < 20; owner++) {
      saved.keySet().removeIf(_ -> random.nextInt(3) == 0);
      assertEquals(checksum, seal(0, Optional.of(this)));
      assertTrue(saved.size() > 1);
    }
  }

  @Test
  void piecesOfOtherGroupsAreNeverTaken() {
    seal(0, Optional.of(this));
    assertThrows(IllegalStateException.class, () -> seal(1, Optional.of(this)));
  }

  /** One group spans several blocks. The others have two rows, or one and so no result. */
  private int seal(long firstKey, Optional<PiecewiseReduction.Pieces> pieces) {
    Reduction deviation =
        new Reduction(Reduction.Function.STDDEV, Type.NUMBER, 1, Reduction.Phase.WHOLE);
    Store store =
        new Store(
            "spread",
            List.of(Type.NUMBER, Type.NUMBER),
            Store.Merge.COLLECT,
            new Route.Hashed(List.of(0)),
            List.of(),
            Optional.of(
                new Seal("spread", List.of(0), new Seal.Temporary(), Optional.of(deviation))));
    long[] keys =
        LongStream.range(0, ROWS).map(row -> firstKey + Math.max(2000, row * 2 / 3)).toArray();
    try (Rows facts = new Rows(context.memory(), 2)) {
      facts.append(
          new long[][] {keys, LongStream.range(0, ROWS).map(row -> row * row).toArray()}, ROWS);
      return new PartBuilder(context, pieces).seal(store, facts, 0, _ -> {}).checksum();
    }
  }

  @Override
  public long nanos() {
    nanos += random.nextLong(PiecewiseReduction.PIECE_NANOS);
    return nanos;
  }

  @Override
  public Map<Piece, StoredRun> inherited(Store store) {
    return saved;
  }

  @Override
  public void write(Store store, PartPublisher.Contents contents, Function<Part, Piece> describe) {
    ByteSink bytes = new ByteSink();
    Part file = contents.writeTo(some -> bytes.put(some, 0, (int) some.byteSize())).part(1, 0, 0);
    if (file.rows() > 0) {
      MemorySegment copy = Arena.ofAuto().allocate(bytes.size(), Long.BYTES);
      saved.put(
          describe.apply(file),
          new StoredRun(file, copy.copyFrom(MemorySegment.ofArray(bytes.take()))));
    }
  }

  @Override
  public int numberOf(Store store) {
    return 0;
  }
}
