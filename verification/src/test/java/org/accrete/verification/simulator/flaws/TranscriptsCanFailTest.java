package org.accrete.verification.simulator.flaws;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Each of the runtime's transcripts names a {@link Flaw} or two that it catches, and does. */
final class TranscriptsCanFailTest {
  private static final Path FOLDER = Path.of("../runtime/src/test/resources/transcripts");
  private static final Pattern CLAIM = Pattern.compile("^# Catches: (.+)$", Pattern.MULTILINE);

  static List<Arguments> claims() throws IOException {
    List<Arguments> claims = new ArrayList<>();
    try (Stream<Path> files = Files.list(FOLDER)) {
      for (Path file : files.filter(each -> each.toString().endsWith(".txt")).sorted().toList()) {
        Matcher claim = CLAIM.matcher(Files.readString(file));
        assertTrue(claim.find(), file + " should have a line `# Catches: SOME_FLAW`");
        String name = file.getFileName().toString().replace(".txt", "");
        Stream.of(claim.group(1).split(", ", -1))
            .forEach(flaw -> claims.add(Arguments.of(name, Flaw.named(flaw))));
      }
    }
    return claims;
  }

  @ParameterizedTest
  @MethodSource("claims")
  @Execution(ExecutionMode.CONCURRENT)
  void catches(String transcript, Flaw flaw, @TempDir Path scratch)
      throws IOException, ReflectiveOperationException {
    try (FlawedBuild build = new FlawedBuild(flaw, scratch)) {
      assertTrue(
          build.failure(new Catcher.Transcript(transcript)).isPresent(),
          transcript + " passes with " + flaw);
    }
  }
}
