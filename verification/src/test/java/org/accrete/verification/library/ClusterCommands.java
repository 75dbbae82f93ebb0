package org.accrete.verification.library;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.accrete.cli.Accrete;

/** Runs commands in this process against a local cluster, and says what it knows if one hangs. */
final class ClusterCommands {
  private static final Duration UNTIL_HUNG = Duration.ofMinutes(5);
  private static final int LINES_SHOWN = 8;

  private final Path cluster;
  private boolean hung;

  ClusterCommands(Path cluster) {
    this.cluster = cluster;
  }

  /** Returns all that the command printed. After a hang, the remaining tests are skipped. */
  String run(int exitCode, String... arguments) throws IOException {
    assumeFalse(hung, "an earlier command hung");
    ByteArrayOutputStream said = new ByteArrayOutputStream();
    AtomicInteger code = new AtomicInteger();
    Thread command = attempt(said, code, arguments);
    if (command.isAlive()) {
      hung = true;
      throw new AssertionError(
          "%s hangs in %s%n%s%s"
              .formatted(
                  List.of(arguments),
                  Arrays.stream(command.getStackTrace()).limit(LINES_SHOWN).toList(),
                  lastLines(said.toString(UTF_8)),
                  describeCluster()));
    }
    assertEquals(exitCode, code.get(), () -> said.toString(UTF_8));
    return said.toString(UTF_8);
  }

  void stopCluster() throws IOException {
    hung = false;
    run(0, "cluster", "stop", "--cluster=" + cluster);
  }

  private String describeCluster() throws IOException {
    ByteArrayOutputStream status = new ByteArrayOutputStream();
    attempt(status, new AtomicInteger(), "cluster", "status", "--cluster=" + cluster);
    List<String> parts = new ArrayList<>(List.of(status.toString(UTF_8)));
    try (Stream<Path> logs = Files.list(cluster.resolve("logs"))) {
      for (Path log : logs.sorted().toList()) {
        parts.add(log.getFileName() + " ends:\n" + lastLines(Files.readString(log)));
      }
    }
    return String.join("", parts);
  }

  private static Thread attempt(
      ByteArrayOutputStream said, AtomicInteger code, String... arguments) {
    PrintStream stream = new PrintStream(said, true, UTF_8);
    code.set(-1);
    Thread command =
        Thread.ofPlatform().daemon().start(() -> code.set(Accrete.run(stream, stream, arguments)));
    try {
      var _ = command.join(UNTIL_HUNG);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return command;
  }

  private static String lastLines(String text) {
    List<String> lines = text.lines().toList();
    return String.join("\n", lines.subList(Math.max(0, lines.size() - LINES_SHOWN), lines.size()))
        + "\n";
  }
}
