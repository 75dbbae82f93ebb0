package org.accrete.server.process;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.accrete.storage.local.FileDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

class MeteredDiskTest {
  @Test
  void everyCallThatCanHangIsTimed(@TempDir Path folder) throws Throwable {
    MeteredDisk disk = new MeteredDisk(new FileDisk(folder));
    MemorySegment bytes = MemorySegment.ofArray(new byte[10]);
    List<Executable> calls =
        List.of(
            () -> disk.write("parts/a", 0, bytes),
            () -> disk.sync("parts/a"),
            () -> disk.read("parts/a", 0, bytes),
            () -> disk.readUncached("parts/a", 0, bytes),
            () -> disk.rename("parts/a", "parts/b"),
            () -> disk.map("parts/b"),
            () -> disk.size("parts/b"),
            () -> disk.revision("parts/b"),
            () -> disk.list("parts"),
            disk::freeBytes,
            () -> disk.delete("parts/b"));
    List<Integer> untimed = new ArrayList<>();
    for (Executable call : calls) {
      long before = disk.activity().busyNanos();
      call.execute();
      if (disk.activity().busyNanos() == before) {
        untimed.add(calls.indexOf(call));
      }
    }
    assertEquals(List.of(), untimed);
  }
}
