package org.accrete.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.accrete.client.api.HttpReply;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.Origin;
import org.accrete.control.api.Refusal;
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.HeapBudget;
import org.accrete.server.http.RequestHeap;
import org.accrete.server.identity.AddressBook;
import org.accrete.server.security.AllowedFolders;
import org.accrete.storage.local.BudgetedMemory;
import org.accrete.storage.local.FileDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetricsRouteTest {
  @TempDir Path folder;

  @Test
  void aTokenThatOnlyTheLeaderKnowsToBeRevokedIsRefused() {
    Refusal refusal = assertThrows(Refusal.class, () -> scrape(Refusal.Kind.UNAUTHENTICATED));
    assertEquals(Refusal.Kind.UNAUTHENTICATED, refusal.kind());
  }

  @Test
  void aNodeThatCannotHaveTheTokenCheckedSaysOnlyThat() throws IOException {
    String text = new String(scrape(Refusal.Kind.UNAVAILABLE).body(), UTF_8);
    assertEquals(
        List.of("accrete_cluster_answers 0.0"),
        text.lines().filter(line -> !line.startsWith("#")).toList());
  }

  private HttpReply scrape(Refusal.Kind verdict) throws IOException {
    HeapBudget heap = new HeapBudget(1 << 30);
    LocalNode node =
        new LocalNode(
            new NodeId("node:1"),
            AddressBook.UNMOVED,
            "",
            1,
            new BudgetedMemory(16 << 20, new FileDisk(folder)),
            heap,
            1,
            AllowedFolders.NONE,
            Optional::empty,
            () -> Duration.ZERO,
            CompletableFuture::new,
            () -> false);
    RouteTable routes = new RouteTable();
    new MetricsRoute(refusing(Refusal.Kind.UNAVAILABLE, verdict), node).addTo(routes);
    Origin revoked = Origin.of(new Caller("vera", false), 1);

    try (RequestHeap.Room room = new RequestHeap(heap, Duration.ZERO).open("vera")) {
      return routes.answer(revoked, "GET", "/metrics", new byte[0], room);
    }
  }

  /** Refuses for this reason, or for the other once it is shown the token. */
  private static ClusterService refusing(Refusal.Kind kind, Refusal.Kind verdict) {
    return (ClusterService)
        Proxy.newProxyInstance(
            MetricsRouteTest.class.getClassLoader(),
            new Class<?>[] {ClusterService.class},
            (_, method, _) ->
                method.getName().equals("from")
                    ? refusing(verdict, verdict)
                    : CompletableFuture.failedFuture(new Refusal(kind, "refused")));
  }
}
