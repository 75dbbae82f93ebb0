package org.accrete.storage.local;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Memory that is backed by nameless files, so the kernel can write it out and take the pages back.
 * A crash leaves nothing behind. Safe for any thread.
 */
final class Spills {
  private static final String FOLDER = "spills";

  /** Linux allows a process 65,530 mappings, and the JVM dies if it cannot have one. */
  private static final int MAX_FILES = 32_768;

  /** Small blocks share files of this size, or they would soon use up the mappings. */
  private static final long SHARED_BYTES = 16 << 20;

  private static final long SMALL_BYTES = SHARED_BYTES / 4;

  private final FileDisk disk;
  private final NavigableMap<Long, SpillFile> byAddress = new TreeMap<>();

  /** Files that have not refused a block since they last got one back. */
  private final Set<SpillFile> roomy = new LinkedHashSet<>();

  private final AtomicLong serial = new AtomicLong();
  private final AtomicLong bytes = new AtomicLong();

  Spills(FileDisk disk) {
    this.disk = disk;
  }

  long bytes() {
    return bytes.get();
  }

  MemorySegment allocate(long size) throws IOException {
    long address = size < SMALL_BYTES ? cutFromShared(size) : 0;
    if (address == 0) {
      if (files() >= MAX_FILES) {
        throw new IOException("it already has " + MAX_FILES + " spill files; raise --memory");
      }
      String name = FOLDER + "/" + serial.incrementAndGet();
      SpillFile file = new SpillFile(disk, name, size < SMALL_BYTES ? SHARED_BYTES : size);
      address = file.cut(size);
      add(file);
    }
    bytes.addAndGet(size);
    // The same class and scope as every other allocation, so that compiled loops stay valid.
    return Libc.segment(address, size);
  }

  /** Says false, and does nothing, if the segment is not a spill. */
  boolean free(MemorySegment segment) {
    SpillFile file;
    synchronized (this) {
      Map.Entry<Long, SpillFile> below = byAddress.floorEntry(segment.address());
      if (below == null || !below.getValue().holds(segment)) {
        return false;
      }
      file = below.getValue();
      bytes.addAndGet(-segment.byteSize());
      if (!file.giveBack(segment)) {
        roomy.add(file);
        return true;
      }
      byAddress.remove(file.address);
      roomy.remove(file);
    }
    file.close();
    return true;
  }

  synchronized int files() {
    return byAddress.size();
  }

  private synchronized void add(SpillFile file) {
    byAddress.put(file.address, file);
    roomy.add(file);
  }

  private synchronized long cutFromShared(long size) {
    for (Iterator<SpillFile> files = roomy.iterator(); files.hasNext(); ) {
      long address = files.next().cut(size);
      if (address != 0) {
        return address;
      }
      files.remove();
    }
    return 0;
  }
}
