package org.accrete.storage.local;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class AddressRegionTest {
  private static final long PAGE = Libc.HUGE_PAGE_BYTES;
  private static final long LIMIT = 8 * PAGE;

  private static final int MAPPINGS = 8;

  private final AddressRegion region;

  AddressRegionTest(@TempDir Path folder) throws IOException {
    region = new AddressRegion(4 * LIMIT, new FileDisk(folder), MAPPINGS);
  }

  @Test
  void blocksThatSharePagesTradePlacesWithinTheLimit() throws IOException {
    List<MemorySegment> blocks = IntStream.range(0, 16).mapToObj(_ -> allocate(PAGE / 2)).toList();
    MemorySegment spilled = Libc.segment(region.spill(PAGE), PAGE).fill((byte) 2);
    region.pageIn(spilled, LIMIT);
    assertEquals(PAGE, region.bytesInFile());
    region.pageOut(blocks.get(1));
    region.free(blocks.get(4));
    region.pageIn(spilled, LIMIT);
    assertEquals(PAGE / 2, region.bytesInFile());
    assertEquals(LIMIT, region.residentBytes());
    assertEquals(2, spilled.get(JAVA_BYTE, PAGE - 1));
    assertEquals(-1, blocks.get(1).mismatch(blocks.get(5)));
  }

  @Test
  void pagingStopsShortOfTheLimitOnMappings() {
    List<MemorySegment> blocks = IntStream.range(0, 16).mapToObj(_ -> allocate(PAGE / 2)).toList();
    IntStream.range(0, 8).forEach(index -> region.pageOut(blocks.get(2 * index + 1)));
    assertEquals(MAPPINGS / 2 * PAGE / 2, region.bytesInFile());
  }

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
