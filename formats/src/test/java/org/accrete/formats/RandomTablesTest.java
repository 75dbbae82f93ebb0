package org.accrete.formats;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.core.rows.InputError;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tables that numpy, pandas and pyarrow write read back exactly, unless they are ambiguous. */
class RandomTablesTest {
  private static final int SEEDS = Integer.getInteger("accrete.tables", 1400);
  private static final String MISSING = "\0";
  private static final List<Table> TABLES = new ArrayList<>();

  @TempDir static Path folder;

  private record Table(
      Path file, List<String> options, List<String> columns, List<List<String>> rows) {
    /** The sorted rows that these columns should give, with {@code nan="skip"}. */
    List<String> expected(List<Integer> chosen) {
      return rows.stream()
          .filter(row -> chosen.stream().map(row::get).noneMatch(MISSING::equals))
          .map(row ->
              chosen.stream().map(at -> printed(at, row.get(at))).collect(Collectors.joining("|")))
          .sorted()
          .toList();
    }

    private String printed(int column, String value) {
      return columns.get(column).endsWith(":float")
          ? Values.print(
              Type.FLOAT, Values.ofFloat(Double.parseDouble(value)), new SymbolDictionary())
          : value;
    }

    TestInputs reading(List<Integer> chosen) {
      List<String> all = new ArrayList<>(options);
      if (!hasHeader()) {
        all.add("columns=" + chosen.stream().map(String::valueOf).collect(Collectors.joining(":")));
      }
      return TestInputs.of(
          file,
          chosen.stream().map(columns::get).collect(Collectors.joining(" ")),
          all.toArray(String[]::new));
    }

    boolean hasHeader() {
      return !options.contains("headers=false");
    }

    List<String> names() {
      return TestInputs.schema(String.join(" ", columns)).columns();
    }

    /** Whether the table has what the refusal says is ambiguous, or only folders were chosen. */
    boolean explains(String refusal) {
      return refusal.contains("no column is read from the file")
          || (refusal.contains("a comment or a row")
              && hasRow(row -> row.getFirst().startsWith("#")))
          || (refusal.contains("only delimiters")
              && hasRow(row -> List.of("", MISSING).containsAll(row)))
          || (refusal.contains("a comment above it")
              && rows.getFirst().stream().anyMatch(names()::contains));
    }

    private boolean hasRow(Predicate<List<String>> test) {
      return rows.stream().anyMatch(test);
    }

    void check(TestInputs input, List<Integer> chosen) {
      input.options().put("nan", "skip");
      try {
        assertEquals(expected(chosen), input.rows().stream().sorted().toList(), input::toString);
      } catch (InputError refusal) {
        assertTrue(explains(refusal.toString()), () -> input + ": " + refusal);
      }
    }
  }

  @BeforeAll
  static void writeTables() throws Exception {
    String python = System.getenv().getOrDefault("ACCRETE_ARROW_PYTHON", "");
    assumeTrue(
        !python.isEmpty(), "random tables: name a Python with pyarrow in ACCRETE_ARROW_PYTHON");
    Path log = folder.resolve("log");
    Process writer =
        new ProcessBuilder(
                python,
                "-B",
                TestInputs.sample("write_random_tables.py").toString(),
                folder.toString(),
                Integer.toString(SEEDS))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    assertEquals(0, writer.waitFor(), Files.readString(log));
    for (int seed = 0; seed < SEEDS; seed++) {
      TABLES.add(table(seed));
    }
  }

  private static Table table(int seed) throws IOException {
    List<List<String>> records =
        Stream.of(Files.readString(folder.resolve(seed + ".case")).split("\036", -1))
            .map(each -> List.of(each.split("\037", -1)))
            .toList();
    return new Table(
        folder.resolve(records.getFirst().getFirst()),
        records.get(1),
        records.get(2),
        records.subList(3, records.size()));
  }

  @Test
  void everySubsetOfTheColumnsReadsBack() {
    assertAll(TABLES.stream().map(table -> () -> checkSubsets(table)));
  }

  private static void checkSubsets(Table table) {
    int width = table.columns().size();
    for (int subset = 1; subset < 1 << width; subset++) {
      int bits = subset;
      List<Integer> chosen =
          IntStream.range(0, width)
              .filter(at -> ((bits >> at) & 1) == 1)
              .boxed()
              .toList()
              .reversed();
      table.check(table.reading(chosen), chosen);
    }
  }

  @Test
  void whatInspectPrintsReadsBack() {
    assertAll(TABLES.stream().map(table -> () -> checkInspected(table)));
  }

  private static void checkInspected(Table table) {
    String program = Inspection.of(table.file(), _ -> true);
    boolean hasOnlySymbols = table.columns().stream().allMatch(each -> each.endsWith(":symbol"));
    if (hasOnlySymbols && table.hasHeader() && program.contains("was taken for a row")) {
      return;
    }
    TestInputs input = InspectionTest.declared(table.file()).getFirst();
    List<String> declared = input.schema().columns();
    Table whole =
        table.hasHeader() && declared.getFirst().equals("column0") ? withIndex(table) : table;
    assertEquals(whole.columns().size(), declared.size(), program);
    assertTrue(!table.hasHeader() || declared.containsAll(whole.names()), program);
    whole.check(
        input,
        IntStream.range(0, declared.size())
            .mapToObj(at -> table.hasHeader() ? whole.names().indexOf(declared.get(at)) : at)
            .toList());
  }

  /** With the column in which pandas numbers the rows. */
  private static Table withIndex(Table table) {
    return new Table(
        table.file(),
        table.options(),
        Stream.concat(Stream.of("column0:number"), table.columns().stream()).toList(),
        IntStream.range(0, table.rows().size())
            .mapToObj(row ->
                Stream.concat(Stream.of(Integer.toString(row)), table.rows().get(row).stream())
                    .toList())
            .toList());
  }
}
