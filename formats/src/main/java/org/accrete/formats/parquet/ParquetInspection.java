package org.accrete.formats.parquet;

import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.accrete.core.columns.Type;
import org.accrete.formats.common.DeclaredColumn;
import org.accrete.formats.common.FileTable;
import org.accrete.formats.common.InputVersions;

/** Lists the columns of a Parquet file. A list is taken to be as long as it is in the first row. */
public final class ParquetInspection {
  private ParquetInspection() {}

  public static FileTable table(Path path) {
    return ParquetSplits.guard(path)
        .call(
            "the file",
            () -> {
              try (FileChannel file = InputVersions.open(path)) {
                return table(path, file, ParquetFooter.read(path, file));
              }
            });
  }

  private static FileTable table(Path path, FileChannel file, FileMetaData footer)
      throws IOException {
    List<FileTable.Column> columns = new ArrayList<>();
    List<String> remarks = new ArrayList<>();
    Optional<RowGroup> first =
        footer.rowGroups().stream().filter(group -> group.numRows() > 0).findFirst();
    for (ColumnSchema schema : ParquetSplits.columnsOf(footer)) {
      String name = ParquetField.nameOf(schema);
      String source =
          name.matches("[\\p{L}_]([^:,]*[^:,\\s])?")
              ? name
              : Integer.toString(schema.columnIndex());
      Optional<Type> type = ParquetField.typeOf(schema);
      boolean isBoolean = schema.type() == PhysicalType.BOOLEAN;
      if (type.isEmpty()) {
        remarks.add(
            name + " is left out, since it holds neither numbers nor strings, nor lists of them.");
      } else if (schema.maxRepetitionLevel() == 0) {
        columns.add(new FileTable.Column(name, source, type.get(), isBoolean));
      } else {
        ParquetField field =
            ParquetField.of(
                path,
                schema,
                OptionalInt.of(0),
                DeclaredColumn.strict(type.get()),
                Optional.empty());
        long length =
            first.isEmpty()
                ? 1
                : new ParquetColumn(field, file, first.get(), new PageBuffers()).skipRow();
        long shown = Math.min(length, FileTable.MOST_COMPONENTS);
        remarks.add(
            "%s holds lists, of which the first %d elements are read.".formatted(name, shown));
        for (int element = 0; element < shown; element++) {
          columns.add(
              new FileTable.Column(
                  name + "_" + element, source + "[" + element + "]", type.get(), isBoolean));
        }
      }
    }
    return new FileTable("", columns, Map.of(), remarks);
  }
}
