package org.accrete.formats.text;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.accrete.formats.common.ColumnNames;
import org.accrete.formats.common.FileDirective;

/** Says which columns a text file has, by the header that its reader would use. */
public final class TextColumns {
  private TextColumns() {}

  /** The header's names but for pandas's index. A column that has values and no name gets "". */
  public static ColumnNames of(Path path, FileDirective directive, TextDialect dialect) {
    TextFile file = TextFile.of(path);
    TextHeader header = TextHeader.read(file, directive, dialect);
    List<String> names = new ArrayList<>(header.names().subList(0, filled(header.names())));
    if (dialect.header() == TextDialect.Header.NONE || names.size() < header.names().size()) {
      int width = file.read(header.end(), lines -> widthOfRows(lines, dialect));
      while (names.size() < width) {
        names.add("");
      }
    }
    return FieldMapping.columnNames(
        path,
        dialect,
        names.stream().dropWhile(name -> name.isEmpty() && dialect.alwaysHasNames()).toList());
  }

  /**
   * Why a file with no header may have the directive's last column, although no value is in it. A
   * header settles that: it has the column's name or lacks it.
   */
  public static Optional<String> signOfLastColumn(
      Path path, FileDirective directive, TextDialect dialect) {
    if (dialect.header() != TextDialect.Header.NONE) {
      return Optional.empty();
    }
    TextFile file = TextFile.of(path);
    return file.read(
        file.firstLineOffset(),
        lines -> {
          ColumnLegend legend = new ColumnLegend(directive, dialect);
          legend.readFrom(lines, Long.MAX_VALUE);
          boolean isListed = legend.confirmsDeclaration() && !legend.callsLastOptional();
          legend.end();
          int fields = lines.nextRecord(new FieldTokenizer(dialect)).size();
          return fields >= directive.schema().arity()
              ? Optional.of("its rows end with a delimiter")
              : Optional.of("its comments list that column").filter(_ -> isListed && fields > 0);
        });
  }

  /**
   * A row that ends with a delimiter may lack its last value, so the next is asked. If a later row
   * is wider than this, reading it fails.
   */
  private static int widthOfRows(LineBuffer lines, TextDialect dialect) throws IOException {
    FieldTokenizer fields = new FieldTokenizer(dialect);
    long end = lines.offset() + TextSample.SAMPLED_BYTES;
    int width = 0;
    List<String> row;
    do {
      row = lines.nextRecord(fields);
      width = row.isEmpty() || fields.isIndentedComment() ? width : Math.max(width, filled(row));
    } while (width < row.size() && lines.offset() < end);
    return width;
  }

  private static int filled(List<String> fields) {
    return (int) fields.reversed().stream().dropWhile(String::isEmpty).count();
  }
}
