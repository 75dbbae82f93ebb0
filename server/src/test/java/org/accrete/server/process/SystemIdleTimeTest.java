package org.accrete.server.process;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SystemIdleTimeTest {
  @TempDir Path proc;

  @Test
  void onlyTheAllowedProcessorsCountAndTheyMayChange() throws IOException {
    SystemIdleTime time = new SystemIdleTime(proc);
    show("0,2-3", 100, 7);
    assertEquals(Optional.of(new SystemIdleTime.Totals(3, 0, 0)), time.read());
    show("0,2-3", 110, 8);
    assertEquals(Optional.of(new SystemIdleTime.Totals(3, 300_000_000, 30_000_000)), time.read());
    show("1", 120, 8);
    assertEquals(Optional.of(new SystemIdleTime.Totals(1, 300_000_000, 30_000_000)), time.read());
    show("1", 130, 8);
    assertEquals(Optional.of(new SystemIdleTime.Totals(1, 400_000_000, 30_000_000)), time.read());
  }

  @Test
  void aSystemWithoutCountersSaysNothing() throws IOException {
    assertEquals(Optional.empty(), new SystemIdleTime(proc).read());
    show("0-3", 0, 0);
    assertEquals(Optional.empty(), new SystemIdleTime(proc).read());
  }

  private void show(String allowed, long idle, long ioWait) throws IOException {
    Files.createDirectories(proc.resolve("self"));
    Files.writeString(
        proc.resolve("self/status"), "Name:\tjava\nCpus_allowed_list:\t" + allowed + "\n");
    StringBuilder stat = new StringBuilder("cpu  9 9 9 9 9 9 9 9 0 0\n");
    for (int number = 0; number < 4; number++) {
      stat.append("cpu%d 1 2 3 %d %d 0 0 0 0 0\n".formatted(number, idle, ioWait));
    }
    Files.writeString(proc.resolve("stat"), stat + "intr 1 2 3\n");
  }
}
