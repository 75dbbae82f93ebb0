package org.accrete.cli.command.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdvertisedAddressTest {
  private static final List<String> HERE = List.of("localhost:7401", "localhost:7402");

  @Test
  void aCoordinatorTakesTheNameThatItIsListedBy() throws IOException {
    assertEquals("localhost:7402", AdvertisedAddress.of("127.0.0.1:7402", HERE));
    assertEquals("localhost:7402", AdvertisedAddress.of("0.0.0.0:7402", HERE));
  }

  @Test
  void theSamePortOnAnotherMachineIsAnotherNode() throws IOException {
    List<String> coordinators = List.of("192.0.2.1:7400", "127.0.0.1:7400");
    assertEquals("127.0.0.1:7400", AdvertisedAddress.of("0.0.0.0:7400", coordinators));
    assertEquals("192.0.2.9:7400", AdvertisedAddress.of("192.0.2.9:7400", coordinators));
  }

  @Test
  void aWorkerBesideAllItsCoordinatorsIsNamedAsTheyAre() throws IOException {
    assertEquals("localhost:7404", AdvertisedAddress.of("0.0.0.0:7404", HERE));
  }
}
