package org.accrete.storage.local;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class WrittenBytesTest {
  @Test
  void theKernelsCountIsTakenOnlyWhileSomethingIsSpilled() {
    WrittenBytes written = new WrittenBytes();
    assertEquals(10, written.total(10, 1000));

    written.spilled(5);
    assertEquals(110, written.total(15, 1100));
    assertEquals(310, written.total(15, 1300));

    written.spilled(-5);
    assertEquals(360, written.total(15, 1350));
    assertEquals(367, written.total(22, 9000));
  }
}
