package org.accrete.control.query;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Account;
import org.accrete.control.state.ArchivedQueries;
import org.accrete.control.state.CachedIndex;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Charges;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.SealedWork;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.core.query.FairShare;
import org.accrete.core.query.Ledger;
import org.accrete.core.wire.Footprint;

/**
 * Bounds the bytes that queries put on the coordinators' heaps, and shares them between analysts. A
 * request that does not fit is told to try again, and a stage waits. What grows after that is held
 * back in turn: samples shrink, expendable queries are deleted, and last a running query fails.
 */
final class SubmissionBudget {

  /** Every node is sent all running stages, and holds them decoded. */
  private static final long RUNNING_STAGE_BYTES = 128 << 20;

  private static final long LEAST_SAMPLE_BYTES = 4 << 10;

  /** What a node's storage keeps on the heap for each file that it holds, with its parity. */
  private static final long HEAP_BYTES_PER_FILE = 520;

  private final Catalogue state;
  private final Ledger ended;

  /** The compiled programs of unfinished queries, which are no entries of the catalogue. */
  private final Ledger programs = new Ledger();

  /** All that shares the capacity. */
  private final List<Ledger> all;

  /** The ended queries that may not be deleted, as of the last count, and what they take. */
  private List<Long> keptQueries = List.of();

  private Ledger kept = new Ledger();

  /** The files of staged answers, expendable or not, with all their copies. */
  private final Ledger answerFiles = new Ledger();

  /** The least that ended queries have taken in this term. */
  private long inheritedBytes = Long.MAX_VALUE;

  /** Whether any query has run in this term, or any request has asked for room. */
  private boolean roomIsWanted;

  SubmissionBudget(WorkingState workingState) {
    this.state = workingState.state();
    Charges charges = state.charges();
    ended = charges.of(Account.ENDED_QUERIES);
    all =
        List.of(
            programs,
            ended,
            charges.of(Account.RUNNING_QUERIES),
            charges.of(Account.REQUESTS),
            charges.of(Account.REPORTS),
            charges.of(Account.INPUTS));
  }

  void countPrograms(Collection<ActiveQuery> unfinished) {
    roomIsWanted |= !unfinished.isEmpty();
    programs.clear();
    unfinished.forEach(query -> programs.add(query.analyst(), query.compiledBytes()));
  }

  long bytesOf(long query) {
    return state.charges().ofQuery(query);
  }

  /**
   * Has those whose ended queries take most free what all of them take beyond half the capacity. An
   * earlier build charged less for the same queries. So a leader keeps all that it finds until room
   * is wanted, and then up to an eighth of the capacity more than usual. Answers that may not be
   * deleted always leave the rest a sixteenth.
   */
  void reclaim(ObjLongConsumer<String> free) {
    inheritedBytes = Math.min(inheritedBytes, ended.total());
    if (!roomIsWanted) {
      return;
    }
    long room = Math.clamp(inheritedBytes, capacityBytes() / 2, capacityBytes() * 5 / 8);
    ended.forEachExcess(Math.max(room, kept.total() + capacityBytes() / 16), free);
  }

  void countKept(Predicate<QueryOutcome> isExpendable) {
    keptQueries =
        state.all(QueryOutcome.class).stream()
            .filter(isExpendable.negate())
            .map(QueryOutcome::query)
            .toList();
    sumKept();
  }

  /** Refuses a query of an analyst whose answers, which may not be deleted, take their share. */
  void checkRoomForAnswer(String analyst) {
    if (isFullOfAnswers(analyst) || isFullOfFiles(analyst)) {
      sumKept(); // Some may just have been dropped.
    }
    if (isFullOfAnswers(analyst)) {
      throw Refusal.failed(
          ("the records of your answers take %d MiB on the coordinators, which is your share; drop"
                      + " some with `accrete drop --query ID`, or give the nodes more --memory")
                  .formatted(kept.heldBy(analyst) >> 20)
              + ArchivedQueries.adviceOnDropping(state, analyst));
    } else if (isFullOfFiles(analyst)) {
      throw Refusal.failed(
          ("your answers have %d files on each node, which is your share; drop some with `accrete"
                      + " drop --query ID`, or give the nodes more --memory")
                  .formatted(answerFiles.heldBy(analyst) / nodes())
              + ArchivedQueries.adviceOnDropping(state, analyst));
    }
  }

  /** The fewer the nodes, the more of each table's files every one of them holds. */
  private boolean isFullOfFiles(String analyst) {
    return answerFiles.heldBy(analyst)
        > answerFiles.level(nodes() * capacityBytes() / HEAP_BYTES_PER_FILE);
  }

  /** Nodes that are away count too, so that a fault refuses no query. */
  private long nodes() {
    return Math.max(1, state.members().size());
  }

  private boolean isFullOfAnswers(String analyst) {
    return kept.heldBy(analyst) > kept.level(capacityBytes() * 9 / 16);
  }

  private void sumKept() {
    kept =
        Ledger.of(
            keptQueries.stream()
                .flatMap(query -> state.find(SubmissionEntry.class, query).stream())
                .toList(),
            each -> each.caller().analyst(),
            each -> bytesOf(each.query()));
    state
        .all(ArchivedQueries.class)
        .forEach(each -> kept.add(each.analyst(), state.charges().ofArchive(each)));
    answerFiles.clear();
    for (QueryOutcome outcome : state.all(QueryOutcome.class)) {
      if (!outcome.answers().isEmpty()) {
        String analyst = state.get(SubmissionEntry.class, outcome.query()).caller().analyst();
        answerFiles.add(analyst, filesOf(outcome.answers().values()));
      }
    }
    state
        .all(ArchivedQueries.class)
        .forEach(each -> answerFiles.add(each.analyst(), filesOf(each.stagedTables())));
  }

  private long filesOf(Collection<Long> tables) {
    return tables.stream()
        .filter(state::hasTable)
        .mapToLong(table -> (long) state.copiesOf(table) * state.parts(table).size())
        .sum();
  }

  /** Whether this capacity would cost no answer and no running query. */
  boolean fitsIn(long capacityBytes) {
    return ended.total() <= capacityBytes / 2 && totalBytes() <= capacityBytes;
  }

  /** Whether the analyst's queries are ending faster than they can be deleted. None may begin. */
  boolean isAwaitingDeletion(String analyst) {
    return ended.heldBy(analyst) > ended.level(capacityBytes() * 3 / 4);
  }

  /** If running queries have overdrawn the capacity, the largest of the analyst who holds most. */
  Optional<ActiveQuery> toFail(Collection<ActiveQuery> unfinished) {
    Ledger running = Ledger.of(unfinished, ActiveQuery::analyst, query -> bytesOf(query.id()));
    if (totalBytes() <= capacityBytes() * 5 / 4 || running.total() <= capacityBytes() / 2) {
      return Optional.empty();
    }
    return unfinished.stream()
        .max(
            Comparator.comparingLong((ActiveQuery query) -> running.heldBy(query.analyst()))
                .thenComparingLong(query -> bytesOf(query.id())));
  }

  String whyFailed(ActiveQuery query) {
    return ("the coordinators have no room for what they know of your queries' tables, %d MiB for"
            + " this one; run fewer at once, derive fewer relations, or give the nodes more"
            + " --memory")
        .formatted(bytesOf(query.id()) >> 20);
  }

  /**
   * What the sample of each of so many tables that are sealed together may take. Unfinished
   * queries' tables stay within half the capacity, and one analyst's within half of that.
   */
  long sampleBytes(String analyst, long tables) {
    Set<Long> charged = new HashSet<>();
    long cached =
        newBytes(state.all(CachedIndex.class).stream().map(CachedIndex::table).toList(), charged);
    // Indexes that queries are using can outgrow their own budget.
    long free = capacityBytes() / 2 - Math.max(0, cached - capacityBytes() / 4);
    for (SealedWork work : state.all(SealedWork.class)) {
      long bytes = newBytes(work.heldTables(), charged);
      boolean isOwn =
          state.get(SubmissionEntry.class, work.query()).caller().analyst().equals(analyst);
      free -= isOwn ? 2 * bytes : bytes;
    }
    return Math.max(LEAST_SAMPLE_BYTES, free / 2 / tables);
  }

  /** What the entries of a query that is being submitted will take. */
  long bytesOf(QueryRequest request, CompiledQuery compiled) {
    return Footprint.of(request) + Footprint.upTo(capacityBytes(), compiled.outputs());
  }

  private long heldBy(String analyst) {
    return all.stream().mapToLong(ledger -> ledger.heldBy(analyst)).sum();
  }

  private long totalBytes() {
    return all.stream().mapToLong(Ledger::total).sum();
  }

  /** The reports of an analyst's refreshes must leave room for that analyst's queries. */
  boolean hasRoomForRefresh(String analyst) {
    return state.charges().of(Account.REPORTS).heldBy(analyst) < capacityBytes() / 32;
  }

  boolean hasRoom(String analyst, long bytes) {
    return FairShare.allows(heldBy(analyst) + bytes / 4, totalBytes() + bytes, capacityBytes());
  }

  /**
   * Refuses a submission or a load unless its analyst may hold so many bytes more. However large it
   * is, it must leave some room, or it would shut out everybody else.
   */
  void checkRoom(String analyst, long bytes) {
    roomIsWanted = true;
    if (bytes > capacityBytes() / 2) {
      throw Refusal.badRequest(
          ("the program's rules and facts take %d MiB on the coordinators, where one query may have"
               + " %d; give each `;` group a relation of its own, and load facts into a data set")
              .formatted(bytes >> 20, (capacityBytes() / 2) >> 20));
    } else if (!hasRoom(analyst, bytes)) {
      throw Refusal.unavailable(
          ("your recent requests, with their programs and facts, take %d MiB on the coordinators;"
                  + " wait a minute, drop some queries, or load the facts into a data set")
              .formatted(heldBy(analyst) >> 20));
    }
  }

  /** What one stage's plan may take on the heap of every node. */
  long mostPlanBytes() {
    return Math.min(RUNNING_STAGE_BYTES, capacityBytes() / 2);
  }

  /** Whether a stage with a plan of this size may run beside the others. */
  boolean hasRoomForStage(String analyst, long planBytes, Collection<ActiveQuery> queries) {
    Ledger plans = Ledger.of(queries, ActiveQuery::analyst, query -> query.stageBytes);
    return planBytes < WorkingState.SMALL_BYTES
        || plans.total() == 0
        || plans.allows(analyst, mostPlanBytes() - planBytes);
  }

  /**
   * Refuses a request that the coordinators could not copy as often as they must, about ten times.
   */
  void checkSize(QueryRequest request) {
    long mostBytes = capacityBytes() / 6;
    if (request.bytes() > mostBytes) {
      throw Refusal.badRequest(
          "on nodes of this --memory, a query's program and facts may take %d MiB; load larger relations into a data set"
              .formatted(mostBytes >> 20));
    }
  }

  /** What those tables take that are not charged yet, as they then are. */
  private long newBytes(Collection<Long> tables, Set<Long> charged) {
    long bytes = 0;
    for (long table : tables) {
      bytes += charged.add(table) ? state.tableBytes(table) : 0;
    }
    return bytes;
  }

  private long capacityBytes() {
    return state.view().catalogueBytes();
  }
}
