package org.accrete.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.accrete.control.api.Caller;
import org.accrete.control.api.Origin;
import org.accrete.control.api.Refusal;
import org.accrete.core.memory.HeapBudget;
import org.accrete.server.http.RequestHeap;
import org.junit.jupiter.api.Test;

class RouteTableTest {
  private static final String TARGET = "/blocks/0?crc32=" + 0xCBF43926L;

  @Test
  void aBodyThatWasDamagedOnItsWayReachesNoRouteAndIsSentAgain() {
    List<String> loaded = new ArrayList<>();
    RouteTable routes = new RouteTable();
    routes.add("POST", "/blocks/{block}", request -> loaded.add(new String(request.body(), UTF_8)));
    Origin origin = Origin.of(Caller.OPERATOR, 0);
    try (RequestHeap.Room room =
        new RequestHeap(new HeapBudget(1 << 30), Duration.ZERO).open("vera")) {
      Refusal refusal =
          assertThrows(
              Refusal.class,
              () ->
                  routes.answer(
                      origin, "POST", TARGET, "123456788".getBytes(UTF_8), room, () -> true));
      assertTrue(refusal.kind().isWorthRepeating());
      routes.answer(origin, "POST", TARGET, "123456789".getBytes(UTF_8), room, () -> true);
    }
    assertEquals(List.of("123456789"), loaded);
  }
}
