package org.accrete.verification.faults;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.accrete.verification.faults.history.Event.MemoryMeasured;
import org.accrete.verification.faults.history.Event.Read;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.Recorder;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * One fault of each kind, on six processes under eight clients. It times queries by the wall clock,
 * and would blame a crash for the time that other tests take from it, so {@code bin/test} runs it
 * alone.
 */
@Tag("alone")
class FaultRunTest {
  @Test
  void everyPromiseIsKept() throws IOException {
    // Under target, so that the record and the nodes' logs outlast a failure.
    Path record = Files.createDirectories(Path.of("target", "fault-run")).resolve("record");

    int exitCode = FaultRun.run("local", "--record=" + record, "--seed=1", "--rows=300K");

    assertEquals(0, exitCode, "see the verdict above, and " + record.toAbsolutePath());
    History history = new History(Recorder.read(record), List.of());
    assertTrue(
        history.queries().stream()
            .flatMap(query -> query.statuses().stream())
            .anyMatch(seen -> !seen.value().recoveries().isEmpty()),
        "no fault fell in the middle of a query");
    assertTrue(
        history.all(MemoryMeasured.class).findAny().isPresent(), "no node's memory was measured");
    assertTrue(
        history.all(Read.class).anyMatch(read -> !read.complete()),
        "no snapshot was taken in the middle of a query");
  }
}
