package org.accrete.verification.library;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.Program;
import org.accrete.verification.reference.Value;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          main-branch | main_progenitor_by = "mass" | main_progenitor(1, 6)
          formation-time | mass_fraction = 0.25 | formation(3, 0.1875)
          mergers | major_ratio = 0.1 | merger_count(1, 2, 0)
          lineage | min_shared = 1 | ancestor(1, 22)
          """)
  final void aParameterChangesTheDefinition(String name, String setting, String fact)
      throws IOException {
    Program program = Compiler.compile(name, Library.text(name));
    RelationRows given = RelationRows.parse(program, worked("haloes.given"));
    String output = fact.substring(0, fact.indexOf('('));
    Set<List<Value>> row = RelationRows.parse(program, fact).of(output);
    assertFalse(answer(Library.text(name), given).of(output).containsAll(row));
    assertTrue(
        answer(".include \"" + name + "\"\n.param " + setting, given).of(output).containsAll(row));
  }

  /** consistent-trees writes -1 where the other formats repeat the halo's own id. */
  @Test
  final void aHostOfMinusOneIsTheHaloItself() throws IOException {
    Program program = Compiler.compile("infall", Library.text("infall"));
    String given =
        worked("haloes.given").replaceAll("halo\\((\\d+)(, [^)]*, )\\1\\)", "halo($1$2-1)");
    assertTrue(given.contains("halo(1, -1, 5, 120, -1)"));
    RelationRows.parse(program, worked("infall.expected"))
        .assertSame("infall", answer(Library.text("infall"), RelationRows.parse(program, given)));
  }

  /** One of the files of the cases that were worked by hand. */
  static String worked(String file) throws IOException {
    return Files.readString(CASES.resolve(file));
  }

  /** A case's first line, such as "given haloes", names the file with its input. */
  private void checkWorkedCase(String name) throws IOException {
    String text = Library.text(name);
    Program program = Compiler.compile(name, text);
    String worked = worked(name + ".expected");
    String input = worked.lines().findFirst().orElseThrow().replace("given ", "") + ".given";
    RelationRows actual = answer(text, RelationRows.parse(program, worked(input)));
    program
        .outputs()
        .forEach(output -> RelationRows.parse(program, worked).assertSame(output.name(), actual));
  }

  private void checkGraph(Graphalytics graph) throws IOException {
    String output = Compiler.compile(graph.program(), graph.text()).outputs().getFirst().name();
    graph.assertAnswer(answer(graph.text(), graph.given()).of(output));
  }
}
