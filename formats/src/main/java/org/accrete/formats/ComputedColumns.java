package org.accrete.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.ColumnConversion;
import org.accrete.formats.common.DeclaredColumn;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.FileSplit;

/**
 * Completes the rows of one input's files, in any format. It adds the columns that come from a
 * row's position, the file's name, its folders or an attribute, and drops the rows that {@code nan}
 * skips.
 */
final class ComputedColumns {
  private static final String ROW = "@row";
  private static final String JOINED_ROW = "@joined_row";
  private static final Pattern NAME = Pattern.compile("@name(?:\\[(\\d{1,3})])?");
  private static final Pattern DIGITS = Pattern.compile("\\d+");
  private static final Pattern HDF5_ENDING = Pattern.compile("(?i)\\.(hdf|hd|he|h)5[a-z]*$");

  /** Sets one column of the row being built, from a row that was read and its position. */
  private interface Filler {
    void fill(BlockBuilder rows, RowBlock read, int row, long position);
  }

  private final FileDirective directive;
  private final List<String> wanted;

  /** The columns that the files themselves hold. */
  private final List<Integer> stored;

  ComputedColumns(FileDirective directive) {
    this.directive = directive;
    wanted = directive.wantedColumns();
    stored =
        IntStream.range(0, wanted.size())
            .filter(i -> !wanted.get(i).startsWith("@"))
            .boxed()
            .toList();
    if (stored.isEmpty() && !wanted.isEmpty()) {
      throw directive.error(
          "no column is read from the file, so its number of rows is unknown",
          "Add one of the file's own columns.");
    }
  }

  /** The directive that reads only what the files hold. */
  FileDirective storedColumns() {
    if (stored.size() == wanted.size()) {
      return directive;
    }
    RelationSchema all = directive.schema();
    Map<String, String> options = new HashMap<>(directive.options());
    options.put("columns", String.join(":", stored.stream().map(wanted::get).toList()));
    options.put(FileDirective.NUMBERED, Boolean.toString(numbersRows()));
    return new FileDirective(
        new RelationSchema(
            all.relation(),
            stored.stream().map(all.columns()::get).toList(),
            stored.stream().map(all.types()::get).toList()),
        options);
  }

  private boolean numbersRows() {
    return wanted.contains(ROW) || wanted.contains(JOINED_ROW);
  }

  /** The splits of the whole relation, from each file's splits of {@link #storedColumns}. */
  List<FileSplit> complete(Map<Path, List<FileSplit>> files) {
    checkReplacementForNaN();
    if (stored.size() == wanted.size() && !directive.option("nan").equals(DeclaredColumn.SKIP)) {
      return files.values().stream().flatMap(List::stream).toList();
    }
    boolean counted = numbersRows();
    Map<Path, Long> chunkStarts =
        wanted.contains(JOINED_ROW) ? ChunkSeries.starts(files, this::valuesOfFile) : Map.of();
    List<FileSplit> completed = new ArrayList<>();
    files.forEach((file, splits) -> {
      if (splits.isEmpty() || isSkipped(file)) {
        return;
      }
      List<Filler> fillers = fillers(file, chunkStarts.getOrDefault(file, 0L));
      long position = 0;
      for (FileSplit split : splits) {
        long first = position;
        completed.add(completing(split, first, fillers));
        position += counted ? split.countRows() : 0;
      }
    });
    return completed;
  }

  private FileSplit completing(FileSplit split, long first, List<Filler> fillers) {
    return new FileSplit() {
      @Override
      public void read(Consumer<RowBlock> blocks) {
        ComputedColumns.this.read(split, first, fillers, blocks);
      }

      @Override
      public long heapBytes() {
        return split.heapBytes();
      }
    };
  }

  private void read(FileSplit split, long first, List<Filler> fillers, Consumer<RowBlock> blocks) {
    BlockBuilder rows = new BlockBuilder(directive.schema().types(), blocks);
    boolean skipsNaN = directive.option("nan").equals(DeclaredColumn.SKIP);
    AtomicLong next = new AtomicLong(first);
    split.read(block -> {
      long position = next.getAndAdd(block.rows());
      for (int row = 0; row < block.rows(); row++) {
        if (!skipsNaN || block.columns()[stored.size()][row] == 0) {
          for (Filler filler : fillers) {
            filler.fill(rows, block, row, position + row);
          }
          rows.endRow();
        }
      }
    });
    rows.flush();
  }

  private List<Filler> fillers(Path file, long chunkStart) {
    return IntStream.range(0, wanted.size())
        .mapToObj(column -> filler(file, chunkStart, column))
        .toList();
  }

  private Filler filler(Path file, long chunkStart, int column) {
    String source = wanted.get(column);
    if (stored.contains(column)) {
      return copying(stored.indexOf(column), column);
    }
    if (source.equals(ROW) || source.equals(JOINED_ROW)) {
      long start = source.equals(ROW) ? 0 : chunkStart;
      ColumnConversion conversion = conversion(file, Type.NUMBER, column);
      return (rows, _, _, position) ->
          rows.set(column, conversion.apply(start + position, position));
    }
    return constant(file, valueOfFile(file, source), column);
  }

  /** The values that tell a file's rows from those of other files. */
  private List<Object> valuesOfFile(Path file) {
    return wanted.stream()
        .filter(source -> source.startsWith("@") && !List.of(ROW, JOINED_ROW).contains(source))
        .map(source -> valueOfFile(file, source))
        .map(value -> value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value)
        .toList();
  }

  /** Whether {@code nan} skips all of the file's rows, for a null in its folders. */
  private boolean isSkipped(Path file) {
    return wanted.stream()
        .anyMatch(source ->
            source.startsWith(PartitionFolders.PREFIX) && valueOfFolder(file, source).isEmpty());
  }

  private Optional<Object> valueOfFolder(Path file, String source) {
    return PartitionFolders.value(
        file,
        source.substring(PartitionFolders.PREFIX.length()),
        directive.declared(wanted.indexOf(source)));
  }

  private Object valueOfFile(Path file, String source) {
    if (source.startsWith(PartitionFolders.PREFIX)) {
      return valueOfFolder(file, source).orElse(file);
    }
    Matcher name = NAME.matcher(source);
    if (name.matches()) {
      return name.group(1) == null
          ? fileName(file)
          : numberInName(file, Integer.parseInt(name.group(1)));
    }
    if (!source.contains("/")) {
      throw directive.error(
          "there is no column " + source,
          "Choose from @row, @joined_row, @name, @name[0] and an attribute, such as @Header/Time.");
    }
    return FileFormat.ofInput(file, directive).attribute(file, directive, source.substring(1));
  }

  private Filler copying(int from, int column) {
    Type type = directive.schema().types().get(column);
    if (type == Type.SYMBOL) {
      return (rows, read, row, _) ->
          rows.setSymbol(column, read.symbols().bytes(read.columns()[from][row]));
    }
    return (rows, read, row, _) -> rows.set(column, read.columns()[from][row]);
  }

  private Filler constant(Path file, Object value, int column) {
    if (!(value instanceof Number number)) {
      conversion(file, Type.SYMBOL, column);
      byte[] symbol = value instanceof byte[] bytes ? bytes : value.toString().getBytes(UTF_8);
      return (rows, _, _, _) -> rows.setSymbol(column, symbol);
    }
    long converted =
        switch (number) {
          case Double _, Float _ ->
              conversion(file, Type.FLOAT, column)
                  .apply(Double.doubleToRawLongBits(number.doubleValue()), 0);
          case BigInteger _ -> conversion(file, Type.UNSIGNED, column).apply(number.longValue(), 0);
          default -> conversion(file, Type.NUMBER, column).apply(number.longValue(), 0);
        };
    return (rows, _, _, _) -> rows.set(column, converted);
  }

  private ColumnConversion conversion(Path file, Type from, int column) {
    return new ColumnConversion(
        file,
        wanted.get(column),
        from,
        DeclaredColumn.strict(directive.schema().types().get(column)));
  }

  private void checkReplacementForNaN() {
    String text = directive.option("nan").filter(option -> !option.equals("skip")).orElse("0");
    try {
      Values.parseNumeric(Type.FLOAT, text);
    } catch (NumberFormatException e) {
      throw directive.error("nan cannot be " + text, "Write skip, or a number to take its place.");
    }
  }

  private static Long numberInName(Path file, int index) {
    return DIGITS
        .matcher(HDF5_ENDING.matcher(fileName(file)).replaceFirst(""))
        .results()
        .skip(index)
        .map(MatchResult::group)
        .findFirst()
        .filter(digits -> digits.length() < 19)
        .map(Long::valueOf)
        .orElseThrow(() ->
            new InputError(
                file.toString(),
                "its name has no number for @name[" + index + "]",
                "In snap_099.3.hdf5, @name[0] is 99 and @name[1] is 3."));
  }

  private static String fileName(Path file) {
    return String.valueOf(file.getFileName());
  }
}
