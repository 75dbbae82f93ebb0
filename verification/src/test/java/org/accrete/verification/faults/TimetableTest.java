package org.accrete.verification.faults;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.accrete.verification.faults.history.Fault;
import org.junit.jupiter.api.Test;

class TimetableTest {
  private static final List<String> NODES = List.of("a:1", "b:1", "c:1", "d:1");
  private static final long HOUR = 3_600_000;

  @Test
  void aSeedAndAnInstantDecideIt() {
    assertEquals(hour(7, Set.of()), hour(7, Set.of()));
    assertFalse(hour(7, Set.of()).equals(hour(8, Set.of())));
    assertTrue(hour(7, Set.of()).size() >= 100);
    assertTrue(hour(7, Set.of("rot")).stream().noneMatch(fault -> fault.what().equals("rot")));
  }

  @Test
  void theScriptsCanInjectAndUndoEveryFault() throws IOException {
    String script = Files.readString(Path.of("..", "deploy", "fault-check", "faults.sh"));
    for (Fault fault : hour(1, Set.of())) {
      assertEquals(fault, Fault.parse(fault.line()));
      assertTrue(script.contains("inject_" + fault.what() + "()"), fault.what());
      assertTrue(script.contains("undo_" + fault.what() + "()"), fault.what());
    }
  }

  private static List<Fault> hour(long seed, Set<String> leftOut) {
    return Timetable.draw(seed, NODES, HOUR, 2 * HOUR, leftOut);
  }
}
