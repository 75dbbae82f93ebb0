package org.accrete.formats;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;

/** A file read as a relation, such as {@code "from to weight:float"}; columns default to number. */
public record TestInputs(Path folder, RelationSchema schema, Map<String, String> options) {
  static TestInputs of(Path file, String columns, String... options) {
    Map<String, String> all = options(options);
    all.put("filename", file.getFileName().toString());
    return new TestInputs(Objects.requireNonNull(file.getParent()), schema(columns), all);
  }

  static RelationSchema schema(String columns) {
    List<String> declared = columns.isEmpty() ? List.of() : List.of(columns.split(" "));
    return new RelationSchema(
        "r",
        declared.stream().map(column -> column.replaceFirst(":.*", "")).toList(),
        declared.stream()
            .map(column -> column.contains(":") ? column.replaceFirst(".*:", "") : "number")
            .map(type -> Type.valueOf(type.toUpperCase(Locale.ROOT)))
            .toList());
  }

  static Map<String, String> options(String... settings) {
    return Arrays.stream(settings)
        .map(setting -> setting.split("=", 2))
        .collect(
            Collectors.toMap(pair -> pair[0], pair -> pair[1], (_, last) -> last, HashMap::new));
  }

  /** One of the files that make_samples.py wrote, or a pattern for them. */
  static Path sample(String name) throws URISyntaxException {
    return Path.of(Objects.requireNonNull(TestInputs.class.getResource("shapes.hdf5")).toURI())
        .resolveSibling(name);
  }

  public static List<String> print(RowBlock block) {
    return IntStream.range(0, block.rows())
        .mapToObj(row ->
            IntStream.range(0, block.types().size())
                .mapToObj(c ->
                    Values.print(block.types().get(c), block.columns()[c][row], block.symbols()))
                .collect(Collectors.joining("|")))
        .toList();
  }

  RowSource source() {
    return InputFiles.open(folder, schema, options).orElseThrow();
  }

  /** Every row, in order, with bars between the values. */
  List<String> rows() {
    List<String> rows = new ArrayList<>();
    source().readAll(block -> rows.addAll(print(block)));
    return rows;
  }

  /** Checks that reading fails with a remedy, and a message that has all these phrases. */
  InputError fails(String... phrases) {
    InputError error = assertThrows(InputError.class, this::rows);
    assertFalse(error.remedy().isEmpty());
    for (String phrase : phrases) {
      assertTrue(String.valueOf(error.getMessage()).contains(phrase), error::getMessage);
    }
    return error;
  }
}
