package org.accrete.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.accrete.core.columns.Type;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.DeclaredColumn;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.FileErrors;

/**
 * Turns lines into rows. A line of nothing but plain numbers is read in one pass; any other is cut
 * into fields first, which is also where every error is found and explained.
 */
final class RowParser {
  private static final Pattern SPREADSHEET_ERROR = Pattern.compile("##+|#[A-Z/0]+[!?]");
  private static final String JOINED_REMEDY =
      "If files were joined, remove it, or read them with a pattern such as \"*.csv\".";

  private static final String EMPTY_ROW_REMEDY = "Remove it, or write each of its values as NA.";

  private final TextDialect dialect;
  private final FieldMapping mapping;
  private final Type[] types;
  private final DeclaredColumn[] declared;
  private final boolean beginsWithSymbol;
  private final boolean endsWithSymbol;
  private final boolean endsWithNumber;
  private final int[] fieldOf;
  private final int[] maskOf;
  private final Optional<PlainRows> plain;
  private final boolean emptyLineIsRow;
  private final FieldTokenizer fields;
  private final FieldTokenizer uncommented;
  private final List<byte[]> headerNames;
  private final DecimalParser decimals = new DecimalParser();
  private final BlockBuilder rows;
  private final boolean isNumbered;
  private final boolean hasNumbers;

  /** Whether {@code nan} gives a number, so that a row of missing values would be kept. */
  private final boolean replacesMissing;

  /** The comments since the last row. */
  private final ColumnLegend legend;

  /** The comments with which a split begins may be the end of a list that the one before reads. */
  private boolean hasSeenRow;

  /** Whether the last line was blank, and the rows would differ if it were a missing value. */
  private boolean followsDoubtfulLine;

  RowParser(TextDialect dialect, FieldMapping mapping, BlockBuilder rows) {
    this.dialect = dialect;
    this.mapping = mapping;
    this.rows = rows;
    List<Type> columnTypes = mapping.schema().types();
    types = columnTypes.toArray(Type[]::new);
    fieldOf = mapping.fieldOf().stream().mapToInt(Integer::intValue).toArray();
    maskOf = mapping.maskOf().stream().mapToInt(Integer::intValue).toArray();
    declared =
        IntStream.range(0, types.length)
            .mapToObj(mapping.directive()::declared)
            .toArray(DeclaredColumn[]::new);
    beginsWithSymbol = mapping.isSymbol(0);
    endsWithSymbol = mapping.width() == 0 || mapping.isSymbol(mapping.width() - 1);
    endsWithNumber = !endsWithSymbol && mapping.fieldOf().contains(mapping.width() - 1);
    fields = new FieldTokenizer(dialect);
    uncommented = new FieldTokenizer(dialect.withoutComments());
    boolean isCsv = dialect.quoted() && dialect.header() == TextDialect.Header.NAMES;
    headerNames =
        (isCsv && mapping.names().size() > 1)
            ? mapping.names().stream().map(name -> name.getBytes(UTF_8)).toList()
            : List.of();
    isNumbered = mapping.directive().flag(FileDirective.NUMBERED, false);
    hasNumbers = columnTypes.stream().anyMatch(type -> type != Type.SYMBOL);
    Optional<String> nan = mapping.directive().option("nan");
    replacesMissing = hasNumbers && nan.isPresent() && !nan.equals(DeclaredColumn.SKIP);
    legend = new ColumnLegend(mapping.directive(), dialect);
    plain = PlainRows.of(dialect, mapping, rows);
    emptyLineIsRow =
        types.length == 0 || (mapping.width() == 1 && types[0] == Type.SYMBOL && !isCsv);
  }

  /** Parses every record that begins before the offset {@code end}. */
  void parse(LineBuffer lines, long end) throws IOException {
    while (lines.offset() < end && lines.hasNext()) {
      if (plain.isPresent() && !followsDoubtfulLine && hasSeenRow && legend.isEmpty()) {
        int stop =
            lines.position + (int) Math.min(lines.limit - lines.position, end - lines.offset());
        lines.position = plain.get().read(lines.text, lines.position, stop);
        if (lines.position >= stop) {
          continue;
        }
      }
      int next = lines.tokenizeInto(fields);
      if (fields.count() > 0 && !isIndentedComment()) {
        if (TextEncoding.hasByteOrderMarkAt(lines.text, lines.position)) {
          throw new BadFieldException(0, "this line begins with a byte order mark", JOINED_REMEDY);
        }
        if (!fields.blankFrom(0)) {
          endComments();
        }
        anyRow(lines.text);
      } else {
        checkComment(lines.text, lines.position, next);
      }
      lines.position = next;
    }
  }

  /** Ends a split. Whoever reads the next cannot see that this one ended with a blank line. */
  void finish(LineBuffer lines) throws IOException {
    legend.readFrom(lines, ColumnLegend.MOST_LINES);
    endComments();
    if (followsDoubtfulLine && !lines.nextRecord(fields).isEmpty()) {
      settleBlankLine();
    }
  }

  private void endComments() {
    if (!hasSeenRow) {
      legend.clear();
    } else if (!legend.isEmpty()) {
      legend.end();
    }
    hasSeenRow = true;
  }

  /** DuckDB and polars write a null as a blank line if a file has only one column. */
  private void settleBlankLine() {
    if (followsDoubtfulLine && fields.count() == 1) {
      throw new BadFieldException(
          0,
          "a blank line above this one may be a missing value, or no row at all",
          EMPTY_ROW_REMEDY);
    }
    followsDoubtfulLine = false;
  }

  /** A symbol may begin with blanks and a comment's mark, so a line that could be a row is one. */
  private boolean isIndentedComment() {
    boolean mayBeData =
        beginsWithSymbol || dialect.commentIsAssumed() || fields.start(0) == fields.end(0);
    return fields.isIndentedComment() && !(mayBeData && mayBeRow(fields));
  }

  /**
   * A spreadsheet writes its empty rows as delimiters alone, and pandas writes a row of missing
   * values so. Such a line is a row if rows are numbered, or if every field is a symbol.
   */
  private boolean skipsBareDelimiters() {
    if (isNumbered
        || (!hasNumbers
            && IntStream.range(0, Math.min(fields.count(), mapping.mostFields()))
                .allMatch(mapping::isSymbol))) {
      return false;
    } else if (hasNumbers && !replacesMissing) {
      return true;
    }
    throw new BadFieldException(
        0,
        "this line has only delimiters, and may be a row of missing values or no row at all",
        EMPTY_ROW_REMEDY);
  }

  private void anyRow(byte[] text) {
    if (!fields.blankFrom(0)) {
      settleBlankLine();
    } else if (fields.count() == 1 && !emptyLineIsRow) {
      followsDoubtfulLine = dialect.quoted() && (isNumbered || replacesMissing);
      return;
    } else if (fields.count() > 1 && skipsBareDelimiters()) {
      return;
    }
    if (endsWithNumber || (fields.count() > mapping.mostFields() && !mayContinueSymbol())) {
      fields.dropComment(mapping.width() - (endsWithSymbol ? 0 : 1), endsWithNumber);
    }
    checkWidth();
    if (repeatsHeader(text)) {
      throw new BadFieldException(
          0, "this row repeats the header's names", JOINED_REMEDY + " If it is a row, quote it.");
    }
    for (int column = 0; column < types.length; column++) {
      int field = fieldOf[column];
      if (isMasked(column)) {
        putMissing(column, "the value is masked");
      } else if (types[column] == Type.SYMBOL) {
        rows.setSymbol(column, fields.bytes(field));
      } else if (decimals.read(types[column], text, fields.start(field)) == fields.end(field)) {
        rows.set(column, decimals.value);
      } else {
        putUnusualNumber(column, fields.string(field));
      }
    }
    rows.endRow();
  }

  /** In {@code 1,Main Street, #5} the last symbol lacks its quotes. */
  private boolean mayContinueSymbol() {
    return endsWithSymbol && dialect.commentIsAssumed() && !dialect.delimiter().isEmpty();
  }

  private boolean isMasked(int column) {
    int mask = maskOf[column];
    String flag = 0 <= mask && mask < fields.count() ? fields.string(mask) : "";
    if (!NumberSpellings.isBoolean(flag) && !List.of("", "0", "1").contains(flag)) {
      throw new BadFieldException(
          mask,
          "the mask '" + FileErrors.excerpt(flag) + "' is neither true nor false",
          FileErrors.MASK_REMEDY);
    }
    return !flag.isEmpty() && NumberSpellings.parse(DeclaredColumn.strict(Type.NUMBER), flag) == 1;
  }

  private void putMissing(int column, String problem) {
    declared[column].putMissing(
        rows,
        column,
        remedy ->
            new BadFieldException(
                fieldOf[column],
                problem,
                "Column " + mapping.schema().columns().get(column) + " needs a value. " + remedy));
  }

  /** A comment may be a row, or the header of another file that was joined to this one. */
  private void checkComment(byte[] text, int start, int end) {
    if (dialect.commentIsAssumed()) {
      refuseIfRow(text, start, end);
    }
    if (TreeCountCheck.isMarker(text, start)) {
      return;
    }
    String comment = new String(text, start, end - start, UTF_8);
    if (mapping.names().isEmpty()) {
      legend.add(comment);
    } else if (mapping.isReorderedIn(CommentedHeader.of(comment, dialect).names())) {
      throw new BadFieldException(
          0,
          "this comment has the header's names in another order",
          "If files were joined, read them apart, with a pattern such as \"*.csv\".");
    }
  }

  /** Other tools know no comments in CSV, and write a first field that begins with # unquoted. */
  private void refuseIfRow(byte[] text, int start, int end) {
    try {
      if (uncommented.tokenize(text, start, end) != FieldTokenizer.UNFINISHED
          && !mayBeRow(uncommented)) {
        return;
      }
    } catch (BadFieldException strayQuote) {
      return;
    }
    throw new BadFieldException(
        0,
        "this line begins with #, and may be a comment or a row",
        "Say comment=\"\" to read such lines as rows, or comment=\"#\" to skip them.");
  }

  private boolean mayBeRow(FieldTokenizer line) {
    return line.count() >= Math.max(1, mapping.width())
        && line.blankFrom(mapping.mostFields())
        && IntStream.range(0, types.length)
            .filter(column -> types[column] != Type.SYMBOL)
            .mapToObj(column -> line.string(fieldOf[column]))
            .allMatch(field ->
                HeaderChecks.mayBeNumeric(field) || SPREADSHEET_ERROR.matcher(field).matches());
  }

  /** Among numbers a header is an error anyway. One name alone could well be a value. */
  private boolean repeatsHeader(byte[] text) {
    for (int name = 0;
        name < (hasNumbers ? Math.min(1, headerNames.size()) : headerNames.size());
        name++) {
      byte[] bytes = headerNames.get(name);
      if (bytes.length > 0
          && Arrays.equals(text, fields.start(0), fields.end(0), bytes, 0, bytes.length)) {
        return fields.strings().containsAll(mapping.names());
      }
    }
    return false;
  }

  private void checkWidth() {
    int width = mapping.width();
    if (fields.count() < width) {
      throw new BadFieldException(fields.count(), widthProblem(), shortRowRemedy());
    }
    boolean nullaryRow = width == 0 && fields.count() == 1 && fields.string(0).equals("()");
    if (!fields.blankFrom(mapping.mostFields()) && !nullaryRow) {
      throw new BadFieldException(
          width,
          widthProblem(),
          mapping.names().isEmpty()
              ? "Correct the row or the declaration, or choose fields with columns=\"0:2\"."
              : "Correct the row or the header, which must have a name for each field.");
    }
  }

  private String widthProblem() {
    return "expected %d field%s for %s but found %d"
        .formatted(
            mapping.width(),
            mapping.width() == 1 ? "" : "s",
            mapping.schema().relation(),
            fields.count());
  }

  private String shortRowRemedy() {
    if (mapping.names().indexOf("#") == 0) {
      return "The header's # counts as a name. Remove it, or say comment=\"#\".";
    }
    String only = fields.count() == 1 ? fields.string(0) : "";
    if (only.startsWith("#")) {
      return "If this line is a comment, give the .input comment=\"#\", or format=\"csv\".";
    }
    return OtherDelimiter.advice(fields.strings(), dialect, mapping.width())
        .orElse("Complete or remove the row. If it is the last, the file may have been cut short.");
  }

  private void putUnusualNumber(int column, String text) {
    Type type = types[column];
    if (NumberSpellings.isMissing(text)) {
      putMissing(column, "'" + text + "' is not a " + (type == Type.FLOAT ? "float" : "number"));
      return;
    }
    try {
      rows.set(column, NumberSpellings.parse(declared[column], text));
    } catch (NumberFormatException e) {
      throw new BadFieldException(
          fieldOf[column],
          String.valueOf(e.getMessage()).replace(text, FileErrors.excerpt(text)),
          "Column %s of %s is declared %s. %s"
              .formatted(
                  mapping.schema().columns().get(column),
                  mapping.schema().relation(),
                  type.name().toLowerCase(Locale.ROOT),
                  e instanceof NumberSpellings.Rounded
                      ? FileErrors.ROUNDING_REMEDY
                      : remedyFor(type, text)));
    }
  }

  private String remedyFor(Type type, String text) {
    return !dialect.quoted() && text.matches("\".*\"")
        ? "For quoted fields, give the .input rfc4180=true and its delimiter."
        : NumberSpellings.remedy(type, text);
  }
}
