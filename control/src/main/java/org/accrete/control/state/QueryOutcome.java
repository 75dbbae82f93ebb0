package org.accrete.control.state;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.accrete.control.api.NameLimit;
import org.accrete.control.api.QueryResult;
import org.accrete.core.query.QueryState;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.table.AnswerFile;
import org.accrete.core.table.Part;
import org.accrete.core.wire.Tag;

/**
 * How a query ended. Nothing changes later but {@code reportedAtMillis}.
 *
 * @param answers by output or counted relation, its table; none unless the query is complete, or
 *     only its save was refused
 * @param sequence higher than that of any snapshot taken while it ran
 * @param notes why outputs are empty
 * @param smallAnswers what a small query has in place of {@code answers}
 * @param sharedProgram if present, the submission has no text, and the history no costs of rules
 * @param savedAnswers what a query of a refresh has in place of {@code answers}
 * @param reportedAtMillis when the owner of a cheap answer was told of it; 0 if that is not known
 */
@Tag(15)
public record QueryOutcome(
    @Tag(1) long query,
    @Tag(2) QueryState state,
    @Tag(3) String reason,
    @Tag(4) long atMillis,
    @Tag(5) Map<String, Long> answers,
    @Tag(6) long sequence,
    @Tag(7) List<String> notes,
    @Tag(8) Map<String, SmallAnswer> smallAnswers,
    @Tag(9) Optional<SharedProgram.Difference> sharedProgram,
    @Tag(10) Map<String, SavedAnswer> savedAnswers,
    @Tag(11) long reportedAtMillis)
    implements CatalogueEntry {
  /** Every listing has the reason, and programs choose what is quoted in it. */
  public static final int LONGEST_REASON = 4000;

  /**
   * A relation whose rows share a file with others. One that is empty or only counted has no slice.
   */
  public record SmallAnswer(
      @Tag(1) long rows, @Tag(2) long digest, @Tag(3) Optional<AnswerFile.Slice> slice) {}

  /**
   * A refreshed relation. The outcome does not keep its tables alive, or a week of refreshes would
   * keep a week of versions.
   */
  public record SavedAnswer(
      @Tag(1) long rows,
      @Tag(2) long digest,
      @Tag(3) List<Long> segments,
      @Tag(4) List<Long> removed) {

    /** It has no parts once any of its tables has gone. */
    public QueryResult.Relation locate(RelationSchema schema, Catalogue state) {
      boolean isKept = Stream.concat(segments.stream(), removed.stream()).allMatch(state::hasTable);
      Function<List<Long>, List<Part>> parts =
          tables ->
              tables.stream()
                  .filter(_ -> isKept)
                  // A sorted answer's order runs through its partitions.
                  .flatMap(table ->
                      state.parts(table).stream().sorted(Comparator.comparingInt(Part::partition)))
                  .toList();
      return new QueryResult.Relation(
          schema, rows, digest, parts.apply(segments), Optional.empty(), parts.apply(removed));
    }
  }

  /** Of a query that was run in stages. */
  public QueryOutcome(
      long query,
      QueryState state,
      String reason,
      long atMillis,
      Map<String, Long> answers,
      long sequence,
      List<String> notes) {
    this(
        query,
        state,
        reason,
        atMillis,
        answers,
        sequence,
        notes,
        Map.of(),
        Optional.empty(),
        Map.of(),
        0);
  }

  /** Also shortens what an earlier build has stored. */
  public QueryOutcome {
    reason = NameLimit.shortened(reason, LONGEST_REASON);
    notes = notes.stream().map(note -> NameLimit.shortened(note, LONGEST_REASON)).toList();
  }

  public QueryOutcome with(Map<String, SavedAnswer> saved) {
    return with(smallAnswers, saved, reportedAtMillis);
  }

  private QueryOutcome with(
      Map<String, SmallAnswer> small, Map<String, SavedAnswer> saved, long reportedAt) {
    return new QueryOutcome(
        query,
        state,
        reason,
        atMillis,
        answers,
        sequence,
        notes,
        small,
        sharedProgram,
        saved,
        reportedAt);
  }

  public QueryOutcome reportedAt(long millis) {
    return with(smallAnswers, savedAnswers, millis);
  }

  /** The same rows, in other slices. */
  public QueryOutcome moved(UnaryOperator<AnswerFile.Slice> move) {
    Map<String, SmallAnswer> moved = new TreeMap<>(smallAnswers);
    moved.replaceAll((_, old) -> new SmallAnswer(old.rows, old.digest, old.slice.map(move)));
    return with(moved, savedAnswers, reportedAtMillis);
  }

  public boolean hasAnswer() {
    return !answers.isEmpty() || !smallAnswers.isEmpty();
  }

  /** The tables that hold the answer, shared or not. */
  public Collection<Long> tables() {
    return smallAnswers.isEmpty()
        ? answers.values()
        : slices().map(slice -> slice.part().table()).toList();
  }

  public Stream<AnswerFile.Slice> slices() {
    return smallAnswers.values().stream().flatMap(answer -> answer.slice().stream());
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.OUTCOME, query);
  }
}
