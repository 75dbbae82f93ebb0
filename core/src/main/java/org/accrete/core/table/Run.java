package org.accrete.core.table;

import java.util.Arrays;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Pager;
import org.jspecify.annotations.Nullable;

/** Reads a file that a {@link RunWriter} wrote. See {@link RunHeader} for its layout. */
final class Run implements TableFile {
  private final Part part;
  private final LineReader body;
  private final SymbolDictionary symbols;
  private final RunHeader header;
  private final PackedSeries[] packed;

  private final CachedSeries[] series;
  private final SymbolListReader listed;
  private final KeyRepeater repeater;
  private final boolean[] isKey;
  private final boolean keyed;

  /** If so, every group has this many rows; otherwise it is 0. */
  private final int rowsPerGroup;

  private final @Nullable CachedKeys cachedKeys;
  private @Nullable KeySearch search;
  private long probes;

  Run(Part part, LineReader body, SymbolDictionary symbols) {
    this.part = part;
    this.body = body;
    this.symbols = symbols;
    header = RunHeader.read(body);
    packed = header.series(body);
    series = new CachedSeries[packed.length];
    Arrays.setAll(series, at -> new CachedSeries(packed[at]));
    listed =
        new SymbolListReader(
            extra(RunHeader.Extra.SYMBOL_STARTS), extra(RunHeader.Extra.TEXT), symbols);
    repeater = new KeyRepeater(rows(), groups(), extra(RunHeader.Extra.STARTS)::read);
    isKey = new boolean[schema().width()];
    schema().key().forEach(column -> isKey[column] = true);
    keyed = !schema().key().isEmpty();
    rowsPerGroup = rows() == groups() ? 1 : keyed ? 0 : rows();
    cachedKeys =
        schema().hashIdentifiesKey() ? new CachedKeys(packed[schema().key().getFirst()]) : null;
  }

  PackedSeries extra(RunHeader.Extra which) {
    return packed[schema().width() + which.ordinal()];
  }

  PackedSeries packed(int column) {
    return packed[column];
  }

  Series series(RunHeader.Extra which) {
    return series[schema().width() + which.ordinal()];
  }

  Series series(int column) {
    return series[column];
  }

  @Override
  public TableFile reopen() {
    return new Run(part, body, symbols);
  }

  @Override
  public void cacheIn(Pager pager) {
    Arrays.stream(series).forEach(each -> each.cacheIn(pager));
    if (cachedKeys != null) {
      cachedKeys.cacheIn(pager);
    }
  }

  @Override
  public void expectAllKeys() {
    series[schema().width() + RunHeader.Extra.STARTS.ordinal()].expectProbes();
    if (cachedKeys != null) {
      cachedKeys.expectProbes();
    }
  }

  @Override
  public void readByPage(boolean byPage) {
    body.readByPage(byPage);
  }

  @Override
  public void expectRows(int fromRow, int count) {
    shareReadAhead(1);
    for (int column = 0; column < isKey.length; column++) {
      if (!isKey[column]) {
        packed[column].window.expect(fromRow, count);
      }
    }
  }

  @Override
  public void shareReadAhead(int files) {
    int bytes = ReadAheadWindow.bytesEach(body.memoryBytes(), files * (isKey.length + 1L));
    Arrays.stream(packed).forEach(each -> each.window.share(bytes));
  }

  @Override
  public long probes() {
    return probes;
  }

  @Override
  public long bytes() {
    return part.bytes();
  }

  @Override
  public int rows() {
    return header.rows();
  }

  @Override
  public int groups() {
    return header.groups();
  }

  @Override
  public RunSchema schema() {
    return header.schema();
  }

  @Override
  public SymbolDictionary symbols() {
    return symbols;
  }

  @Override
  public boolean isOrdered() {
    return header.ordered();
  }

  @Override
  public boolean isKey(int column) {
    return isKey[column];
  }

  @Override
  public int blockRows() {
    return 1 << header.blockBits();
  }

  /** From its first key's hash to its last one's. It must have rows. */
  HashRange hashes() {
    return keyed ? search().hashes() : new HashRange(Hashing.SEED, Hashing.SEED);
  }

  /** Keys are in order of their hashes, so only the whole run's bounds say anything about them. */
  @Override
  public Statistics.ColumnBounds bounds(int column, int fromRow, int toRow) {
    return isKey[column]
        ? packed[column].bounds(0, groups())
        : packed[column].bounds(fromRow, toRow);
  }

  @Override
  public int start(int group) {
    return rowsPerGroup > 0
        ? group * rowsPerGroup
        : (int) series(RunHeader.Extra.STARTS).get(group);
  }

  @Override
  public void ranges(int[] groups, int count, long[] firstRows, long[] endRows) {
    if (rowsPerGroup == 0) {
      series(RunHeader.Extra.STARTS).gatherPairs(groups, count, firstRows, endRows);
    }
    for (int i = 0; rowsPerGroup > 0 && i < count; i++) {
      firstRows[i] = (long) groups[i] * rowsPerGroup;
      endRows[i] = firstRows[i] + rowsPerGroup;
    }
  }

  @Override
  public void read(int column, int fromRow, int count, long[] out, int outStart) {
    if (isKey[column] && rowsPerGroup == 0) {
      repeater.read(
          (from, some, keys, at) -> readStored(column, from, some, keys, at),
          fromRow,
          count,
          out,
          outStart);
    } else {
      readStored(column, fromRow, count, out, outStart);
    }
  }

  @Override
  public void readStored(int column, int from, int count, long[] out, int outStart) {
    series[column].read(from, count, out, outStart);
    translate(column, out, outStart, count);
  }

  @Override
  public void gather(int column, int[] positions, int count, long[] out) {
    series(column).gather(positions, count, out);
    translate(column, out, 0, count);
  }

  @Override
  public void find(long[][] keys, long[] hashes, int count, int[] groups) {
    if (keys.length != schema().key().size()) {
      throw new IllegalArgumentException("table " + part.table() + " has another key");
    } else if (keyed && groups() > 0) {
      probes += count;
      search().find(keys, hashes, count, groups);
    } else {
      Arrays.fill(groups, 0, count, groups() == 0 ? ABSENT : 0);
    }
  }

  @Override
  public int firstGroupFrom(long hash) {
    if (keyed && groups() > 0) {
      return search().firstFrom(hash);
    }
    return Long.compareUnsigned(hash, Hashing.SEED) <= 0 ? 0 : groups();
  }

  private KeySearch search() {
    if (search == null) {
      KeyDirectory directory =
          new KeyDirectory(extra(RunHeader.Extra.FENCES), groups(), header.blockBits());
      search = new KeySearch(this, directory, cachedKeys, symbols);
    }
    return search;
  }

  private void translate(int column, long[] values, int start, int count) {
    if (types().get(column) == Type.SYMBOL) {
      listed.translate(values, start, count);
    }
  }
}
