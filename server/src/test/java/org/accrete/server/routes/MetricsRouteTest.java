package org.accrete.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.accrete.client.api.HttpReply;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.Origin;
import org.accrete.control.api.Refusal;
import org.accrete.core.memory.HeapBudget;
import org.accrete.server.http.RequestHeap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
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

  /** A leader that says "working" keeps a request alive for as long as it likes. */
  @Test
  @Timeout(20)
  void aLeaderThatNeverAnswersIsNotWaitedFor() throws IOException {
    ClusterService silent =
        LoneRoutes.leader((self, method, _) ->
            method.getName().equals("from") ? self : new CompletableFuture<>());
    String text = new String(scrape(silent, Duration.ofMillis(1)).body(), UTF_8);
    assertTrue(text.contains("accrete_cluster_answers 0.0"), text);
  }

  private HttpReply scrape(Refusal.Kind verdict) throws IOException {
    return scrape(refusing(Refusal.Kind.UNAVAILABLE, verdict), MetricsRoute.PATIENCE);
  }

  private HttpReply scrape(ClusterService leader, Duration patience) throws IOException {
    HeapBudget heap = new HeapBudget(1 << 30);
    LocalNode node = LoneRoutes.node(folder, heap);
    RouteTable routes = new RouteTable();
    new MetricsRoute(leader, node, patience).addTo(routes);
    Origin revoked = Origin.of(new Caller("vera", false), 1);

    try (RequestHeap.Room room = new RequestHeap(heap, Duration.ZERO).open("vera")) {
      return routes.answer(revoked, "GET", "/metrics", new byte[0], room, () -> true);
    }
  }

  /** Refuses for this reason, or for the other once it is shown the token. */
  private static ClusterService refusing(Refusal.Kind kind, Refusal.Kind verdict) {
    return LoneRoutes.leader((_, method, _) ->
        method.getName().equals("from")
            ? refusing(verdict, verdict)
            : CompletableFuture.failedFuture(new Refusal(kind, "refused")));
  }
}
