package org.accrete.control.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.accrete.core.columns.Hashing;
import org.accrete.core.table.AnswerFile;
import org.accrete.core.wire.Footprint;
import org.accrete.core.wire.Tag;

/**
 * Ended queries of one analyst, whose records and small answers have moved from the catalogue to a
 * file. Each takes eight bytes here.
 *
 * @param first the lowest id that it ever had
 * @param last the highest
 * @param index sorted; for each query, the hash of its receipt's name, and its id less the first
 * @param endedAtMillis when the latest of them ended
 * @param records their entries, as {@link CatalogueEdits}. The answers follow in the same file.
 * @param staged the tables of those whose answers are not small
 */
@Tag(72)
@SuppressWarnings("ArrayRecordComponent")
public record ArchivedQueries(
    @Tag(1) long first,
    @Tag(2) long last,
    @Tag(3) String analyst,
    @Tag(4) long[] index,
    @Tag(5) long endedAtMillis,
    @Tag(6) AnswerFile.Slice records,
    @Tag(7) List<StagedAnswer> staged)
    implements CatalogueEntry {
  private static final int MOST_NAMED = 100;

  /** Three copies of the catalogue, its charges and the manifest each have a map of the tables. */
  private static final long EXTRA_BYTES_PER_TABLE = 2 << 10;

  /** One table of a query's answer. */
  public record StagedAnswer(@Tag(1) long query, @Tag(2) long table) {}

  /** For these ended queries of one analyst, which are still in the catalogue. */
  public static ArchivedQueries of(
      Catalogue state, List<QueryOutcome> outcomes, AnswerFile.Slice records) {
    Function<QueryOutcome, SubmissionEntry> submission =
        each -> state.get(SubmissionEntry.class, each.query());
    long first = outcomes.getFirst().query();
    return new ArchivedQueries(
        first,
        outcomes.getLast().query(),
        submission.apply(outcomes.getFirst()).caller().analyst(),
        outcomes.stream()
            .mapToLong(each -> indexed(submission.apply(each).receipt(), each.query() - first))
            .sorted()
            .toArray(),
        outcomes.stream().mapToLong(QueryOutcome::atMillis).max().orElseThrow(),
        records,
        outcomes.stream()
            .flatMap(each ->
                each.answers().values().stream()
                    .map(table -> new StagedAnswer(each.query(), table)))
            .toList());
  }

  /** The first block of the file, by which a recovered cluster finds the records in it. */
  public static byte[] header(byte[] records) {
    return ByteBuffer.allocate(Long.BYTES).putInt(records.length).array();
  }

  public static AnswerFile.Extent recordsIn(byte[] file) {
    return new AnswerFile.Extent(1, ByteBuffer.wrap(file).getInt());
  }

  /** An element of {@link #index}. */
  public static long indexed(String receipt, long offset) {
    return Hashing.bytes(receipt.getBytes(UTF_8)) << Integer.SIZE | Math.toIntExact(offset);
  }

  /** Ends a refusal that asks the analyst to drop queries, since no listing has these. */
  public static String adviceOnDropping(Catalogue state, String analyst) {
    String oldest =
        state.all(ArchivedQueries.class).stream()
            .filter(archive -> archive.analyst.equals(analyst))
            .flatMapToLong(archive -> archive.queries().sorted())
            .limit(MOST_NAMED)
            .mapToObj(Long::toString)
            .collect(Collectors.joining(", "));
    return oldest.isEmpty()
        ? ""
        : ". Your archived queries count too, and the oldest are " + oldest;
  }

  public LongStream queries() {
    return Arrays.stream(index).map(this::queryOf);
  }

  public boolean has(long query) {
    return first <= query && query <= last && queries().anyMatch(each -> each == query);
  }

  /** Takes what {@link #indexed} gives for a receipt and the offset 0. */
  public boolean mayHaveReceipt(long hash) {
    int found = Arrays.binarySearch(index, hash);
    int next = found >= 0 ? found : -found - 1;
    return next < index.length && index[next] >> Integer.SIZE == hash >> Integer.SIZE;
  }

  public ArchivedQueries without(long query) {
    return new ArchivedQueries(
        first,
        last,
        analyst,
        Arrays.stream(index).filter(each -> queryOf(each) != query).toArray(),
        endedAtMillis,
        records,
        staged.stream().filter(each -> each.query != query).toList());
  }

  public List<Long> stagedTables() {
    return staged.stream().map(StagedAnswer::table).toList();
  }

  /** Those that it keeps alive. */
  public List<Long> tables() {
    return Stream.concat(Stream.of(records.part().table()), stagedTables().stream()).toList();
  }

  private long queryOf(long element) {
    return first + (int) element;
  }

  @Override
  public long heapBytes() {
    return Footprint.of(this) + EXTRA_BYTES_PER_TABLE * staged.size();
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.ARCHIVE, first);
  }
}
