package org.accrete.formats.parquet;

import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import org.accrete.core.columns.Type;
import org.accrete.formats.common.BlockBuilder;
import org.jspecify.annotations.Nullable;

/** One column of one row group, read a value at a time. It holds one page, and its dictionary. */
final class ParquetColumn {
  private static final PageBody.Strings NO_STRINGS = () -> new byte[0];

  private final ColumnSchema schema;
  private final ParquetField field;
  private final boolean holdsBytes;
  private final boolean holdsLists;
  private final ColumnMetaData chunk;
  private final FileChannel file;
  private final PageBuffers shared;
  private final long end;
  private final @Nullable ParquetColumn masking;

  /** Takes the sign from a narrow unsigned integer. */
  private final long mask;

  private long heldBytes;
  private long decodingBytes;
  private long sharedBytes;
  private long nextPage;
  private long[] dictionaryNumbers = {};
  private List<byte[]> dictionaryStrings = List.of();
  private long[] numbers = {};

  /** Whether each of the page's entries is a row's number, as it stands. */
  private boolean isPlain;

  private PageBody.Strings strings = NO_STRINGS;
  private int[] definitions = {};
  private int[] repetitions = {};
  private int entries;
  private int entry;

  /** The page's next value. It lags behind {@link #entry} by the nulls that have been passed. */
  private int next;

  ParquetColumn(ParquetField choice, FileChannel file, RowGroup group, PageBuffers shared)
      throws IOException {
    this.shared = shared;
    schema = choice.schema();
    field = choice;
    holdsBytes = ParquetField.holdsBytes(schema);
    holdsLists = schema.maxRepetitionLevel() > 0;
    ColumnChunk stored = group.columns().get(schema.columnIndex());
    chunk = stored.metaData();
    this.file = file;
    mask =
        field.conversion().stored() == Type.UNSIGNED && schema.type() == PhysicalType.INT32
            ? 0xFFFFFFFFL
            : -1L;
    nextPage = stored.chunkStartOffset();
    end = nextPage + chunk.totalCompressedSize();
    measurePages(group.numRows());
    masking =
        choice.mask().isPresent()
            ? new ParquetColumn(choice.mask().get(), file, group, shared)
            : null;
    heldBytes += masking == null ? 0 : heapBytes(List.of(masking));
  }

  /** The most heap that these columns take when they are read side by side. */
  static long heapBytes(List<ParquetColumn> columns) {
    return columns.stream().mapToLong(column -> column.heldBytes).sum()
        + columns.stream().mapToLong(column -> column.decodingBytes).max().orElse(0)
        + columns.stream().mapToLong(column -> column.sharedBytes).max().orElse(0);
  }

  /**
   * The pages must fill the chunk exactly, and hold a value or a list for each of the group's rows.
   */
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
      if (page.holdsWords(schema)) {
        sharedBytes = Math.max(sharedBytes, page.decodingBytes());
      } else {
        decodingBytes = Math.max(decodingBytes, page.decodingBytes());
      }
      at = page.end();
    }
    heldBytes += largest;
    ParquetFooter.require(
        at == end && (holdsLists ? values >= rows : values == rows) && chunk.numValues() == values,
        "the pages of " + chunk.pathInSchema() + " disagree with the footer");
  }

  /**
   * Copies 1 to {@code most} of the next rows, from row {@code position} of the file, and returns
   * how many.
   */
  int copy(long position, int most, BlockBuilder rows, int column) throws IOException {
    loadPages();
    if (!isPlain) {
      copyRow(position, rows, column);
      return 1;
    }
    int count =
        field
            .conversion()
            .putAll(numbers, next, Math.min(most, entries - entry), position, rows, column);
    next += count;
    entry += count;
    return count;
  }

  private void copyRow(long position, BlockBuilder rows, int column) throws IOException {
    boolean isMasked = masking != null && masking.nextFlag();
    if (!seekElement()) {
      field
          .conversion()
          .putMissing("the list has no element " + field.element(), position, rows, column);
      return;
    }
    if (isMasked || isNull()) {
      field
          .conversion()
          .putMissing(
              isMasked ? "the value is masked" : "the value is null", position, rows, column);
      skipEntry();
    } else if (holdsBytes) {
      field.put(nextBytes(), position, rows, column);
    } else {
      field.put(nextNumber(), position, rows, column);
    }
    skipRestOfList();
  }

  /** Passes over the next row, and returns how many entries it has. */
  long skipRow() throws IOException {
    loadPages();
    skipEntry();
    return 1 + skipRestOfList();
  }

  private boolean nextFlag() throws IOException {
    if (!seekElement()) {
      return false;
    }
    boolean flag = !isNull() && numbers[next] != 0;
    skipEntry();
    skipRestOfList();
    return flag;
  }

  /** Moves to the wanted entry of the next row, or past that row if its list is too short. */
  private boolean seekElement() throws IOException {
    loadPages();
    for (int element = 0; element < field.element(); element++) {
      skipEntry();
      if (!continuesList()) {
        return false;
      }
    }
    return true;
  }

  private long skipRestOfList() throws IOException {
    long skipped = 0;
    for (; holdsLists && continuesList(); skipped++) {
      skipEntry();
    }
    return skipped;
  }

  /** A list may go on in the next page. */
  private boolean continuesList() throws IOException {
    while (entry == entries && nextPage < end) {
      loadPage();
    }
    return entry < entries && repetitions[entry] != 0;
  }

  private boolean isNull() {
    return definitions.length > 0 && definitions[entry] != schema.maxDefinitionLevel();
  }

  private void skipEntry() throws IOException {
    if (!isNull()) {
      strings.next();
      next++;
    }
    entry++;
  }

  private byte[] nextBytes() throws IOException {
    byte[] bytes = strings.next();
    next++;
    entry++;
    return bytes;
  }

  private long nextNumber() {
    entry++;
    return numbers[next++];
  }

  private void loadPages() throws IOException {
    while (entry == entries) {
      loadPage();
    }
  }

  private void loadPage() throws IOException {
    PageExtent extent = PageExtent.at(file, nextPage, end);
    boolean holdsWords = extent.holdsWords(schema);
    // The last page can be collected while the next is decoded.
    numbers = holdsWords && numbers.length >= extent.values() ? numbers : new long[0];
    strings = NO_STRINGS;
    definitions = new int[0];
    repetitions = definitions;
    nextPage = extent.end();
    if (extent.values() == 0) {
      return;
    }
    PageBody page =
        PageBody.read(file, extent, schema, chunk.codec(), holdsWords ? shared : new PageBuffers());
    if (extent.dictionary()) {
      takeDictionary(page);
      return;
    }
    definitions = page.definitions();
    repetitions = page.repetitions();
    entries = extent.values();
    isPlain =
        page.count() == entries
            && masking == null
            && !holdsLists
            && !holdsBytes
            && !(schema.logicalType() instanceof LogicalType.DecimalType);
    entry = 0;
    next = 0;
    if (holdsWords) {
      numbers = page.words(numbers);
    } else if (page.count() > 0) {
      takeValues(page);
    }
  }

  private void takeValues(PageBody page) throws IOException {
    if (page.refersToDictionary()) {
      int[] positions = page.positions();
      numbers = new long[holdsBytes ? 0 : positions.length];
      for (int at = 0; at < numbers.length; at++) {
        numbers[at] = dictionaryNumbers[positions[at]];
      }
      strings = holdsBytes ? () -> dictionaryStrings.get(positions[next]) : NO_STRINGS;
    } else if (holdsBytes) {
      strings = page.strings(schema);
    } else {
      numbers = page.numbers(schema.type(), mask);
    }
  }

  private void takeDictionary(PageBody page) throws IOException {
    if (!holdsBytes) {
      dictionaryNumbers = page.numbers(schema.type(), mask);
      return;
    }
    PageBody.Strings words = page.strings(schema);
    dictionaryStrings = new ArrayList<>(page.count());
    while (dictionaryStrings.size() < page.count()) {
      dictionaryStrings.add(words.next());
    }
  }
}
