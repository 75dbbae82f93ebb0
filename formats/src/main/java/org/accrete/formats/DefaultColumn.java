package org.accrete.formats;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.core.rows.RelationSchema;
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
    List<Type> types = new ArrayList<>(schema.types().subList(0, last));
    Map<String, String> options = new HashMap<>(directive.options());
    if (width(directive, files) != last) {
      if (!directive.flag(UNREAD, false)) {
        return cut.apply(directive);
      }
      // Fields that are taken in order must still be as many. Others are simply read without it.
      if (FileFormat.ofInput(files.getFirst(), directive).takesColumnsInOrder(directive)) {
        types.add(Type.FLOAT);
      } else {
        options.computeIfPresent("columns", (_, all) -> all.replaceFirst("[:,][^:,]*$", ""));
      }
    }
    RelationSchema read =
        new RelationSchema(schema.relation(), schema.columns().subList(0, types.size()), types);
    return cut.apply(new FileDirective(read, options)).stream()
        .map(split ->
            split.map(block -> {
              long[][] columns = Arrays.copyOf(block.columns(), schema.arity());
              columns[last] = new long[block.rows()];
              Arrays.fill(columns[last], value);
              return new RowBlock(schema.types(), columns, block.rows(), block.symbols());
            }))
        .toList();
  }

  /** How many columns are chosen, or else how many the widest file has, with its folders. */
  private static int width(FileDirective directive, List<Path> files) {
    Optional<String> chosen = directive.option("columns");
    if (chosen.isPresent()) {
      return chosen.get().split("[:,]", -1).length;
    }
    int widest = 0;
    for (int file = 0; file < files.size() && widest < directive.schema().arity(); file++) {
      Path path = files.get(file);
      List<String> own = FileFormat.ofInput(path, directive).columnNames(path, directive);
      long inFolders =
          PartitionFolders.resolve(directive, path).wantedColumns().stream()
              .filter(name -> name.startsWith(PartitionFolders.PREFIX))
              .count();
      widest = Math.max(widest, own.size() + (int) inFolders);
    }
    return widest;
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
