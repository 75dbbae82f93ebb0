package org.accrete.formats;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.formats.common.ColumnConversion;
import org.accrete.formats.common.ColumnNames;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.FileErrors;
import org.accrete.formats.common.FileOpener;
import org.accrete.formats.common.FileTable;
import org.accrete.formats.common.InputVersions;
import org.accrete.formats.hdf5.Hdf5Inspection;
import org.accrete.formats.parquet.ParquetInspection;
import org.accrete.formats.text.TextInspection;

/** Writes the {@code .decl} and {@code .input} that would read each table in a file. */
public final class Inspection {
  /** Says whether the language takes a word as a relation's name. */
  private final Predicate<String> isName;

  private final Path given;
  private final Set<String> relations = new HashSet<>();

  private Inspection(Path given, Predicate<String> isName) {
    this.given = given;
    this.isName = isName;
  }

  /**
   * The program for a file, or for a folder of Parquet files. Every failure is an {@link
   * InputError}.
   */
  public static String of(Path given, Predicate<String> isName) {
    List<Path> files = PartitionFolders.expand(given);
    List<FileTable> tables =
        new InputVersions(files.subList(0, 1), FileOpener.ANY_FILE)
            .call(() -> tables(given, files));
    if (tables.stream().allMatch(table -> table.columns().isEmpty())) {
      throw new InputError(
          given.toString(),
          "it holds no columns of numbers or strings",
          tables.stream()
              .flatMap(table -> table.remarks().stream())
              .findFirst()
              .orElse("Inspect a file that has rows."));
    }
    return tables.stream()
        .map(Inspection::withoutMasks)
        .map(new Inspection(given, isName)::program)
        .collect(Collectors.joining("\n"));
  }

  private static List<FileTable> tables(Path given, List<Path> files) {
    Path file = files.getFirst();
    return switch (FileFormat.ofInput(
        file, new FileDirective(RelationSchema.ofNumbers(""), Map.of()))) {
      case HDF5 -> Hdf5Inspection.tables(file);
      case PARQUET ->
          List.of(
              withFolders(
                  ParquetInspection.table(file), files.stream().map(given::relativize).toList()));
      default -> List.of(TextInspection.trees(file).orElseGet(() -> TextInspection.table(file)));
    };
  }

  private static FileTable withFolders(FileTable table, List<Path> files) {
    List<FileTable.Column> columns = new ArrayList<>(table.columns());
    for (String key : PartitionFolders.of(files.getFirst()).keySet()) {
      List<String> values =
          files.stream().flatMap(file -> PartitionFolders.text(file, key).stream()).toList();
      if (columns.stream().noneMatch(column -> column.name().equals(key))) {
        columns.add(new FileTable.Column(key, TextInspection.typeOf(values)));
      }
    }
    return new FileTable(table.name(), columns, table.options(), table.remarks());
  }

  /** A mask that is declared hides nothing, so the values under it would be read as data. */
  private static FileTable withoutMasks(FileTable table) {
    Set<String> masks =
        table.columns().stream()
            .map(column -> storedName(column) + ColumnConversion.MASK_SUFFIX)
            .collect(Collectors.toSet());
    Predicate<FileTable.Column> isMask =
        column -> column.isBoolean() && masks.contains(storedName(column));
    List<String> leftOut =
        table.columns().stream().filter(isMask).map(Inspection::storedName).distinct().toList();
    List<String> remarks = new ArrayList<>(table.remarks());
    if (!leftOut.isEmpty()) {
      remarks.add(
          "A value is missing where %s is true. %s"
              .formatted(String.join(" or ", leftOut), FileErrors.NAN_REMEDY));
    }
    List<FileTable.Column> columns = table.columns().stream().filter(isMask.negate()).toList();
    return new FileTable(table.name(), columns, table.options(), remarks);
  }

  /** The components of a vector share it. */
  private static String storedName(FileTable.Column column) {
    return ColumnNames.isPosition(column.source())
        ? column.name()
        : column.source().replaceFirst("\\[\\d+]$", "");
  }

  private String program(FileTable table) {
    String remarks =
        table.remarks().stream()
            .map(remark -> "// " + remark.replaceAll("\\s*\\p{Cc}\\s*", " ") + "\n")
            .collect(Collectors.joining());
    if (table.columns().isEmpty()) {
      return remarks;
    }
    String stem = String.valueOf(given.getFileName()).replaceFirst("(?s)\\..*", "");
    String relation = identifier(table.name().isEmpty() ? stem : table.name(), relations, isName);
    List<String> names = names(table.columns());
    List<String> sources = table.columns().stream().map(FileTable.Column::source).toList();
    Map<String, String> options = new LinkedHashMap<>(Map.of("filename", given.toString()));
    options.putAll(table.options());
    boolean isInOrder =
        !options.containsKey("format")
            && IntStream.range(0, names.size())
                .allMatch(at ->
                    names.get(at).equals("column" + at)
                        && sources.get(at).equals(Integer.toString(at)));
    if (!sources.equals(names) && !isInOrder) {
      options.put("columns", String.join(":", sources));
    }
    List<String> columns =
        IntStream.range(0, names.size())
            .mapToObj(at ->
                names.get(at)
                    + ": "
                    + table.columns().get(at).type().name().toLowerCase(Locale.ROOT))
            .toList();
    List<String> parameters =
        options.entrySet().stream()
            .map(each -> each.getKey() + "=" + quoted(each.getValue()))
            .toList();
    return "%s.decl %s(%s)\n.input %s(%s)\n"
        .formatted(
            remarks, relation, String.join(", ", columns), relation, String.join(", ", parameters));
  }

  /** A name that a program can spell stays its own column's. */
  private static List<String> names(List<FileTable.Column> columns) {
    Set<String> reserved =
        columns.stream()
            .filter(column -> column.name().equals(storedName(column)))
            .map(FileTable.Column::name)
            .filter(name -> name.equals(identifier(name, new HashSet<>(), _ -> true)))
            .collect(Collectors.toCollection(HashSet::new));
    Set<String> taken = new HashSet<>(reserved);
    List<String> names = new ArrayList<>();
    for (FileTable.Column column : columns) {
      String name = column.name();
      boolean isOwn = name.equals(storedName(column)) && reserved.remove(name);
      names.add(isOwn ? name : identifier(name, taken, _ -> true));
    }
    return names;
  }

  /** A name that is like the file's, and unlike those taken. */
  private static String identifier(String name, Set<String> taken, Predicate<String> isFree) {
    String word = name.replaceAll("^\\W+|\\W+$", "").replaceAll("\\W+", "_");
    String stem = word.matches("[A-Za-z]\\w*") && isFree.test(word) ? word : "the_" + word;
    String unique = stem;
    for (int copy = 2; !taken.add(unique); copy++) {
      unique = stem + "_" + copy;
    }
    return unique;
  }

  private static String quoted(String text) {
    return '"'
        + text.replace("\\", "\\\\")
            .replace("\"", "\\\"")
            .replace("\t", "\\t")
            .replace("\n", "\\n")
            .replace("\r", "\\r")
        + '"';
  }
}
