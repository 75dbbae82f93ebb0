package org.accrete.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.accrete.core.table.Checksums;
import org.accrete.core.table.Part;
import org.accrete.storage.files.PartFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpareCopiesTest {
  @TempDir Path folder;

  @Test
  void aLargeCopyLeavesTheCacheAfterAWhileUnlessTheNodeOwnsIt() throws IOException {
    StorageCluster cluster = new StorageCluster(folder, 1, "a", "b");
    cluster.place(0, 1);
    Part small = cluster.invent(1_000);
    cluster.await(cluster.publish(0, small));
    MemorySegment bytes = MemorySegment.ofArray(new byte[8 << 20]);
    Part large = new Part(small.table(), 0, 1, 1, bytes.byteSize(), Checksums.of(bytes));
    for (var node : cluster.members) {
      cluster.await(node.storage.copyTo(List.of(node.id), large, bytes));
    }

    cluster.runFor(5);
    assertEquals(Set.of(), cluster.node(1).disk.uncached);
    cluster.runFor(10);
    assertEquals(Set.of(PartFiles.name(large)), cluster.node(1).disk.uncached);
    assertEquals(Set.of(), cluster.node(0).disk.uncached);
  }
}
