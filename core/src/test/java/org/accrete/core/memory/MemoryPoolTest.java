package org.accrete.core.memory;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
  private static final long CAPACITY = 4800;

  private static final class SmallMemory implements Memory, Pager {
    @Override
    public MemoryBlock allocate(long bytes) {
      return new NativeMemory().allocate(bytes);
    }

    @Override
    public void free(MemoryBlock block) {}

    @Override
    public Pager pager() {
      return this;
    }

    @Override
    public boolean isUnderPressure() {
      return false;
    }

    @Override
    public long capacityBytes() {
      return CAPACITY;
    }

    @Override
    public void pageIn(MemoryBlock block) {}

    @Override
    public void pageOut(MemoryBlock block) {}

    @Override
    public void prefetch(MemoryBlock block) {}
  }

  private final MemoryPool pool = MemoryPool.of(new SmallMemory());

  private MemoryPool stageOf(String analyst) {
    return pool.ofAnalyst(analyst).child();
  }

  @Test
  void aBranchCountsWhatIsAllocatedBelowIt() {
    MemoryPool stage = stageOf("ann");
    MemoryPool worker = stage.child();
    MemoryBlock block = worker.allocate(80);
    stage.child().allocate(16);
    stageOf("bob").allocate(8);
    assertEquals(List.of(80L, 96L, 104L), List.of(worker.bytes(), stage.bytes(), pool.bytes()));
    worker.free(block);
    assertEquals(16, pool.ofAnalyst("ann").bytes());
  }

  @Test
  void aHolderThatIsAloneMayTakeHalf() {
    Reservation holder = stageOf("ann").reserve();
    assertTrue(holder.tryResize(CAPACITY / 2));
    assertFalse(holder.tryResize(CAPACITY / 2 + 1));
    assertFalse(holder.isOverShare());
  }

  @Test
  void holdersThatFlushInPlaceTakeThreeQuartersAndFlushOneAtATime() {
    MemoryPool stage = stageOf("ann");
    Reservation first = stage.reserve();
    Reservation second = stage.reserve();
    stage.allocate(CAPACITY * 3 / 4);
    first.resize(CAPACITY / 4);
    second.resize(CAPACITY / 2);
    assertFalse(first.isFarOverShare());

    first.add(1);
    assertTrue(first.isFarOverShare());
    first.close();
    assertFalse(second.isFarOverShare());

    stageOf("bob").allocate(CAPACITY / 8 + 8);
    assertTrue(second.isFarOverShare());
  }

  @Test
  void aLatecomerGetsItsShareAndTheOtherMustFlush() {
    Reservation first = stageOf("ann").reserve();
    Reservation second = stageOf("bob").reserve();
    first.resize(CAPACITY / 2);
    assertFalse(second.tryResize(CAPACITY / 8 + 1));
    assertTrue(second.tryResize(CAPACITY / 8));
    assertTrue(first.isOverShare());
    assertFalse(second.isOverShare());
    first.close();
    assertTrue(second.tryResize(CAPACITY / 2));
  }

  @Test
  void manyStagesGainTheirAnalystNothing() {
    List<Reservation> many = Stream.generate(() -> stageOf("ann").reserve()).limit(6).toList();
    Reservation single = stageOf("bob").reserve();
    many.forEach(each -> each.resize(1));
    single.resize(1);
    assertEquals(CAPACITY / 8, single.shareBytes());
    assertEquals(CAPACITY / 8 / 6, many.getFirst().shareBytes());
  }

  @Test
  void whatCannotFlushLeavesOnlyTheGuaranteedQuarter() {
    stageOf("ann").allocate(CAPACITY);
    Reservation holder = stageOf("bob").reserve();
    assertTrue(holder.tryResize(CAPACITY / 4));
    assertFalse(holder.tryResize(CAPACITY / 4 + 1));
  }
}
