package org.accrete.verification.library;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.verification.reference.Outcome;
import org.accrete.verification.reference.ReferenceEvaluator;
import org.accrete.verification.reference.StepBudget;
import org.accrete.verification.reference.Value;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The library as an analyst uses it: files loaded into three processes, through the command line.
 */
final class LibraryOnClusterTest extends LibraryAnswers {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path cluster;

  @TempDir private static Path scratch;

  private static ClusterCommands commands;

  @BeforeAll
  static void start() throws IOException {
    commands = new ClusterCommands(cluster);
    accrete("cluster", "start", "--dir=" + cluster, "--nodes=3", "--threads=2", "--memory=1G");
  }

  @AfterAll
  static void stop() throws IOException {
    commands.stopCluster();
  }

  /** Too much for the reference evaluator: every halo's tree, not only the roots'. */
  @Test
  void theWholeClosureIsRangesOfIds() throws IOException {
    Millennium trees = new Millennium();
    RelationRows given = trees.given();
    given.of("halo").forEach(halo -> given.of("galaxy").add(halo.subList(0, 1)));
    RelationRows expected = trees.closure();
    assertEquals(314_771 + 12_920, expected.of("progenitor").size());
    expected.assertSame("progenitor", answer(Library.text("progenitors"), given));
  }

  @ParameterizedTest
  @CsvFileSource(resources = "/library/broken-assumptions.csv", delimiter = '|')
  void aBrokenAssumptionFailsTheQueryAndSaysWhy(
      String names, String input, String facts, String phrase) throws IOException {
    for (String name : names.split(" ", -1)) {
      Program program = Compiler.compile(name, Library.text(name));
      Path folder = write(program, RelationRows.parse(program, worked(input + ".given") + facts));
      String said = commands.run(1, "query", name, "-F=" + folder, "--cluster=" + cluster);
      assertTrue(said.contains(phrase), () -> name + ": " + said);
    }
  }

  /** The worked case arrives in two loads, and the outputs are saved after the first. */
  @ParameterizedTest
  @MethodSource("org.accrete.verification.library.Library#names")
  void aRefreshGivesWhatAFreshRunDoes(String name) throws IOException {
    Program program = Compiler.compile(name, Library.text(name));
    RelationRows first = RelationRows.parse(program, workedInput(name));
    RelationRows second = withheld(program, first);
    String at = "--cluster=" + cluster;
    accrete("load", name, "--schema=" + name, "-F=" + write(program, first), at);
    accrete("query", name, "--dataset=" + name, "--save-as=saved-" + name, at);
    accrete("load", name, "--schema=" + name, "-F=" + write(program, second), "--append", at);
    JsonNode done =
        new ObjectMapper()
            .readTree(commands.run(0, "refresh", "saved-" + name, "--json", "-q", at));
    assertEquals(1, done.get("queries").size(), done::toString);

    Path fresh = Files.createTempDirectory(scratch, "fresh");
    Path saved = Files.createTempDirectory(scratch, "saved");
    List<String> outputs = program.outputs().stream().map(Relation::name).toList();
    accrete("query", name, "--dataset=" + name, "-D=" + fresh, at);
    accrete(
        "query",
        "-e",
        ".output " + String.join(", ", outputs),
        "--dataset=saved-" + name,
        "-D=" + saved,
        at);
    assertEquals(read(program, fresh), read(program, saved));
  }

  /** Takes a row out of each input that can spare one and still pass the program's checks. */
  private static RelationRows withheld(Program program, RelationRows given) {
    Map<String, List<List<Value>>> inputs = new TreeMap<>();
    program
        .inputs()
        .forEach(each -> inputs.put(each.name(), new ArrayList<>(given.of(each.name()))));
    RelationRows taken = new RelationRows();
    inputs.forEach((relation, rows) -> {
      for (List<Value> row : List.copyOf(rows)) {
        rows.remove(row);
        if (!rows.isEmpty()
            && ReferenceEvaluator.evaluate(program, inputs, new StepBudget(Long.MAX_VALUE))
                instanceof Outcome.Fixpoint) {
          given.of(relation).remove(row);
          taken.of(relation).add(row);
          return;
        }
        rows.add(row);
      }
    });
    return taken;
  }

  private static Path write(Program program, RelationRows given) throws IOException {
    Path folder = Files.createTempDirectory(scratch, "case");
    for (Relation input : program.inputs()) {
      Files.write(
          folder.resolve(input.name() + ".facts"),
          given.of(input.name()).stream().map(LibraryOnClusterTest::line).toList());
    }
    return folder;
  }

  @Override
  RelationRows answer(String text, RelationRows given) throws IOException {
    Program program = Compiler.compile("program.dl", text);
    Path folder = write(program, given);
    Path file = Files.writeString(folder.resolve("program.dl"), text);
    String dataset = folder.getFileName().toString();
    accrete("load", dataset, "--schema=" + file, "-F=" + folder, "--cluster=" + cluster);
    accrete(
        "query", file.toString(), "--dataset=" + dataset, "-D=" + folder, "--cluster=" + cluster);

    return read(program, folder);
  }

  private static RelationRows read(Program program, Path folder) throws IOException {
    RelationRows rows = new RelationRows();
    for (Relation output : program.outputs()) {
      for (String line : Files.readAllLines(folder.resolve(output.name() + ".csv"))) {
        assertTrue(rows.of(output.name()).add(row(output, line)), "repeated: " + line);
      }
    }
    return rows;
  }

  private static String line(List<Value> row) {
    return row.stream().map(Value::toString).collect(Collectors.joining("\t"));
  }

  private static List<Value> row(Relation relation, String line) {
    SymbolDictionary symbols = new SymbolDictionary();
    Iterator<String> fields = List.of(line.split("\t", -1)).iterator();
    return relation.readTypes().stream()
        .map(type -> Value.decode(type, parse(type, fields.next(), symbols), symbols))
        .toList();
  }

  private static void accrete(String... arguments) throws IOException {
    commands.run(0, arguments);
  }

  private static long parse(Type type, String text, SymbolDictionary symbols) {
    return type == Type.SYMBOL ? symbols.intern(text) : Values.parseNumeric(type, text);
  }
}
