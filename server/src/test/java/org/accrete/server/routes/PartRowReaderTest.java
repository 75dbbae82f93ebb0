package org.accrete.server.routes;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.Refusal;
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.storage.PartLease;
import org.accrete.core.table.Part;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartRowReaderTest {
  private static final Part PART = new Part(1, 0, 0, 10, 1 << 16, 0);

  /** Compiled code may throw a mapping's error late, so the read is in a JVM that compiles none. */
  @Test
  void aMappedFileThatCannotBeReadIsSuspectedAndReadAgain(@TempDir Path folder) throws Exception {
    Process reader =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xint",
                "-cp",
                System.getProperty("java.class.path"),
                PartRowReaderTest.class.getName(),
                folder.toString())
            .redirectErrorStream(true)
            .start();
    String output = reader.inputReader().readAllAsString();
    assertEquals(0, reader.waitFor(), output);
  }

  public static void main(String[] arguments) throws Exception {
    readAFileThatIsCutShort(Path.of(arguments[0]));
  }

  @SuppressWarnings("NullAway") // No other node is asked.
  private static void readAFileThatIsCutShort(Path folder) throws Exception {
    Path file = Files.write(folder.resolve("part"), new byte[(int) PART.bytes()]);
    List<Object> suspected = new ArrayList<>();
    try (Arena arena = Arena.ofShared();
        FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      PartLease cut =
          new PartLease(
              channel.map(FileChannel.MapMode.READ_ONLY, 0, PART.bytes(), arena), () -> {});
      channel.truncate(0);
      ClusterService service =
          LoneRoutes.leader((_, method, arguments) ->
              switch (method.getName()) {
                case "holders" -> List.of();
                case "suspect" -> suspected.add(arguments[0]);
                default ->
                    suspected.isEmpty()
                        ? CompletableFuture.completedFuture(cut)
                        : CompletableFuture.failedFuture(Refusal.unavailable("being copied"));
              });
      var reader =
          new PartRowReader(service, new HeapBudget(1 << 20), new NodeId("a:1"), null, null);
      var range = new PartRowReader.Range(PartGroup.of(PART), 0, 1, 1, 0);
      assertEquals(
          "being copied", assertThrows(Refusal.class, () -> reader.read(range)).getMessage());
    }
    assertEquals(List.of(PART), suspected);
  }
}
