package org.accrete.storage.local;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.accrete.core.memory.MemoryExhausted;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.memory.Rows;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BudgetedMemoryTest {
  private static final long BUDGET = 16 << 20;

  @TempDir Path folder;

  @Test
  void blocksAreZeroedAndApartWhetherFreshReusedSpilledOrMoved() throws IOException {
    FileDisk disk = new FileDisk(folder);
    BudgetedMemory memory = new BudgetedMemory(BUDGET, disk);
    Random random = new Random(1);
    List<MemorySegment> held = new ArrayList<>();
    boolean spilled = false;
    for (int round = 0; round < 1000; round++) {
      int bytes = random.nextInt(1 << random.nextInt(24));
      MemorySegment segment = memory.allocate(bytes);
      assertEquals(-1, segment.mismatch(MemorySegment.ofArray(new byte[bytes])));
      assertEquals(0, segment.address() % Long.BYTES);
      held.add(segment.fill(markOf(segment)));
      memory.pageOut(held.get(random.nextInt(held.size())));
      memory.pageIn(held.get(random.nextInt(held.size())));
      spilled |= memory.spilledBytes() > 0;
      assertTrue(memory.usedBytes() <= BUDGET);
      if (held.size() > 50) {
        MemorySegment old = held.remove(random.nextInt(held.size()));
        byte[] expected = new byte[(int) old.byteSize()];
        Arrays.fill(expected, markOf(old));
        assertEquals(-1, old.mismatch(MemorySegment.ofArray(expected)));
        memory.free(old);
      }
    }
    assertTrue(spilled && memory.peakBytes() > BUDGET);
    assertEquals(List.of(), disk.list("spills"));
    held.forEach(memory::free);
    assertEquals(0, memory.usedBytes() + memory.spilledBytes());
  }

  @Test
  void memoryIsShortAfterLastingRefaultsOrWhenSpillsOutgrowTheCache() {
    PageCachePressure pressure = new PageCachePressure(() -> 0);
    assertFalse(pressure.judge(1000, 0, 0, BUDGET));
    assertFalse(pressure.judge(1000, 0, BUDGET / 16, BUDGET));
    assertTrue(pressure.judge(1000, 0, BUDGET / 4, BUDGET));
    assertEquals(
        28,
        IntStream.iterate(2, look -> look + 1)
            .filter(look -> pressure.judge(look * 1000L, Math.max(0, look - 20) * 1000L, 0, BUDGET))
            .findFirst()
            .orElseThrow());
  }

  @Test
  void readingFilesBackOnceIsNoPressureButFreesWhatIsIdle() {
    AtomicInteger freed = new AtomicInteger();
    PageCachePressure pressure = new PageCachePressure(freed::incrementAndGet);
    long cacheBytes = 100 * 1000 * 4096L;
    for (long look = 1; look <= 100; look++) {
      assertFalse(pressure.judge(look * 1000, look * 1000, 0, cacheBytes));
    }
    assertEquals(93, freed.get(), "at every look from the eighth on");
    assertTrue(pressure.judge(101_000, 101_000, 0, cacheBytes));
  }

  @Test
  void whatWasReadBackBeforeTheCacheGotMoreRoomIsNoPressure() {
    long cacheBytes = 10 * 1000 * 4096L;
    AtomicLong idleBytes = new AtomicLong(cacheBytes);
    PageCachePressure pressure = new PageCachePressure(() -> idleBytes.getAndSet(0));
    for (long look = 1; look <= 13; look++) {
      assertFalse(pressure.judge(look * 2000, look * 2000, 0, cacheBytes));
    }
    assertTrue(pressure.judge(28_000, 28_000, 0, cacheBytes));
  }

  @Test
  void anArrayThatFoundNoRoomTakesThePlaceOfRows() throws IOException {
    BudgetedMemory memory = new BudgetedMemory(BUDGET, new FileDisk(folder));
    try (Rows rows = new Rows(memory, 1);
        NativeArray slots = new NativeArray(memory)) {
      rows.extend((int) (BUDGET * 3 / 4 / Long.BYTES));
      rows.set(7, 0, 42);
      slots.reserve((int) (BUDGET / 2 / Long.BYTES));
      assertEquals(BUDGET / 2, memory.spilledBytes());

      slots.pageInInsteadOf(rows);
      assertEquals(BUDGET / 2, memory.usedBytes());
      assertEquals(42, rows.get(7, 0));
    }
  }

  @Test
  void whatFitsNowhereIsRefusedAndCostsNothing() throws IOException {
    BudgetedMemory memory = new BudgetedMemory(BUDGET, new FileDisk(folder));
    Exception refusal = assertThrows(MemoryExhausted.class, () -> memory.allocate(1L << 58));
    assertTrue(refusal.toString().contains("is full"));
    assertEquals(0, memory.usedBytes() + memory.spilledBytes());
  }

  private static byte markOf(MemorySegment block) {
    return (byte) (block.byteSize() | 1);
  }
}
