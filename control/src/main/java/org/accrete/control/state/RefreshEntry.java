package org.accrete.control.state;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.control.api.Caller;
import org.accrete.control.api.NameLimit;
import org.accrete.control.api.Recipe;
import org.accrete.core.query.QueryState;
import org.accrete.core.wire.Tag;

/**
 * A refresh of one data set.
 *
 * @param id taken from the tables' counter
 * @param queries those that it has begun, one for each recipe
 * @param refreshed the relations that its complete queries have derived
 * @param skipped the stale relations that it has not derived, or not yet
 * @param work present while it is running
 */
@Tag(90)
public record RefreshEntry(
    @Tag(1) long id,
    @Tag(2) Caller caller,
    @Tag(3) String dataset,
    @Tag(4) QueryState state,
    @Tag(5) String reason,
    @Tag(6) long endedAtMillis,
    @Tag(7) List<Long> queries,
    @Tag(8) List<String> refreshed,
    @Tag(9) List<String> skipped,
    @Tag(10) List<String> notes,
    @Tag(11) Optional<Work> work)
    implements CatalogueEntry {
  public static final int MOST_NOTES = 20;

  /**
   * What a refresh has done, and has yet to do.
   *
   * @param snapshot the data sets that it reads, as they were when it began. Its own comes first,
   *     and has the results so far under {@linkplain Table.Span#isPending pending} versions.
   * @param waiting the numbers of the recipes that are left, in the order in which they will run
   * @param isRunning whether the last query is that of the first waiting recipe
   * @param stale the relations of the snapshot that were stale when it was taken
   * @param startsAfresh whether the first waiting recipe is run without its former rows
   */
  public record Work(
      @Tag(1) List<DatasetEntry> snapshot,
      @Tag(2) List<Long> waiting,
      @Tag(3) boolean isRunning,
      @Tag(4) List<Result> results,
      @Tag(5) List<StaleRelation> stale,
      @Tag(6) boolean startsAfresh) {
    public Work running(boolean afresh) {
      return new Work(snapshot, waiting, true, results, stale, afresh);
    }

    /** Has the same recipe run again, without its former rows. */
    public Work again() {
      return new Work(snapshot, waiting, false, results, stale, true);
    }

    /** The same, with more relations that it must not take for current. */
    public Work withStale(List<StaleRelation> more) {
      return new Work(snapshot, waiting, isRunning, results, union(stale, more), startsAfresh);
    }

    /** Goes on to the next recipe. */
    public Work next(List<DatasetEntry> datasets, List<Result> all) {
      return new Work(
          List.copyOf(datasets), waiting.stream().skip(1).toList(), false, all, stale, false);
    }

    /** Whether it was begun in format 6, which did not record what was stale. */
    public boolean lacksStaleness() {
      return stale.isEmpty() && !(waiting.isEmpty() && results.isEmpty());
    }
  }

  /**
   * What one query has derived, and from what.
   *
   * @param recipe the number of the one that it replaces
   * @param links the section of stored relations that its program was given
   */
  public record Result(
      @Tag(1) long recipe,
      @Tag(2) long pendingVersion,
      @Tag(3) List<Recipe.Input> read,
      @Tag(4) Baseline baseline,
      @Tag(5) List<RelationChange> changes,
      @Tag(6) String links,
      @Tag(7) List<Recipe.Lookup> lookups) {}

  public static RefreshEntry queued(long id, Caller caller, String dataset) {
    return new RefreshEntry(
        id,
        caller,
        dataset,
        QueryState.QUEUED,
        "",
        0,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        Optional.empty());
  }

  public RefreshEntry with(Work next) {
    return new RefreshEntry(
        id,
        caller,
        dataset,
        QueryState.RUNNING,
        "",
        0,
        queries,
        refreshed,
        skipped,
        notes,
        Optional.of(next));
  }

  public RefreshEntry withQuery(long query) {
    return new RefreshEntry(
        id,
        caller,
        dataset,
        state,
        "",
        0,
        union(queries, List.of(query)),
        refreshed,
        skipped,
        notes,
        work);
  }

  public RefreshEntry withRefreshed(List<String> relations) {
    List<String> left = skipped.stream().filter(each -> !relations.contains(each)).toList();
    return new RefreshEntry(
        id, caller, dataset, state, "", 0, queries, union(refreshed, relations), left, notes, work);
  }

  public RefreshEntry withSkipped(List<String> relations, List<String> why) {
    List<String> all =
        union(notes, why).stream()
            .limit(MOST_NOTES)
            .map(note -> NameLimit.shortened(note, QueryOutcome.LONGEST_REASON))
            .toList();
    return new RefreshEntry(
        id,
        caller,
        dataset,
        state,
        "",
        0,
        queries,
        refreshed,
        union(skipped, relations),
        all,
        work);
  }

  public RefreshEntry ended(QueryState ending, String why, long atMillis) {
    boolean isComplete = ending == QueryState.COMPLETE;
    return new RefreshEntry(
        id,
        caller,
        dataset,
        ending,
        why,
        atMillis,
        queries,
        isComplete ? refreshed : List.of(),
        isComplete ? skipped : union(refreshed, skipped),
        notes,
        Optional.empty());
  }

  /** Those that it keeps alive. */
  public List<Long> tables() {
    return work.stream()
        .flatMap(each -> each.snapshot.stream())
        .flatMap(each -> each.tables().stream())
        .toList();
  }

  private static <T> List<T> union(List<T> first, List<T> more) {
    return Stream.concat(first.stream(), more.stream()).distinct().toList();
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.REFRESH, id);
  }
}
