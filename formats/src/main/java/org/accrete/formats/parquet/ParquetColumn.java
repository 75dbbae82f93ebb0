package org.accrete.formats.parquet;

import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntToLongFunction;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.InputError;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.ColumnConversion;
import org.accrete.formats.common.DeclaredColumn;
import org.jspecify.annotations.Nullable;

/** One column of one row group, read a value at a time. It holds one page, and its dictionary. */
final class ParquetColumn {
  /** A column of the file that the relation wants, and the column that masks its values. */
  record Choice(ColumnSchema schema, ColumnConversion conversion, Optional<Choice> mask) {
    static Choice of(
        Path file, ColumnSchema schema, DeclaredColumn declared, Optional<ColumnSchema> mask) {
      return new Choice(
          schema,
          new ColumnConversion(
              file, schema.fieldPath().toString(), storedType(file, schema), declared),
          mask.map(flags -> of(file, flags, DeclaredColumn.strict(Type.NUMBER), Optional.empty())));
    }
  }

  private static final PageBody.Strings NO_STRINGS = () -> new byte[0];

  private final ColumnSchema schema;
  private final ColumnConversion conversion;
  private final ColumnMetaData chunk;
  private final FileChannel file;
  private final long end;
  private final @Nullable ParquetColumn masking;

  /** Takes the sign from a narrow unsigned integer. */
  private final long mask;

  private long heldBytes;
  private long decodingBytes;
  private long nextPage;
  private IntToLongFunction dictionaryNumbers =
      _ -> {
        throw new NoSuchElementException();
      };
  private List<byte[]> dictionaryStrings = List.of();
  private IntToLongFunction numbers = _ -> 0;
  private PageBody.Strings strings = NO_STRINGS;
  private int pageRows;
  private int next;

  ParquetColumn(Choice choice, FileChannel file, RowGroup group) throws IOException {
    schema = choice.schema();
    conversion = choice.conversion();
    ColumnChunk stored = group.columns().get(schema.columnIndex());
    chunk = stored.metaData();
    this.file = file;
    mask =
        conversion.stored() == Type.UNSIGNED && schema.type() == PhysicalType.INT32
            ? 0xFFFFFFFFL
            : -1L;
    nextPage = stored.chunkStartOffset();
    end = nextPage + chunk.totalCompressedSize();
    measurePages(group.numRows());
    masking =
        choice.mask().isPresent() ? new ParquetColumn(choice.mask().get(), file, group) : null;
    heldBytes += masking == null ? 0 : heapBytes(List.of(masking));
  }

  /** The most heap that these columns take when they are read side by side. */
  static long heapBytes(List<ParquetColumn> columns) {
    return columns.stream().mapToLong(column -> column.heldBytes).sum()
        + columns.stream().mapToLong(column -> column.decodingBytes).max().orElse(0);
  }

  /** The pages must fill the chunk exactly, and hold one value for each of the group's rows. */
  private void measurePages(long rows) throws IOException {
    ParquetFooter.require(
        nextPage > 0 && nextPage < end && end < file.size(), "a column lies outside the file");
    long at = nextPage;
    long values = 0;
    long largest = 0;
    while (at < end) {
      PageExtent page = PageExtent.at(file, at, end);
      if (page.dictionary()) {
        heldBytes += page.decodedBytes(schema);
      } else {
        largest = Math.max(largest, page.decodedBytes(schema));
        values += page.values();
      }
      decodingBytes = Math.max(decodingBytes, page.decodingBytes());
      at = page.end();
    }
    heldBytes += largest;
    ParquetFooter.require(
        at == end && values == rows && chunk.numValues() == rows,
        "the pages of " + chunk.pathInSchema() + " disagree with the footer");
  }

  /** Copies the next value, which is that of row {@code position} of the file. */
  void copy(long position, BlockBuilder rows, int column) throws IOException {
    if (masking != null && masking.nextNumber(position) != 0) {
      rows.set(column, conversion.masked(position));
      nextNumber(position);
    } else if (conversion.stored() == Type.SYMBOL) {
      loadPages(position);
      rows.setSymbol(column, strings.next());
      next++;
    } else {
      rows.set(column, conversion.apply(nextNumber(position), position));
    }
  }

  private long nextNumber(long position) throws IOException {
    loadPages(position);
    return numbers.applyAsLong(next++) & mask;
  }

  private void loadPages(long position) throws IOException {
    while (next == pageRows) {
      loadPage(position);
    }
  }

  private void loadPage(long position) throws IOException {
    // The last page can be collected while the next is decoded.
    numbers = _ -> 0;
    strings = NO_STRINGS;
    PageExtent extent = PageExtent.at(file, nextPage, end);
    nextPage = extent.end();
    if (extent.values() == 0) {
      return;
    }
    PageBody page = PageBody.read(file, extent, schema, chunk.codec());
    if (extent.dictionary()) {
      takeDictionary(page);
      return;
    }
    refuseNull(page.firstNull(), position);
    pageRows = extent.values();
    next = 0;
    if (page.refersToDictionary()) {
      int[] positions = page.positions();
      numbers = row -> dictionaryNumbers.applyAsLong(positions[row]);
      strings = () -> dictionaryStrings.get(positions[next]);
    } else if (conversion.stored() == Type.SYMBOL) {
      strings = page.strings();
    } else {
      numbers = page.numbers(schema.type());
    }
  }

  private void takeDictionary(PageBody page) throws IOException {
    if (conversion.stored() != Type.SYMBOL) {
      dictionaryNumbers = page.numbers(schema.type());
      return;
    }
    PageBody.Strings entries = page.strings();
    dictionaryStrings = new ArrayList<>(page.count());
    while (dictionaryStrings.size() < page.count()) {
      dictionaryStrings.add(entries.next());
    }
  }

  private void refuseNull(OptionalInt row, long firstRow) {
    if (row.isPresent()) {
      throw conversion.error(
          firstRow + row.getAsInt(),
          "the value is null",
          "Drop such rows, or fill them in, say with -1.");
    }
  }

  private static Type storedType(Path file, ColumnSchema schema) {
    LogicalType meaning = schema.logicalType();
    boolean unsigned = meaning instanceof LogicalType.IntType integer && !integer.isSigned();
    InputError unsupported =
        new InputError(
            file.toString(),
            schema.fieldPath() + " holds lists, decimals or values of a fixed length",
            "Write it as plain integers, floats or strings, or leave it out.");
    if (schema.maxRepetitionLevel() > 0 || meaning instanceof LogicalType.DecimalType) {
      throw unsupported;
    }
    return switch (schema.type()) {
      case BOOLEAN, INT32, INT64 -> unsigned ? Type.UNSIGNED : Type.NUMBER;
      case FLOAT, DOUBLE -> Type.FLOAT;
      case BYTE_ARRAY -> Type.SYMBOL;
      case INT96, FIXED_LEN_BYTE_ARRAY -> throw unsupported;
    };
  }
}
