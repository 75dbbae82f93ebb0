package org.accrete.verification.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.accrete.cli.files.Folders;
import org.accrete.verification.faults.history.Event.MemoryMeasured;
import org.accrete.verification.faults.history.Event.Read;
import org.accrete.verification.faults.history.History;
import org.accrete.verification.faults.history.Recorder;
import org.accrete.verification.faults.promises.Promise;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * One fault of each kind, on six processes under eight clients. It times queries by the wall clock,
 * and would blame a crash for the time that other tests take from it, so {@code bin/test} gives it
 * cores of its own.
 */
@Tag("alone")
class FaultRunTest {
  private static final int LOG_LINES_SHOWN = 8;

  @Test
  void everyPromiseIsKept() throws IOException {
    // Under target, so that the record and the nodes' logs outlast a failure.
    Path record = Files.createDirectories(Path.of("target", "fault-run")).resolve("record");
    StringWriter problem = new StringWriter();

    int exitCode =
        FaultRun.command()
            .setErr(new PrintWriter(problem))
            .execute("local", "--record=" + record, "--seed=1", "--rows=300K");

    if (exitCode != 0) {
      // In one line, since a build server may keep nothing else.
      Stream<String> causes = exitCode == 1 ? breaches(record) : problem.toString().lines();
      fail(
          Stream.concat(causes, fatalErrors(Path.of(record + ".logs")).stream())
              .collect(joining(" | ", "", " | see " + record.toAbsolutePath())));
    }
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

  private static Stream<String> breaches(Path record) throws IOException {
    History history = CheckCommand.history(record, Path.of(record + ".faults"));
    return Promise.all().stream()
        .flatMap(promise -> promise.breaches(history).limit(2).map(b -> promise.name() + ": " + b));
  }

  /** What each node that stopped by itself logged as it did so. */
  private static List<String> fatalErrors(Path logs) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Path log : Folders.tree(logs).stream().filter(Files::isRegularFile).toList()) {
      Files.readAllLines(log, ISO_8859_1).stream()
          .dropWhile(line ->
              Stream.of("SEVERE", "A fatal error", LocalCommand.DEFECT).noneMatch(line::contains))
          .limit(LOG_LINES_SHOWN)
          .forEach(lines::add);
    }
    return lines;
  }
}
