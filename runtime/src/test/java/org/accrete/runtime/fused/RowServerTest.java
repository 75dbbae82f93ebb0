package org.accrete.runtime.fused;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.accrete.core.columns.Type;
import org.accrete.core.env.Agent;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.storage.PartStorage;
import org.accrete.core.table.Part;
import org.accrete.runtime.port.RuntimeLimits;
import org.junit.jupiter.api.Test;

/** One thread brings all of a node's frames of small queries, so no disk may hold it up. */
class RowServerTest {
  private static final NodeId PEER = new NodeId("node:2");

  private final List<Agent> agents = new ArrayList<>();
  private int opened;
  private int replies;

  private final RowServer server =
      new RowServer(
          new FusedContext(
              new NodeId("node:1"),
              new RuntimeLimits(1, 4, 1, 1, 1, 1, 1, 1, 1 << 30),
              fake(
                  Scheduler.class,
                  (_, method, arguments) -> {
                    if (method.getName().equals("nanos")) {
                      return 0L;
                    }
                    agents.add((Agent) arguments[1]);
                    return (Runnable) () -> {};
                  }),
              (_, _, _) -> replies++,
              new NativeMemory(),
              new HeapBudget(1 << 30),
              fake(
                  PartStorage.class,
                  (_, _, _) -> {
                    opened++;
                    return CompletableFuture.completedFuture(Optional.empty());
                  }),
              () -> 0,
              Optional::empty));

  @Test
  void onlyItsOwnThreadTouchesTheDisk() {
    ask();
    assertEquals(0, opened);
    runAgents();
    assertEquals(List.of(1, 1), List.of(opened, replies));
  }

  @Test
  void readsAreDroppedWhileThatThreadIsStuck() {
    for (int read = 0; read < 5_000; read++) {
      ask();
    }
    runAgents();
    assertEquals(1_024, replies);
    ask();
    runAgents();
    assertEquals(1_025, replies);
  }

  private void ask() {
    var files = new FusedMessage.PartitionKeys(List.of(new Part(1, 0, 0, 1, 8, 0)), 0);
    server.serve(
        PEER,
        List.of(
            new FusedMessage.Read(
                1, List.of(0), List.of(Type.NUMBER), List.of(files), Optional.empty(), 1)));
  }

  private void runAgents() {
    while (agents.stream().mapToInt(Agent::step).sum() > 0) {
      // Each step takes some of the reads, and none adds any.
    }
  }

  private static <T> T fake(Class<T> type, InvocationHandler answers) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, answers));
  }
}
