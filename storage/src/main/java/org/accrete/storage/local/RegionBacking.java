package org.accrete.storage.local;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;

/**
 * What stands behind each unit of a {@link AddressRegion}: nothing yet, memory, or the {@link
 * SpillFile}. Not safe for several threads.
 *
 * <p>Memory comes in huge pages. So once a page is <em>open</em>, every unit of it that does not
 * show the file is counted as resident.
 */
final class RegionBacking {
  static final long UNIT_BYTES = 32 << 10;
  static final int UNITS_PER_PAGE = (int) (Libc.HUGE_PAGE_BYTES / UNIT_BYTES);

  final SpillFile file;
  private final long base;
  private final BitSet openPages = new BitSet();
  private final BitSet spilledUnits = new BitSet();

  /** Each change from memory to file takes a mapping, and the JVM dies if it cannot have one. */
  private final long mostBorders;

  private long borders;
  private long residentUnits;

  RegionBacking(long base, FileDisk disk, long mostBorders) {
    this.base = base;
    this.mostBorders = mostBorders;
    file = new SpillFile(disk, base);
  }

  long residentUnits() {
    return residentUnits;
  }

  BitSet openPages() {
    return (BitSet) openPages.clone();
  }

  BitSet resident() {
    // A page has as many units as a word has bits.
    long[] pages = new long[openPages.length()];
    openPages.stream().forEach(page -> pages[page] = -1);
    BitSet units = BitSet.valueOf(pages);
    units.andNot(spilledUnits);
    return units;
  }

  boolean isOpen(int page) {
    return openPages.get(page);
  }

  boolean isSpilled(int unit) {
    return spilledUnits.get(unit);
  }

  boolean anySpilled(int from, int to) {
    return !spilledUnits.get(from, to).isEmpty();
  }

  /** Whether there are mappings to spare for having these units in the file, or in memory. */
  boolean mayBecome(boolean spilled, int from, int to) {
    int after =
        (from > 0 && isSpilled(from - 1) != spilled ? 1 : 0) + (isSpilled(to) != spilled ? 1 : 0);
    return borders < mostBorders || after <= bordersAround(from, to);
  }

  /** How many more units would be resident if these were. */
  long costOf(int from, int to) {
    return closedPages(from, to) * UNITS_PER_PAGE + spilledUnits.get(from, to).cardinality();
  }

  /** Units that showed the file become zeros; if there are any, all of these do. */
  void useMemory(int from, int to) {
    if (anySpilled(from, to)) {
      Libc.renew(base + from * UNIT_BYTES, (to - from) * UNIT_BYTES);
    }
    note(false, from, to);
  }

  void useFile(int from, int to) throws IOException {
    if (!mayBecome(true, from, to)) {
      throw new IOException("it has too many mappings; raise vm.max_map_count or --memory");
    }
    file.map(segment(from, to));
    note(true, from, to);
  }

  /** Gives back a page that holds no block, unless that would take a mapping too many. */
  void close(int page) {
    int from = page * UNITS_PER_PAGE;
    int to = from + UNITS_PER_PAGE;
    if (mayBecome(false, from, to)) {
      Libc.renew(base + from * UNIT_BYTES, Libc.HUGE_PAGE_BYTES);
      note(false, from, to);
      openPages.clear(page);
      residentUnits -= UNITS_PER_PAGE;
    }
  }

  MemorySegment segment(int from, int to) {
    return Libc.segment(base + from * UNIT_BYTES, (to - from) * UNIT_BYTES);
  }

  private void note(boolean spilled, int from, int to) {
    residentUnits += costOf(from, to) - (spilled ? to - from : 0);
    openPages.set(from / UNITS_PER_PAGE, Math.ceilDiv(to, UNITS_PER_PAGE));
    borders -= bordersAround(from, to);
    spilledUnits.set(from, to, spilled);
    borders += bordersAround(from, to);
  }

  private long closedPages(int from, int to) {
    int fromPage = from / UNITS_PER_PAGE;
    int toPage = Math.ceilDiv(to, UNITS_PER_PAGE);
    return (long) toPage - fromPage - openPages.get(fromPage, toPage).cardinality();
  }

  private int bordersAround(int from, int to) {
    int start = Math.max(0, from - 1);
    BitSet differences = spilledUnits.get(start, to);
    differences.xor(spilledUnits.get(start + 1, to + 1));
    return differences.cardinality();
  }
}
