package org.accrete.server.routes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.Refusal;
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.table.Part;
import org.junit.jupiter.api.Test;

class PartRowReaderTest {
  private static final Part PART = new Part(1, 0, 0, 10, 1 << 16, 0);

  /** The JVM may throw a real mapping's error late, so the test throws one itself. */
  @Test
  @SuppressWarnings("NullAway") // No other node is asked.
  void aMappedFileThatCannotBeReadIsSuspectedAndReadAgain() {
    List<Object> suspected = new ArrayList<>();
    ClusterService service =
        LoneRoutes.leader((_, method, arguments) ->
            switch (method.getName()) {
              case "holders" -> List.of();
              case "suspect" -> suspected.add(arguments[0]);
              default -> {
                if (suspected.isEmpty()) {
                  throw new InternalError("a fault occurred in an unsafe memory access operation");
                }
                yield CompletableFuture.failedFuture(Refusal.unavailable("being copied"));
              }
            });
    var reader = new PartRowReader(service, new HeapBudget(1 << 20), new NodeId("a:1"), null, null);
    var range = new PartRowReader.Range(PartGroup.of(PART), 0, 1, 1, 0);
    assertEquals(
        "being copied", assertThrows(Refusal.class, () -> reader.read(range)).getMessage());
    assertEquals(List.of(PART), suspected);
  }
}
