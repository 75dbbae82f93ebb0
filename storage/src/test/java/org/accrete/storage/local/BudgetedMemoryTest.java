package org.accrete.storage.local;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.accrete.base.memory.MemoryExhausted;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BudgetedMemoryTest {
  private static final long BUDGET = 16 << 20;

  @TempDir Path folder;

  @Test
  void blocksAreZeroedAndApartWhetherFreshReusedOrSpilled() throws IOException {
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
      held.add(segment.fill((byte) 1));
      spilled |= memory.spilledBytes() > 0;
      assertTrue(memory.usedBytes() <= BUDGET);
      if (held.size() > 50) {
        memory.free(held.remove(random.nextInt(held.size())));
      }
    }
    assertTrue(spilled && memory.peakBytes() > BUDGET);
    assertEquals(List.of(), disk.list("spills"));
    held.forEach(memory::free);
    assertEquals(0, memory.usedBytes() + memory.spilledBytes());
  }

  @Test
  void pagesThatSpillShareFewFilesWhichGoWithThem() throws IOException {
    Spills spills = new Spills(new FileDisk(folder));
    List<MemorySegment> pages = new ArrayList<>();
    while (pages.size() < 256) {
      pages.add(spills.allocate(128 << 10));
    }
    assertEquals(2, spills.files());
    pages.forEach(page -> assertTrue(spills.free(page)));
    assertEquals(0, spills.files());
  }

  @Test
  void whatFitsNowhereIsRefusedAndCostsNothing() throws IOException {
    BudgetedMemory memory = new BudgetedMemory(BUDGET, new FileDisk(folder));
    Exception refusal = assertThrows(MemoryExhausted.class, () -> memory.allocate(1L << 58));
    assertTrue(refusal.toString().contains("is full"));
    assertEquals(0, memory.usedBytes() + memory.spilledBytes());
  }
}
