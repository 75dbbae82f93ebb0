package org.accrete.verification.library;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.Program;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the library's programs must answer, whatever evaluates them. */
abstract class LibraryAnswers {
  private static final Path CASES = Path.of("src/test/resources/library");

  /** Evaluates a program. Rows of relations that are not its inputs must be ignored. */
  abstract RelationRows answer(String text, RelationRows given) throws IOException;

  @TestFactory
  final Stream<DynamicTest> everyProgramAnswersACaseWorkedByHand() throws IOException {
    return Library.names().stream().map(name -> dynamicTest(name, () -> checkWorkedCase(name)));
  }

  @ParameterizedTest
  @CsvSource({
    "forests, forest",
    "progenitors, progenitor",
    "main-branch, main_progenitor",
    "formation-time, formation",
    "infall, infall"
  })
  final void theMillenniumTreesGiveTheirMakersAnswers(String name, String output)
      throws IOException {
    Millennium trees = new Millennium();
    RelationRows expected = trees.expected();
    assertFalse(expected.of(output).isEmpty());
    expected.assertSame(output, answer(Library.text(name), trees.given()));
  }

  @TestFactory
  final Stream<DynamicTest> graphalyticsGivesThePublishedAnswers() {
    return Graphalytics.all().stream()
        .map(graph -> dynamicTest(graph.answer(), () -> checkGraph(graph)));
  }

  /** A case's first line, such as "given haloes", names the file with its input. */
  private void checkWorkedCase(String name) throws IOException {
    String text = Library.text(name);
    Program program = Compiler.compile(name, text);
    String worked = Files.readString(CASES.resolve(name + ".expected"));
    String input = worked.lines().findFirst().orElseThrow().replace("given ", "") + ".given";
    RelationRows actual =
        answer(text, RelationRows.parse(program, Files.readString(CASES.resolve(input))));
    program
        .outputs()
        .forEach(output -> RelationRows.parse(program, worked).assertSame(output.name(), actual));
  }

  private void checkGraph(Graphalytics graph) throws IOException {
    String output = Compiler.compile(graph.program(), graph.text()).outputs().getFirst().name();
    graph.assertAnswer(answer(graph.text(), graph.given()).of(output));
  }
}
