package org.accrete.storage.local;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class RegionTest {
  private static final long PAGE = Libc.HUGE_PAGE_BYTES;
  private static final long LIMIT = 8 * PAGE;

  private final Region region = Region.reserve(4 * LIMIT).orElseThrow();

  @Test
  void freedNeighboursMakeRoomForALargerBlock() {
    List<MemorySegment> blocks = IntStream.range(0, 16).mapToObj(_ -> allocate(PAGE / 2)).toList();
    assertEquals(0, region.allocate(PAGE / 2, LIMIT));
    blocks.forEach(region::free);
    assertEquals(blocks.getFirst().address(), allocate(LIMIT).address());
  }

  @Test
  void scatteredFreePagesAreTradedForFreshOnes() {
    List<MemorySegment> blocks = IntStream.range(0, 8).mapToObj(_ -> allocate(PAGE)).toList();
    IntStream.of(0, 2, 4, 6).forEach(index -> region.free(blocks.get(index)));
    allocate(4 * PAGE);
    assertEquals(LIMIT, region.residentBytes());
    assertEquals(1, blocks.get(1).get(JAVA_BYTE, 0));
  }

  @Test
  void onlyPagesThatStayIdleAreReleased() {
    region.free(allocate(LIMIT));
    region.releaseIdlePages();
    MemorySegment kept = allocate(PAGE);
    region.releaseIdlePages();
    assertEquals(PAGE, region.residentBytes());
    assertEquals(1, kept.get(JAVA_BYTE, 0));
    allocate(PAGE);
  }

  @Test
  void aSecondFreeIsCaught() {
    MemorySegment block = allocate(PAGE);
    region.free(block);
    assertThrows(IllegalStateException.class, () -> region.free(block));
  }

  private MemorySegment allocate(long bytes) {
    long address = region.allocate(bytes, LIMIT);
    assertNotEquals(0, address);
    MemorySegment block = Libc.segment(address, bytes);
    assertEquals(-1, block.mismatch(MemorySegment.ofArray(new byte[(int) bytes])));
    return block.fill((byte) 1);
  }
}
