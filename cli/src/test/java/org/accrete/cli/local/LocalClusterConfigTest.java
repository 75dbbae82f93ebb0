package org.accrete.cli.local;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalClusterConfigTest {
  @ParameterizedTest
  @CsvSource({
    "1, 1, host0",
    "2, 1, host0 host1",
    "4, 1, host0 host1 host2",
    "6, 1, host0 host1 host2 host3 host4",
    "7, 3, host0 host1 host2",
    "3, 2, host0 host1",
    "4, 2, host0 host0 host1 host1"
  })
  void coordinatorsAreOnAsManyHostsAsPossible(int nodes, int nodesPerHost, String hosts) {
    LocalClusterConfig.Settings settings =
        new LocalClusterConfig.Settings(
            1, 1L << 30, 0, nodesPerHost, 0, false, List.of(), null, 0, 0, 0);
    LocalClusterConfig config =
        LocalClusterConfig.of(settings, IntStream.range(1, nodes + 1).boxed().toList());
    assertEquals(
        List.of(hosts.split(" ")),
        config.nodes().stream()
            .filter(LocalClusterConfig.Node::coordinator)
            .map(LocalClusterConfig.Node::host)
            .toList());
  }
}
