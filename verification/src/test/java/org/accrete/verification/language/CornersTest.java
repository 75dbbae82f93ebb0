package org.accrete.verification.language;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.accrete.cli.Accrete;
import org.accrete.compiler.Compiler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the language's corners from text to files. The reference evaluator shares the compiler with
 * the engine, so only answers worked by hand can show that the compiler read a program rightly.
 */
final class CornersTest {
  private static final Path PROGRAM = Path.of("src/test/resources/language/corners.dl");

  @Test
  void answersAreThoseWorkedByHand(@TempDir Path out) throws IOException {
    ByteArrayOutputStream said = new ByteArrayOutputStream();
    ByteArrayOutputStream notes = new ByteArrayOutputStream();
    PrintStream stream = new PrintStream(said, true, UTF_8);
    PrintStream errors = new PrintStream(notes, true, UTF_8);
    int exit = Accrete.run(stream, errors, "run", PROGRAM.toString(), "-D=" + out, "-j=2", "-qw");
    assertEquals(0, exit, notes.toString(UTF_8));
    assertEquals(
        comments("# (.*)").stream().map(size -> size.group(1)).toList(),
        rows(said.toString(UTF_8).lines()));

    List<MatchResult> answers = comments("(\\w+) =>(.*)");
    assertEquals(
        Compiler.compile("corners.dl", Files.readString(PROGRAM)).outputs().size(), answers.size());
    for (MatchResult answer : answers) {
      List<String> lines = Files.readAllLines(out.resolve(answer.group(1) + ".csv"));
      assertEquals(
          rows(Arrays.stream(answer.group(2).split(" "))), rows(lines.stream()), answer.group(1));
    }
  }

  private static List<MatchResult> comments(String form) throws IOException {
    return Pattern.compile("// " + form).matcher(Files.readString(PROGRAM)).results().toList();
  }

  private static List<String> rows(Stream<String> lines) {
    return lines
        .filter(line -> !line.isEmpty())
        .map(line -> line.replace('\t', ','))
        .sorted()
        .toList();
  }
}
