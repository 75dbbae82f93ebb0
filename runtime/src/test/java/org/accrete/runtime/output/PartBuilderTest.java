package org.accrete.runtime.output;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.MemoryPool;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store;
import org.accrete.core.query.Cancellation;
import org.accrete.core.table.RunContext;
import org.junit.jupiter.api.Test;

class PartBuilderTest {
  private static final int ROWS = 100_000;

  private final MemoryPool memory = MemoryPool.of(new NativeMemory());

  @Test
  void anIntermediateTableHasTheSameBytesWhateverOrderItsRowsCameIn() {
    assertEquals(checksumOfSet(3, 1, 2), checksumOfSet(2, 3, 1));
  }

  private int checksumOfSet(long... values) {
    Seal seal = new Seal("set", List.of(), new Seal.Temporary(), Optional.empty());
    Store store =
        new Store(
            "set",
            List.of(Type.NUMBER),
            Store.Merge.SET,
            new Route.Anywhere(),
            List.of(),
            Optional.of(seal));
    try (Rows facts = new Rows(memory, 1)) {
      facts.append(new long[][] {values}, values.length);
      return new PartBuilder(new RunContext(memory, new SymbolDictionary()))
          .seal(store, facts, 0, _ -> {})
          .checksum();
    }
  }

  @Test
  void aSealThatIsGivenUpHalfWayStopsAndFreesItsMemory() {
    Seal seal = new Seal("index", List.of(0), new Seal.Temporary(), Optional.empty());
    Store store =
        new Store(
            "index",
            List.of(Type.NUMBER),
            Store.Merge.COLLECT,
            new Route.Hashed(List.of(0)),
            List.of(),
            Optional.of(seal));
    PartBuilder builder = new PartBuilder(new RunContext(memory, new SymbolDictionary()));
    AtomicInteger checks = new AtomicInteger();
    Runnable givesUp =
        () -> {
          if (checks.incrementAndGet() == ROWS / Rows.BLOCK_ROWS) {
            throw new CancellationException();
          }
        };

    try (Rows facts = new Rows(memory, 1)) {
      facts.append(new long[][] {LongStream.range(0, ROWS).toArray()}, ROWS);
      assertThrows(
          CancellationException.class,
          () -> Cancellation.run(givesUp, () -> builder.seal(store, facts, 0, _ -> {})));
    }

    assertEquals(0, memory.bytes());
  }
}
