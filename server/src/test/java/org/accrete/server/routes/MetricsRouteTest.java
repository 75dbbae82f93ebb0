package org.accrete.server.routes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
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
  @Test
  void aTokenThatOnlyTheLeaderKnowsToBeRevokedIsRefused(@TempDir Path folder) throws IOException {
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
    new MetricsRoute(refusing(Refusal.Kind.UNAVAILABLE), node).addTo(routes);
    Origin revoked = Origin.of(new Caller("vera", false), 1);

    try (RequestHeap.Room room = new RequestHeap(heap, Duration.ZERO).open("vera")) {
      Refusal refusal =
          assertThrows(
              Refusal.class, () -> routes.answer(revoked, "GET", "/metrics", new byte[0], room));
      assertEquals(Refusal.Kind.UNAUTHENTICATED, refusal.kind());
    }
  }

  /** Refuses for this reason, or as unauthenticated once it is shown the token. */
  private static ClusterService refusing(Refusal.Kind kind) {
    return (ClusterService)
        Proxy.newProxyInstance(
            MetricsRouteTest.class.getClassLoader(),
            new Class<?>[] {ClusterService.class},
            (_, method, _) ->
                method.getName().equals("from")
                    ? refusing(Refusal.Kind.UNAUTHENTICATED)
                    : CompletableFuture.failedFuture(new Refusal(kind, "refused")));
  }
}
