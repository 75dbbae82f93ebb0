package org.accrete.control.leader;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.accrete.control.api.Caller;
import org.accrete.control.api.Refusal;
import org.accrete.control.data.AnswerRetention;
import org.accrete.control.leadership.DeferredReply;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.state.ArchivedQueries;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.CatalogueEdits;
import org.accrete.control.state.CatalogueEntry;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.RequestReceipt;
import org.accrete.control.state.SharedProgram;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.core.memory.LruMap;
import org.accrete.core.wire.StoredCodec;
import org.jspecify.annotations.Nullable;

/**
 * Lets requests find the queries that have moved into {@link ArchivedQueries}. A query's entries
 * are read from its file, and are in the working state just while the request is being answered.
 */
final class ArchiveReader {
  private static final long CACHED_BYTES = 4 << 20;

  /** Each file takes a few megabytes of the heap. Further requests wait. */
  private static final int MOST_READS = 2;

  private final LeaderContext context;
  private final WorkingState workingState;
  private final Catalogue state;
  private final LruMap<Long, Catalogue> cache = new LruMap<>(CACHED_BYTES);
  private final Map<Long, CompletableFuture<Catalogue>> reads = new HashMap<>();

  ArchiveReader(LeaderContext context, WorkingState workingState) {
    this.context = context;
    this.workingState = workingState;
    state = workingState.state();
  }

  /** Begins on a request once the query that it names or repeats is at hand. */
  DeferredReply recalling(
      LeaderRequest request, Optional<Change> change, Supplier<DeferredReply> begin) {
    if (request instanceof LeaderRequest.AboutQuery about
        && state.find(SubmissionEntry.class, about.query()).isEmpty()) {
      return search(
          archivesThat(each -> each.has(about.query())),
          submission -> submission.query() == about.query(),
          begin);
    }
    String receipt =
        change
            .filter(each -> each.success() == Change.Success.WRITES_RECEIPT)
            .map(Change::receipt)
            .orElse(null);
    if (receipt == null
        || state
            .find(RequestReceipt.class, receipt)
            .filter(found -> state.find(SubmissionEntry.class, found.id()).isPresent())
            .isPresent()) {
      return begin.get();
    }
    long hash = ArchivedQueries.indexed(receipt, 0);
    return search(
        archivesThat(each -> each.mayHaveReceipt(hash)),
        submission -> submission.receipt().equals(receipt),
        begin);
  }

  /** Deletes the query if it is archived. This reads nothing, since the file may be lost. */
  void forget(Caller caller, long query) {
    for (ArchivedQueries archive : archivesThat(each -> each.has(query))) {
      caller.mustOwn(archive.analyst(), "query " + query);
      if (archive.index().length == 1) {
        workingState.remove(archive);
      } else {
        workingState.put(archive.without(query));
      }
    }
  }

  private List<ArchivedQueries> archivesThat(Predicate<ArchivedQueries> matches) {
    return state.all(ArchivedQueries.class).stream().filter(matches).toList();
  }

  private DeferredReply search(
      List<ArchivedQueries> archives,
      Predicate<SubmissionEntry> isWanted,
      Supplier<DeferredReply> begin) {
    return archives.isEmpty() ? begin.get() : new Search(archives, isWanted, begin);
  }

  private final class Search implements DeferredReply {
    private final Deque<ArchivedQueries> unread;
    private final Predicate<SubmissionEntry> isWanted;
    private final Supplier<DeferredReply> begin;
    private final List<CatalogueEntry> found = new ArrayList<>();
    private @Nullable CompletableFuture<Catalogue> reading;
    private @Nullable DeferredReply reply;

    Search(
        List<ArchivedQueries> archives,
        Predicate<SubmissionEntry> isWanted,
        Supplier<DeferredReply> begin) {
      unread = new ArrayDeque<>(archives);
      this.isWanted = isWanted;
      this.begin = begin;
    }

    @Override
    public Optional<LeaderReply> poll() {
      while (!unread.isEmpty()) {
        reading = reading == null ? read(unread.element()) : reading;
        if (reading == null || !reading.isDone()) {
          return Optional.empty();
        } else if (reading.isCompletedExceptionally()) {
          throw Refusal.unavailable(
              "the query's record cannot be read: " + reading.exceptionNow().getMessage());
        }
        collect(unread.remove(), reading.resultNow());
        reading = null;
      }
      return workingState.showing(
          found,
          () -> {
            reply = reply == null ? begin.get() : reply;
            return reply.poll();
          });
    }

    private void collect(ArchivedQueries archive, Catalogue records) {
      for (SubmissionEntry submission :
          records.all(SubmissionEntry.class).stream().filter(isWanted).toList()) {
        long query = submission.query();
        QueryOutcome outcome = records.get(QueryOutcome.class, query);
        if (archive.has(query)
            && workingState.millis() - outcome.atMillis() <= AnswerRetention.KEPT_MILLIS) {
          found.addAll(records.entriesOfEnded(query));
          found.add(new RequestReceipt(submission.receipt(), query, submission.atMillis()));
          outcome
              .sharedProgram()
              .ifPresent(own -> found.add(records.get(SharedProgram.class, own.program())));
        }
      }
    }
  }

  /** Null if the read must wait its turn. */
  private @Nullable CompletableFuture<Catalogue> read(ArchivedQueries archive) {
    Optional<Catalogue> cached = cache.find(archive.first());
    if (cached.isPresent()) {
      return CompletableFuture.completedFuture(cached.get());
    }
    reads.values().removeIf(CompletableFuture::isDone);
    if (reads.size() < MOST_READS) {
      var _ =
          reads.computeIfAbsent(
              archive.first(),
              _ ->
                  context
                      .answerFiles()
                      .apply(archive.records().part())
                      .thenApply(file -> decode(archive, file))
                      .whenCompleteAsync((_, _) -> {}, context.controlThread()));
    }
    return reads.get(archive.first());
  }

  private Catalogue decode(ArchivedQueries archive, byte[] file) {
    Catalogue records = new Catalogue();
    records.apply(
        StoredCodec.decode(CatalogueEdits.class, archive.records().extent().within(file)));
    for (QueryOutcome outcome : records.all(QueryOutcome.class)) {
      records.put(outcome.moved(slice -> archive.records().following(slice.extent())));
    }
    cache.put(archive.first(), records, records.heapBytes());
    return records;
  }
}
