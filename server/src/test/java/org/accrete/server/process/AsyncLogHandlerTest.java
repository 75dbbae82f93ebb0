package org.accrete.server.process;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AsyncLogHandlerTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aStuckDiskHoldsUpNobodyAndLosesNoLine() {
    CompletableFuture<String> disk = new CompletableFuture<>();
    List<String> written = new CopyOnWriteArrayList<>();
    AsyncLogHandler handler =
        new AsyncLogHandler(
            new StreamHandler() {
              @Override
              public synchronized void publish(LogRecord line) {
                written.add(disk.join() + line.getMessage());
              }
            });
    handler.publish(new LogRecord(Level.INFO, "first"));
    handler.publish(new LogRecord(Level.WARNING, "second"));
    disk.complete("");
    handler.close();
    assertEquals(List.of("first", "second"), written);
  }
}
