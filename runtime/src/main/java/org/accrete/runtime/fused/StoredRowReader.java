package org.accrete.runtime.fused;

import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.memory.LimitExceeded;
import org.accrete.core.table.CorruptBlock;
import org.accrete.core.table.Matches;
import org.accrete.core.table.Part;
import org.accrete.core.table.RunList;
import org.accrete.core.table.TableFile;

/** Reads a few rows from this node's copies of parts, by key or whole. For one thread at a time. */
final class StoredRowReader {
  private static final System.Logger LOG = System.getLogger(StoredRowReader.class.getName());

  /** An open file keeps its space on the disk after it has been deleted. */
  private static final long KEEP_OPEN_NANOS = 2_000_000_000L;

  /** Of the symbols of one read. */
  private static final long MOST_TEXT_BYTES = 1 << 20;

  private static final int VECTOR_ROWS = 1024;

  private record OpenFile(CompletableFuture<Optional<MemorySegment>> bytes, TableFile file) {}

  private final FusedContext context;
  private final Map<Part, OpenFile> open = new HashMap<>();
  private final long[] hashes = new long[VECTOR_ROWS];
  private final int[] groups = new int[VECTOR_ROWS];
  private SymbolDictionary symbols = new SymbolDictionary(this::chargeSymbols);
  private Matches matches = new Matches(VECTOR_ROWS, VECTOR_ROWS);
  private long symbolBytes;
  private long openedAtNanos;

  StoredRowReader(FusedContext context) {
    this.context = context;
  }

  /** To be called between reads, and now and then while there are none. */
  void closeOldFiles() {
    long now = context.scheduler().nanos();
    if (symbolBytes > MOST_TEXT_BYTES
        || (!open.isEmpty() && now - openedAtNanos > KEEP_OPEN_NANOS)) {
      open.clear();
      matches = new Matches(VECTOR_ROWS, VECTOR_ROWS);
      symbolBytes = 0;
      symbols = new SymbolDictionary(this::chargeSymbols);
    }
    openedAtNanos = open.isEmpty() ? now : openedAtNanos;
  }

  /** How long its thread may sleep before it must {@link #closeOldFiles}. */
  long maxSleepNanos() {
    return open.isEmpty() ? Duration.ofMinutes(1).toNanos() : KEEP_OPEN_NANOS;
  }

  /** Asks storage for the read's files, in order. */
  List<CompletableFuture<Optional<MemorySegment>>> locate(FusedMessage.Read read) {
    List<CompletableFuture<Optional<MemorySegment>>> files = new ArrayList<>();
    read.partitions().forEach(each -> each.runs().forEach(run -> files.add(locate(run))));
    return files;
  }

  /** Storage makes a system call each time, to see whether the file has changed. */
  private CompletableFuture<Optional<MemorySegment>> locate(Part run) {
    OpenFile known = open.get(run);
    return known == null ? context.parts().openLocal(run) : known.bytes;
  }

  /** Answers a read, once storage has said which of its files are here. */
  FusedMessage.Reply answer(
      FusedMessage.Read read, List<CompletableFuture<Optional<MemorySegment>>> located) {
    closeOldFiles();
    Iterator<CompletableFuture<Optional<MemorySegment>>> next = located.iterator();
    List<Integer> lacking = positionsWith(read, _ -> next.next().resultNow().isEmpty());
    if (!lacking.isEmpty()) {
      return new FusedMessage.Lacking(read.id(), lacking);
    }
    try {
      RowBlock rows = rows(read, located.iterator());
      return rows.textBytes() > MOST_TEXT_BYTES
          ? new FusedMessage.TooMany(read.id())
          : new FusedMessage.Found(read.id(), rows.normalizeZeros().encode());
    } catch (LimitExceeded _) {
      return new FusedMessage.TooMany(read.id());
    } catch (CorruptBlock corrupt) {
      context.parts().suspect(corrupt.part());
      open.remove(corrupt.part());
      return new FusedMessage.Lacking(read.id(), positionsWith(read, corrupt.part()::equals));
    } catch (RuntimeException | InternalError e) {
      LOG.log(System.Logger.Level.WARNING, "rows could not be read for a small query", e);
      open.clear();
      return new FusedMessage.Lacking(read.id(), positionsWith(read, _ -> true));
    }
  }

  /** Tests every run, in order. */
  private static List<Integer> positionsWith(FusedMessage.Read read, Predicate<Part> test) {
    List<Integer> positions = new ArrayList<>();
    for (int position = 0; position < read.partitions().size(); position++) {
      for (Part run : read.partitions().get(position).runs()) {
        if (test.test(run)) {
          positions.add(position);
        }
      }
    }
    return positions;
  }

  private RowBlock rows(
      FusedMessage.Read read, Iterator<CompletableFuture<Optional<MemorySegment>>> located) {
    Optional<RowBlock> keys = read.keys().map(bytes -> RowBlock.decode(bytes, symbols));
    Collected found = new Collected(read);
    int first = 0;
    for (FusedMessage.PartitionKeys partition : read.partitions()) {
      List<TableFile> files = new ArrayList<>();
      partition
          .runs()
          .forEach(run -> files.add(file(run, located.next().resultNow().orElseThrow())));
      if (keys.isPresent()) {
        probe(RunList.of(files), keys.get(), first, first + partition.keys(), found);
      } else {
        for (TableFile file : files) {
          found.append(
              file.rows(), (column, values) -> file.read(column, 0, values.length, values));
        }
      }
      first += partition.keys();
    }
    return new RowBlock(read.types(), found.columns, found.rows, symbols);
  }

  private void probe(RunList runs, RowBlock all, int from, int to, Collected found) {
    long[][] keys = new long[all.types().size()][];
    for (int first = from; first < to; first += VECTOR_ROWS) {
      int count = Math.min(VECTOR_ROWS, to - first);
      Arrays.fill(hashes, 0, count, Hashing.SEED);
      for (int column = 0; column < keys.length; column++) {
        keys[column] = Arrays.copyOfRange(all.columns()[column], first, first + count);
        Hashing.extendAll(hashes, keys[column], all.types().get(column).portableBits(), count);
      }
      runs.find(keys, hashes, count, groups);
      matches.open(runs, keys, groups, count);
      for (int rows = matches.next(); rows > 0; rows = matches.next()) {
        found.append(rows, matches::read);
      }
    }
  }

  private TableFile file(Part part, MemorySegment bytes) {
    OpenFile known = open.get(part);
    if (known == null) {
      known =
          new OpenFile(
              CompletableFuture.completedFuture(Optional.of(bytes)),
              TableFile.open(part, bytes, symbols));
      open.put(part, known);
    }
    return known.file;
  }

  private void chargeSymbols(long bytes) {
    symbolBytes += bytes;
    if (symbolBytes > 8 * MOST_TEXT_BYTES) {
      throw new LimitExceeded("the rows hold too much text");
    }
  }

  /** The rows that one read has found so far. */
  private static final class Collected {
    private final FusedMessage.Read read;
    final long[][] columns;
    int rows;

    Collected(FusedMessage.Read read) {
      this.read = read;
      columns = new long[read.columns().size()][read.partitions().size()];
    }

    void requireRoom(long more) {
      if (rows + more > read.mostRows()) {
        throw new LimitExceeded("there are too many rows");
      }
    }

    /** {@code reading} fills an array with one of the table's columns. */
    void append(int count, BiConsumer<Integer, long[]> reading) {
      requireRoom(count);
      long[] values = new long[count];
      for (int column = 0; column < columns.length && count > 0; column++) {
        if (rows + count > columns[column].length) {
          columns[column] = Arrays.copyOf(columns[column], 2 * rows + count);
        }
        reading.accept(read.columns().get(column), values);
        System.arraycopy(values, 0, columns[column], rows, count);
      }
      rows += count;
    }
  }
}
