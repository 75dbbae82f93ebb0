package org.accrete.core.table;

import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.util.List;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.jspecify.annotations.Nullable;

/**
 * Scans a table file of storage formats 2 to 4, whose layout is in {@link TableHeader}. It ignores
 * any index that the file has, and shows the rows as an unordered run.
 */
final class LegacyFile implements TableFile {
  private final Part part;
  private final MemorySegment file;
  private final SymbolDictionary symbols;
  private final TableHeader header;
  private final RunSchema schema;
  private final VerifiedField[] columns;
  private final @Nullable RunLengthColumn[] runs;
  private final VerifiedField starts;
  private final FileSymbolReader listed;
  private final KeyRepeater repeater;

  /** A group's first row is stored less its number times this, which is in units of 2^-32. */
  private final long rowsPerGroup;

  LegacyFile(Part part, MemorySegment file, Footer footer, SymbolDictionary symbols) {
    this.part = part;
    this.file = file;
    this.symbols = symbols;
    BlockVerifier verifier = new BlockVerifier(part, file, footer);
    header = TableHeader.read(file, verifier);
    schema = new RunSchema(header.types(), List.of());
    columns = new VerifiedField[schema.width()];
    runs = new RunLengthColumn[schema.width()];
    for (int column = 0; column < columns.length; column++) {
      columns[column] = new VerifiedField(header.columns().get(column), file, verifier);
      PackedField runEnds = header.runEnds().get(column);
      if (runEnds.count() > 0) {
        VerifiedField ends = new VerifiedField(runEnds, file, verifier);
        runs[column] = new RunLengthColumn(columns[column], ends, runEnds.count());
      }
    }
    starts = new VerifiedField(header.starts(), file, verifier);
    listed = new FileSymbolReader(file, verifier, header.symbolStarts(), symbols);
    rowsPerGroup = ((long) header.rows() << Integer.SIZE) / Math.max(1, header.groups());
    repeater = new KeyRepeater(header.rows(), header.groups(), this::readStarts);
  }

  @Override
  public void read(int column, int fromRow, int count, long[] out, int outStart) {
    try {
      RunLengthColumn inRuns = runs[column];
      if (inRuns != null) {
        inRuns.scan(fromRow, count, out, outStart);
      } else if (header.groups() == header.rows() || !header.key().contains(column)) {
        columns[column].read(fromRow, count, out, outStart);
      } else {
        repeater.read(columns[column]::read, fromRow, count, out, outStart);
      }
      if (types().get(column) == Type.SYMBOL) {
        listed.translate(out, outStart, count);
      }
    } finally {
      Reference.reachabilityFence(file);
    }
  }

  private void readStarts(int from, int count, long[] out, int at) {
    starts.read(from, count, out, at);
    for (int i = 0; i < count; i++) {
      out[at + i] = (int) out[at + i] + (((from + i) * rowsPerGroup) >>> Integer.SIZE);
    }
  }

  @Override
  public void readStored(int column, int from, int count, long[] out, int outStart) {
    read(column, from, count, out, outStart);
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
    return Math.min(1, rows());
  }

  @Override
  public RunSchema schema() {
    return schema;
  }

  @Override
  public SymbolDictionary symbols() {
    return symbols;
  }

  @Override
  public boolean isOrdered() {
    return false;
  }

  @Override
  public boolean isKey(int column) {
    return false;
  }

  @Override
  public int blockRows() {
    return Integer.MAX_VALUE;
  }

  @Override
  public Statistics.ColumnBounds bounds(int column, int fromRow, int toRow) {
    return Statistics.ColumnBounds.UNKNOWN;
  }

  @Override
  public TableFile reopen() {
    throw onlyScanned();
  }

  @Override
  public int start(int group) {
    throw onlyScanned();
  }

  @Override
  public void ranges(int[] groups, int count, long[] firstRows, long[] endRows) {
    throw onlyScanned();
  }

  @Override
  public void gather(int column, int[] positions, int count, long[] out) {
    throw onlyScanned();
  }

  @Override
  public void find(long[][] keys, long[] hashes, int count, int[] groups) {
    throw onlyScanned();
  }

  @Override
  public int firstGroupFrom(long hash) {
    throw onlyScanned();
  }

  private IllegalStateException onlyScanned() {
    return new IllegalStateException(
        "table " + part.table() + " is in an old format, and can only be scanned");
  }
}
