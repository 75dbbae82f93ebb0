package org.accrete.server.process;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class FatalExitTest {
  @Test
  void anUnreadablePageIsBlamedOnTheDiskAndNothingElseIs() {
    Error fault = new InternalError("a fault occurred in an unsafe memory access operation");
    assertTrue(FatalExit.reasonFor("worker-0", fault).contains("have the disk checked"));
    assertTrue(FatalExit.reasonFor("worker-0", new InternalError()).contains("a defect"));
  }
}
