package org.accrete.control.state;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.control.api.NameLimit;
import org.accrete.core.query.QueryState;
import org.accrete.core.table.AnswerFile;
import org.accrete.core.wire.Tag;

/**
 * How a query ended. It never changes.
 *
 * @param answers by output or counted relation, its table; none unless the query is complete, or
 *     only its save was refused
 * @param sequence higher than that of any snapshot taken while it ran
 * @param notes why outputs are empty
 * @param smallAnswers what a small query has in place of {@code answers}
 * @param sharedProgram if present, the submission has no text, and the history no costs of rules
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
    @Tag(9) Optional<SharedProgram.Difference> sharedProgram)
    implements CatalogueEntry {
  /** Every listing has the reason, and programs choose what is quoted in it. */
  public static final int LONGEST_REASON = 4000;

  /**
   * A relation whose rows share a file with others. One that is empty or only counted has no slice.
   */
  public record SmallAnswer(
      @Tag(1) long rows, @Tag(2) long digest, @Tag(3) Optional<AnswerFile.Slice> slice) {}

  /** Of a query that was run in stages. */
  public QueryOutcome(
      long query,
      QueryState state,
      String reason,
      long atMillis,
      Map<String, Long> answers,
      long sequence,
      List<String> notes) {
    this(query, state, reason, atMillis, answers, sequence, notes, Map.of(), Optional.empty());
  }

  /** Also shortens what an earlier build has stored. */
  public QueryOutcome {
    reason = NameLimit.shortened(reason, LONGEST_REASON);
    notes = notes.stream().map(note -> NameLimit.shortened(note, LONGEST_REASON)).toList();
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
