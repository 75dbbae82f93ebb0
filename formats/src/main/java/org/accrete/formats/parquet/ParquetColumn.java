package org.accrete.formats.parquet;

import dev.hardwood.internal.reader.Dictionary;
import dev.hardwood.internal.reader.Page;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.InputError;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.ColumnConversion;
import org.accrete.formats.common.DeclaredColumn;
import org.jspecify.annotations.Nullable;

/** One column of one row group, read a value at a time. It holds one page, and its dictionary. */
final class ParquetColumn {
  /** A column of the file that the relation wants. */
  record Choice(ColumnSchema schema, ColumnConversion conversion) {
    static Choice of(Path file, ColumnSchema schema, DeclaredColumn declared) {
      return new Choice(
          schema,
          new ColumnConversion(
              file, schema.fieldPath().toString(), storedType(file, schema), declared));
    }
  }

  /** A page's strings, which are asked for in order. */
  private interface Strings {
    byte[] get(int row) throws IOException;
  }

  private static final Strings NO_STRINGS = _ -> new byte[0];

  private final ColumnSchema schema;
  private final ColumnConversion conversion;
  private final ColumnMetaData chunk;
  private final FileChannel file;
  private final long end;
  private long heldBytes;
  private long decodingBytes;
  private long nextPage;
  private @Nullable Dictionary dictionary;
  private IntToLongFunction numbers = _ -> 0;
  private Strings strings = NO_STRINGS;
  private int pageRows;
  private int next;

  ParquetColumn(Choice choice, FileChannel file, RowGroup group) throws IOException {
    schema = choice.schema();
    conversion = choice.conversion();
    ColumnChunk stored = group.columns().get(schema.columnIndex());
    chunk = stored.metaData();
    this.file = file;
    nextPage = stored.chunkStartOffset();
    end = nextPage + chunk.totalCompressedSize();
    measurePages(group.numRows());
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
  void copy(PageReader reader, long position, BlockBuilder rows, int column) throws IOException {
    while (next == pageRows) {
      loadPage(reader, position);
    }
    if (conversion.stored() == Type.SYMBOL) {
      rows.setSymbol(column, strings.get(next++));
    } else {
      rows.set(column, conversion.apply(numbers.applyAsLong(next++), position));
    }
  }

  private void loadPage(PageReader reader, long position) throws IOException {
    // The last page can be collected while the next is decoded.
    numbers = _ -> 0;
    strings = NO_STRINGS;
    PageExtent extent = PageExtent.at(file, nextPage, end);
    nextPage = extent.end();
    if (extent.values() == 0) {
      return;
    }
    if (extent.dictionary()) {
      dictionary = reader.dictionary(extent, schema, chunk);
      return;
    }
    pageRows = extent.values();
    next = 0;
    if (conversion.stored() == Type.SYMBOL && extent.sharesPrefixes()) {
      PrefixedStrings page = reader.prefixedStrings(extent, schema, chunk);
      refuseNull(page.firstNull(), position);
      strings = _ -> page.strings().readValue();
    } else {
      take(reader.values(extent, schema, chunk, dictionary), position);
    }
  }

  private void take(Page page, long position) {
    if (schema.maxDefinitionLevel() > 0) {
      refuseNull(IntStream.range(0, pageRows).filter(page::isNull).findFirst(), position);
    }
    long mask = conversion.stored() == Type.UNSIGNED ? 0xFFFFFFFFL : -1L;
    switch (page) {
      case Page.BooleanPage flags -> numbers = row -> flags.get(row) ? 1 : 0;
      case Page.IntPage ints -> numbers = row -> ints.get(row) & mask;
      case Page.LongPage longs -> numbers = longs::get;
      case Page.FloatPage floats -> numbers = row -> Double.doubleToRawLongBits(floats.get(row));
      case Page.DoublePage doubles -> numbers = row -> Double.doubleToRawLongBits(doubles.get(row));
      case Page.ByteArrayPage arrays -> strings = arrays::get;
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
