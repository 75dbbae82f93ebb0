package org.accrete.formats.hdf5;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.accrete.core.rows.InputError;
import org.accrete.formats.common.FileTable;

/** Lists the tables of an HDF5 file: in each group, the datasets of each length. */
public final class Hdf5Inspection {
  /** Some files have a group for each tree, and links can lead in circles. */
  static final int MOST_GROUPS = 200;

  /** Lines of YAML, of which there may happen to be as many as the table has rows. */
  private static final String ASTROPY_METADATA = ".__table_column_meta__";

  private Hdf5Inspection() {}

  public static List<FileTable> tables(Path path) {
    List<FileTable> tables = new ArrayList<>();
    try (Hdf5File file = Hdf5File.open(path)) {
      Deque<String> groups = new ArrayDeque<>(List.of(""));
      for (int count = 0; count < MOST_GROUPS && !groups.isEmpty(); count++) {
        String group = groups.remove();
        tables.addAll(tablesOf(group, file.root().find(group).orElseThrow(), groups));
      }
      if (!groups.isEmpty()) {
        tables.add(remarks(List.of("Only the first " + MOST_GROUPS + " groups are listed.")));
      }
    }
    return tables;
  }

  private static List<FileTable> tablesOf(String path, Hdf5Object group, Deque<String> groups) {
    Map<Long, List<FileTable.Column>> byLength = new LinkedHashMap<>();
    List<String> leftOut = new ArrayList<>();
    for (String name : group.names()) {
      if (name.endsWith(ASTROPY_METADATA)) {
        continue;
      }
      String place = path.isEmpty() ? name : path + "/" + name;
      try {
        Optional<Hdf5Object> child = group.find(name);
        List<Hdf5Field> fields =
            child.stream()
                .flatMap(each -> Hdf5Field.of(name, each).stream())
                .filter(field ->
                    field.components() <= FileTable.MOST_COMPONENTS
                        && field.name().matches("[^@:,][^:,]*"))
                .toList();
        fields.forEach(field ->
            byLength
                .computeIfAbsent(field.rows(), _ -> new ArrayList<>())
                .addAll(columnsOf(field)));
        if (child.filter(each -> !each.isDataset()).isPresent()) {
          groups.add(place);
        } else if (fields.isEmpty()) {
          leftOut.add(place + " is left out, since it is neither a column nor a few of them.");
        }
      } catch (InputError unreadable) {
        leftOut.add(place + " is left out: " + unreadable.getMessage());
      }
    }
    List<FileTable> tables = new ArrayList<>();
    byLength.forEach((rows, columns) ->
        tables.add(
            new FileTable(
                path,
                columns,
                path.isEmpty() ? Map.of() : Map.of("group", path),
                List.of("It has " + rows + (rows == 1 ? " row." : " rows.")))));
    if (!leftOut.isEmpty()) {
      tables.add(remarks(leftOut));
    }
    return tables;
  }

  private static List<FileTable.Column> columnsOf(Hdf5Field field) {
    String name = field.name().substring(field.name().indexOf('/') + 1);
    return field.components() == 0
        ? List.of(new FileTable.Column(name, field.name(), field.type(), field.isBoolean()))
        : LongStream.range(0, field.components())
            .mapToObj(each ->
                new FileTable.Column(
                    name + "_" + each,
                    field.name() + "[" + each + "]",
                    field.type(),
                    field.isBoolean()))
            .toList();
  }

  private static FileTable remarks(List<String> sentences) {
    return new FileTable("", List.of(), Map.of(), sentences);
  }
}
