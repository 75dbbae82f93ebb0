package org.accrete.runtime.state;

import java.lang.foreign.Arena;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.NativeMemory;

/** Memory whose every block has checksums, as if it were on disk. */
final class SpilledMemory implements Memory {
  @Override
  public MemoryBlock allocate(long bytes) {
    MemoryBlock block =
        new MemoryBlock(
            Arena.ofAuto().allocate(bytes + MemoryBlock.LINE_BYTES, Long.BYTES).asSlice(0, bytes));
    block.addChecksums(new NativeMemory().allocate(block.checksumBytes()), true);
    return block;
  }

  @Override
  public void free(MemoryBlock block) {}
}
