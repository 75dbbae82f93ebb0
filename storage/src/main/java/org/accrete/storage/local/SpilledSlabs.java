package org.accrete.storage.local;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.accrete.core.memory.MemoryBlock;

/**
 * Small blocks for which memory has no room. They are cut from slabs in the spill file, each of
 * which holds slots of one power of two, and they stay there until freed. Safe for any thread.
 */
final class SpilledSlabs {
  private static final int SLAB_BYTES = 256 << 10;

  private static final class Slab {
    final long address;
    final int slotBytes;
    final BitSet taken = new BitSet();

    Slab(long address, int slotBytes) {
      this.address = address;
      this.slotBytes = slotBytes;
    }
  }

  private final AddressRegion region;
  private final NavigableMap<Long, Slab> byAddress = new TreeMap<>();
  private final Map<Integer, SequencedSet<Slab>> withRoomBySlotBytes = new HashMap<>();

  SpilledSlabs(AddressRegion region) {
    this.region = region;
  }

  /** The address of zeros in the file, which begin and end with a line. */
  long allocate(int bytes) throws IOException {
    int slotBytes = Math.max(MemoryBlock.LINE_BYTES, 2 * Integer.highestOneBit(bytes - 1));
    long address = takeSlot(slotBytes);
    if (address == 0) {
      // The disk is never waited for with the lock held.
      return takeFirstSlot(new Slab(region.spill(SLAB_BYTES), slotBytes));
    }
    Libc.segment(address, slotBytes).fill((byte) 0);
    return address;
  }

  void free(MemorySegment block) {
    Slab slab;
    synchronized (this) {
      slab = byAddress.floorEntry(block.address()).getValue();
      slab.taken.clear((int) (block.address() - slab.address) / slab.slotBytes);
      if (!slab.taken.isEmpty()) {
        withRoom(slab.slotBytes).add(slab);
        return;
      }
      withRoom(slab.slotBytes).remove(slab);
      byAddress.remove(slab.address);
    }
    region.free(Libc.segment(slab.address, SLAB_BYTES));
  }

  /** Gives 0 if no slab has one. */
  private synchronized long takeSlot(int slotBytes) {
    SequencedSet<Slab> slabs = withRoom(slotBytes);
    if (slabs.isEmpty()) {
      return 0;
    }
    Slab slab = slabs.getFirst();
    int slot = slab.taken.nextClearBit(0);
    slab.taken.set(slot);
    if (slab.taken.cardinality() == SLAB_BYTES / slotBytes) {
      slabs.remove(slab);
    }
    return slab.address + (long) slot * slotBytes;
  }

  private synchronized long takeFirstSlot(Slab fresh) {
    fresh.taken.set(0);
    byAddress.put(fresh.address, fresh);
    withRoom(fresh.slotBytes).add(fresh);
    return fresh.address;
  }

  private SequencedSet<Slab> withRoom(int slotBytes) {
    return withRoomBySlotBytes.computeIfAbsent(slotBytes, _ -> new LinkedHashSet<>());
  }
}
