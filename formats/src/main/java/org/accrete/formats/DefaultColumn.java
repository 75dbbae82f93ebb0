package org.accrete.formats;

import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.formats.common.ColumnNames;
import org.accrete.formats.common.DeclaredColumn;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.FileSplit;

/**
 * The option {@code default}, which gives a relation's last column its value if the files have one
 * column too few, as an edge list with no weights has.
 */
public final class DefaultColumn {
  public static final String OPTION = "default";

  /**
   * An option that says that no rule reads the last column, so the default may replace any number.
   */
  static final String UNREAD = "default_always";

  private static final String PANDAS_INDEX = "__index_level_0__";

  /**
   * What the files offer.
   *
   * @param width how many columns are chosen, or else how many the widest file has with its folders
   * @param hasLast whether the last column is chosen, or some file names it
   */
  private record Layout(int width, boolean hasLast) {}

  private DefaultColumn() {}

  /** The options for a single query that never reads the last column. */
  public static Map<String, String> unread(Map<String, String> options) {
    Map<String, String> all = new LinkedHashMap<>(options);
    all.put(UNREAD, "true");
    return all;
  }

  /** The directive's splits, from a function that cuts the files for any directive. */
  static List<FileSplit> splits(
      FileDirective directive, List<Path> files, Function<FileDirective, List<FileSplit>> cut) {
    if (directive.option(OPTION).isEmpty() || files.isEmpty()) {
      return cut.apply(directive);
    }
    long value = valueOf(directive);
    RelationSchema schema = directive.schema();
    int last = schema.arity() - 1;
    FileDirective read = withoutLast(directive);
    Layout layout = layout(directive, read, files);
    if (layout.hasLast() || layout.width() != last) {
      if (!directive.flag(UNREAD, false)) {
        return cut.apply(directive);
      }
      // Fields that are taken in order must still be as many, and a missing value still skips its
      // row.
      if (FileFormat.ofInput(files.getFirst(), directive).takesColumnsInOrder(directive)
          || (layout.hasLast() && directive.option("nan").equals(DeclaredColumn.SKIP))) {
        read = discardingLast(directive);
      }
    } else if (directive.option("columns").isEmpty()) {
      files.forEach(file -> refuseEmptyLast(file, directive));
    }
    return cut.apply(read).stream()
        .map(split ->
            split.map(block -> {
              long[][] columns = Arrays.copyOf(block.columns(), schema.arity());
              columns[last] = new long[block.rows()];
              Arrays.fill(columns[last], value);
              return new RowBlock(schema.types(), columns, block.rows(), block.symbols());
            }))
        .toList();
  }

  /** A column whose values are all missing is not a column too few. */
  private static void refuseEmptyLast(Path file, FileDirective directive) {
    boolean mayFill =
        directive.flag(UNREAD, false) || directive.option("nan").equals(directive.option(OPTION));
    List<String> columns = directive.schema().columns();
    String others =
        IntStream.range(0, columns.size() - 1).mapToObj(Integer::toString).collect(joining(":"));
    FileFormat.ofInput(file, directive)
        .signOfLastColumn(file, directive)
        .filter(_ -> !mayFill)
        .ifPresent(sign -> {
          throw new InputError(
              file.toString(),
              "it has no values for %s, but %s, so they may be missing"
                  .formatted(columns.getLast(), sign),
              "Write the file again with those values. If it has no such column, give the .input"
                  + " columns=\"%s\", and each row gets %s."
                      .formatted(others, directive.option(OPTION).orElseThrow()));
        });
  }

  private static FileDirective withoutLast(FileDirective directive) {
    RelationSchema schema = directive.schema();
    int last = schema.arity() - 1;
    Map<String, String> options = new HashMap<>(directive.options());
    options.computeIfPresent(
        "columns", (_, all) -> count(all) == last ? all : all.replaceFirst("[:,][^:,]*$", ""));
    return new FileDirective(
        new RelationSchema(
            schema.relation(), schema.columns().subList(0, last), schema.types().subList(0, last)),
        options);
  }

  private static FileDirective discardingLast(FileDirective directive) {
    RelationSchema schema = directive.schema();
    List<Type> types = new ArrayList<>(schema.types());
    types.set(schema.arity() - 1, Type.FLOAT);
    Map<String, String> options = new HashMap<>(directive.options());
    options.put(FileDirective.DISCARDED, schema.columns().getLast());
    return new FileDirective(
        new RelationSchema(schema.relation(), schema.columns(), types), options);
  }

  private static Layout layout(FileDirective directive, FileDirective shorter, List<Path> files) {
    int arity = directive.schema().arity();
    Optional<String> chosen = directive.option("columns");
    if (chosen.isPresent()) {
      return new Layout(count(chosen.get()), count(chosen.get()) == arity);
    }
    int widest = 0;
    for (Path file : files) {
      ColumnNames own;
      try {
        own = FileFormat.ofInput(file, directive).columnNames(file, shorter);
      } catch (InputError error) {
        FileFormat format = FileFormat.ofInput(file, directive);
        if (format.takesColumnsInOrder(directive)
            && format.columnNames(file, directive).names().size() == arity - 1) {
          throw error; // Reading every column would only blame the rows for being short.
        }
        // A header may be in doubt without the last name. Any other error will come again.
        return new Layout(arity, true);
      }
      List<String> sources = PartitionFolders.resolve(directive, file).wantedColumns();
      Predicate<String> isFolder = source -> source.startsWith(PartitionFolders.PREFIX);
      if (isFolder.test(sources.getLast()) || own.search(sources.getLast()).isPresent()) {
        return new Layout(arity, true);
      }
      long width =
          own.names().stream().filter(name -> !name.equals(PANDAS_INDEX)).count()
              + sources.stream().filter(isFolder).count();
      widest = Math.max(widest, (int) width);
    }
    return new Layout(widest, false);
  }

  private static int count(String columns) {
    return columns.split("[:,]", -1).length;
  }

  private static long valueOf(FileDirective directive) {
    List<Type> types = directive.schema().types();
    if (types.size() < 2 || types.getLast() == Type.SYMBOL) {
      throw directive.error(
          "default is for a numeric last column that follows others", "Leave it out.");
    }
    try {
      return Values.parseNumeric(types.getLast(), directive.option(OPTION).orElseThrow());
    } catch (NumberFormatException e) {
      throw directive.error("its default " + e.getMessage(), "Give a value for its last column.");
    }
  }
}
