package org.accrete.core.routing;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.accrete.core.env.Network;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RouterTest {
  private static final RoutingPolicy ROUTING = new RoutingPolicy(4);

  private final Map<NodeId, Router> routers = new LinkedHashMap<>();
  private final Map<NodeId, Set<NodeId>> links = new HashMap<>();
  private final List<NodeId> members = new ArrayList<>();
  private final List<NodeId> up = new ArrayList<>();
  private int delivered;
  private boolean linksAreOpen = true;

  @ParameterizedTest
  @ValueSource(ints = {17, 50, 289, 1000})
  void everyFrameArrivesOnceOverAboutTwiceTheRootOfTheLinks(int nodes) {
    form(nodes);
    assertTrue(mostLinksAfterExchange(Traffic.FACTS, 100) <= 2 * Math.sqrt(nodes));
  }

  @Test
  void routesAvoidNodesThatAreDownWithoutNewLinks() {
    form(100);
    up.subList(20, 25).clear();
    routers.values().forEach(router -> router.update(members, up, members.size()));
    assertEquals(18, mostLinksAfterExchange(Traffic.FACTS, 100));
  }

  @Test
  void largeFramesGoDirectlyUnlessTheClusterIsHuge() {
    form(289);
    assertEquals(32, mostLinksAfterExchange(Traffic.FACTS, 8192));
    up.subList(200, 289).clear();
    routers.values().forEach(router -> router.update(up, up, up.size()));
    assertEquals(199, mostLinksAfterExchange(Traffic.FACTS, 8192));
  }

  @Test
  void largeFramesAreRelayedUntilTheirLinksAreOpen() {
    form(196);
    linksAreOpen = false;
    assertEquals(26, mostLinksAfterExchange(Traffic.FACTS, 8192));
  }

  @Test
  void onlyFactsAreRelayed() {
    form(16);
    assertEquals(6, mostLinksAfterExchange(Traffic.FACTS, 8));
    assertEquals(15, mostLinksAfterExchange(Traffic.CONTROL, 8));
  }

  @Test
  void theFirstHopStaysOnTheSendersHost() {
    form(1000);
    Router router = requireNonNull(routers.get(members.get(30)));
    router.update(members, up, 40);
    assertEquals(members.get(49), router.nextHop(members.getLast()));
  }

  @Test
  void theOtherHopIsTheOtherCornerIfThatIsUp() {
    form(16);
    Router router = requireNonNull(routers.get(members.getFirst()));
    assertEquals(members.get(12), router.otherHop(members.getLast()));
    assertEquals(members.get(3), router.otherHop(members.get(3)));
    up.remove(members.get(12));
    router.update(members, up, 16);
    assertEquals(members.get(3), router.otherHop(members.getLast()));
  }

  @Test
  void aSmallClusterSendsDirectly() {
    form(4);
    assertEquals(3, mostLinksAfterExchange(Traffic.FACTS, 8));
  }

  private void form(int nodes) {
    IntStream.range(0, nodes).forEach(index -> members.add(new NodeId("node" + index)));
    up.addAll(members);
    for (NodeId self : members) {
      Network wire =
          (to, traffic, frame) -> {
            links.computeIfAbsent(self, _ -> new HashSet<>()).add(to);
            requireNonNull(routers.get(to)).receive(self, traffic, frame);
          };
      Network.Receiver receiver =
          (from, _, frame) -> {
            assertArrayEquals(letter(from, self, frame.length), frame);
            delivered++;
          };
      Router router = new Router(self, ROUTING, wire, _ -> linksAreOpen, receiver);
      router.update(members, up, members.size());
      routers.put(self, router);
    }
  }

  private int mostLinksAfterExchange(Traffic traffic, int bytes) {
    links.clear();
    delivered = 0;
    for (NodeId from : up) {
      up.stream()
          .filter(to -> !to.equals(from))
          .forEach(
              to -> requireNonNull(routers.get(from)).send(to, traffic, letter(from, to, bytes)));
    }
    assertEquals(up.size() * (up.size() - 1), delivered);
    assertEquals(Set.copyOf(up), links.keySet());
    return links.values().stream().mapToInt(Set::size).max().orElseThrow();
  }

  private static byte[] letter(NodeId from, NodeId to, int bytes) {
    return ByteBuffer.allocate(bytes).putInt(from.hashCode()).putInt(to.hashCode()).array();
  }
}
