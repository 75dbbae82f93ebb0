package org.accrete.storage.local;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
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
import org.accrete.core.memory.CorruptSpill;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.MemoryExhausted;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.memory.Rows;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BudgetedMemoryTest {
  private static final long BUDGET = 16 << 20;

  @TempDir Path folder;

  @Test
  void blocksAreZeroedAndApartWhetherFreshReusedSpilledOrMoved() throws IOException {
    FileDisk disk = new FileDisk(folder);
    BudgetedMemory memory = new BudgetedMemory(BUDGET, disk);
    Random random = new Random(1);
    List<MemoryBlock> held = new ArrayList<>();
    boolean spilled = false;
    for (int round = 0; round < 1000; round++) {
      int bytes = random.nextInt(1 << random.nextInt(24));
      MemoryBlock block = memory.allocate(bytes);
      assertArrayEquals(new byte[bytes], block.read(0, bytes));
      assertEquals(0, block.unverified().address() % Long.BYTES);
      held.add(mark(block));
      memory.pageOut(held.get(random.nextInt(held.size())));
      memory.pageIn(held.get(random.nextInt(held.size())));
      spilled |= memory.spilledBytes() > 0;
      assertTrue(memory.usedBytes() <= BUDGET);
      if (held.size() > 50) {
        MemoryBlock old = held.remove(random.nextInt(held.size()));
        assertMarked(old);
        memory.free(old);
      }
    }
    assertTrue(spilled && memory.peakBytes() > BUDGET);
    assertEquals(List.of(), disk.list("spills"));
    held.forEach(memory::free);
    assertEquals(0, memory.usedBytes() + memory.spilledBytes());
  }

  @Test
  void aLoanCountsAsUnusedAndIsRecalledBeforeAnythingSpills() throws IOException {
    BudgetedMemory memory = new BudgetedMemory(BUDGET, new FileDisk(folder));
    List<MemoryBlock> cache = new ArrayList<>();
    cache.add(memory.borrow(BUDGET / 2, () -> memory.giveBack(cache.removeLast())).orElseThrow());
    assertEquals(0, memory.usedBytes());
    assertTrue(memory.borrow(BUDGET / 2, () -> {}).isEmpty());

    memory.allocate(BUDGET / 4);
    assertEquals(1, cache.size());
    memory.allocate(BUDGET / 2);

    assertEquals(List.of(), cache);
    assertEquals(0, memory.spilledBytes());
  }

  @Test
  void coldBlocksLeaveRoomForOthersAndGetTheirsBackOnceFreed() throws IOException {
    BudgetedMemory memory = new BudgetedMemory(BUDGET, new FileDisk(folder));
    List<MemoryBlock> cold = new ArrayList<>();
    while (memory.spilledBytes() < BUDGET) {
      cold.add(memory.allocateCold(BUDGET / 64));
    }
    assertFalse(memory.allocate(BUDGET / 8).hasChecksums());

    cold.forEach(memory::free);
    assertFalse(memory.allocateCold(BUDGET / 2).hasChecksums());
  }

  @Test
  void onASmallNodeThatHasSpilledColdBlocksLeaveRoomForFlushes() throws IOException {
    BudgetedMemory memory = new BudgetedMemory(32 << 20, new FileDisk(folder));
    assertTrue(memory.allocateCold(32 << 20).hasChecksums());
    for (int block = 0; block < 32; block++) {
      memory.allocateCold(1 << 20);
    }
    assertFalse(memory.allocate(20 << 20).hasChecksums());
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
      long checksumBytes = rows.bytes() / 16;
      assertTrue(
          Math.abs(BUDGET / 2 + checksumBytes / 2 - memory.usedBytes()) <= checksumBytes / 2);
      assertEquals(42, rows.get(7, 0));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 1 << 20, 1 << 25})
  void aBlockThatWasBornInTheFileIsVerified(int bytes) throws IOException {
    BudgetedMemory memory = new BudgetedMemory(BUDGET, new FileDisk(folder));
    while (memory.spilledBytes() == 0) {
      memory.allocate(1000);
    }
    MemoryBlock block = mark(memory.allocate(bytes));
    assertMarked(block);
    block.unverified().set(JAVA_BYTE, bytes - 1, (byte) 0);
    assertThrows(CorruptSpill.class, () -> block.getInt(bytes - Integer.BYTES));
  }

  @Test
  void aBlockThatWasDamagedWhilePagedOutStaysUnreadable() throws IOException {
    BudgetedMemory memory = new BudgetedMemory(BUDGET, new FileDisk(folder));
    MemoryBlock block = mark(memory.allocate(1 << 20));
    memory.pageOut(block);
    block.unverified().set(JAVA_BYTE, 5000, (byte) 0);
    assertThrows(CorruptSpill.class, () -> block.getLong(5000));
    assertThrows(CorruptSpill.class, () -> memory.pageIn(block));
    assertThrows(CorruptSpill.class, () -> block.getLong(5000));
    memory.free(block);
    assertEquals(0, memory.usedBytes() + memory.spilledBytes());
  }

  @Test
  void smallBlocksStayWithinTheBudgetToo() throws IOException {
    BudgetedMemory memory = new BudgetedMemory(BUDGET, new FileDisk(folder));
    Random random = new Random(1);
    List<MemoryBlock> held = new ArrayList<>(List.of(memory.allocate(memory.capacityBytes() / 2)));
    mark(held.getFirst());
    while (held.size() < 4000) {
      MemoryBlock block = memory.allocate(random.nextInt(300, 30_000));
      assertArrayEquals(new byte[(int) block.size()], block.read(0, (int) block.size()));
      held.add(mark(block));
      if (random.nextInt(3) == 0) {
        memory.free(held.remove(random.nextInt(1, held.size())));
      }
      assertTrue(memory.usedBytes() <= BUDGET);
    }
    held.forEach(BudgetedMemoryTest::assertMarked);
    held.forEach(memory::free);
    assertEquals(0, memory.usedBytes() + memory.spilledBytes());
  }

  @Test
  void whatFitsNowhereIsRefusedAndCostsNothing() throws IOException {
    BudgetedMemory memory = new BudgetedMemory(BUDGET, new FileDisk(folder));
    Exception refusal = assertThrows(MemoryExhausted.class, () -> memory.allocate(1L << 58));
    assertTrue(refusal.toString().contains("is full"));
    assertEquals(0, memory.usedBytes() + memory.spilledBytes());
  }

  private static MemoryBlock mark(MemoryBlock block) {
    block.write(0, MemorySegment.ofArray(marksOf(block)));
    return block;
  }

  private static void assertMarked(MemoryBlock block) {
    assertArrayEquals(marksOf(block), block.read(0, (int) block.size()));
  }

  private static byte[] marksOf(MemoryBlock block) {
    byte[] marks = new byte[(int) block.size()];
    Arrays.fill(marks, (byte) (block.size() | 1));
    return marks;
  }
}
