package org.accrete.verification.library;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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

  /** Numbers that grow in steps of one, two and more put each gap beside each other kind. */
  @ParameterizedTest
  @CsvSource({
    "lineage, particles, ancestor, 0 1 3 4",
    "lineage, particles, ancestor, 0 2 3 5",
    "lineage, particles, ancestor, 2 5 8 11",
    "descendants, ranks, descendant, 0 2 3",
    "descendants, ranks, descendant, 0 1 5",
    "sublink-trees, linked, descendant, 2 4 8",
    "gadget4-trees, linked, tree_main_progenitor, 2 4 8"
  })
  final void theSnapshotsNumbersDoNotMatterIfTheyAreListed(
      String name, String input, String output, String numbers) throws IOException {
    List<String> loaded = List.of(numbers.split(" ", -1));
    String renumbered =
        Pattern.compile("((?:member|ranked|catalogue)\\(\\d+, |scale\\()(\\d)")
            .matcher(worked(input + ".given"))
            .replaceAll(found -> found.group(1) + loaded.get(Integer.parseInt(found.group(2))));
    String text =
        loaded.stream()
            .map("loaded_snapshot(%s)."::formatted)
            .collect(Collectors.joining(" ", ".include \"" + name + "\"\n", ""));
    Program program = Compiler.compile(name, text);
    RelationRows.parse(program, worked(name + ".expected"))
        .assertSame(output, answer(text, RelationRows.parse(program, renumbered)));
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

  /** 3x joins 2x in snapshot 1, and both join 1x in snapshot 3. 4x passes from 2x to 1x. */
  @Test
  final void aSatelliteOfASatelliteFallsInWithItsHost() throws IOException {
    Program program = Compiler.compile("infall", Library.text("infall"));
    String given =
        """
        halo(10, 11, 0, 99, 10) halo(20, 21, 0, 9, 20) halo(30, 31, 0, 1, 30) halo(40, 41, 0, 1, 20)
        halo(11, 12, 1, 99, 11) halo(21, 22, 1, 9, 21) halo(31, 32, 1, 1, 21) halo(41, 42, 1, 1, 31)
        halo(12, 13, 2, 99, 12) halo(22, 23, 2, 9, -1) halo(32, 33, 2, 1, 22) halo(42, 43, 2, 1, 32)
        halo(13, 14, 3, 99, 13) halo(23, 24, 3, 9, 13) halo(33, 34, 3, 1, 23) halo(43, 44, 3, 1, 33)
        halo(14, -1, 4, 99, -1) halo(24, -1, 4, 9, 14) halo(34, -1, 4, 1, 24) halo(44, -1, 4, 1, 14)
        galaxy(14) galaxy(24) galaxy(32) galaxy(34) galaxy(44)
        """;
    RelationRows.parse(program, "infall(24, 2) infall(32, 0) infall(34, 2) infall(44, 2)")
        .assertSame("infall", answer(Library.text("infall"), RelationRows.parse(program, given)));
  }

  /** One of the files of the cases that were worked by hand. */
  static String worked(String file) throws IOException {
    return Files.readString(CASES.resolve(file));
  }

  /** A case's first line, such as "given haloes", names the file with its input. */
  static String workedInput(String name) throws IOException {
    return worked(
        worked(name + ".expected").lines().findFirst().orElseThrow().replace("given ", "")
            + ".given");
  }

  private void checkWorkedCase(String name) throws IOException {
    String text = Library.text(name);
    Program program = Compiler.compile(name, text);
    String worked = worked(name + ".expected");
    RelationRows actual = answer(text, RelationRows.parse(program, workedInput(name)));
    program
        .outputs()
        .forEach(output -> RelationRows.parse(program, worked).assertSame(output.name(), actual));
  }

  private void checkGraph(Graphalytics graph) throws IOException {
    String output = Compiler.compile(graph.program(), graph.text()).outputs().getFirst().name();
    graph.assertAnswer(answer(graph.text(), graph.given()).of(output));
  }
}
