package org.accrete.control.data;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.accrete.control.api.Caller;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Account;
import org.accrete.control.state.ArchivedQueries;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.LoadedBlock;
import org.accrete.control.state.Member;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.core.query.FairShare;
import org.accrete.core.query.Ledger;
import org.accrete.core.storage.DiskUsage;
import org.accrete.core.table.Statistics;

/**
 * Shares between analysts what stays until they drop it, since the leader cannot take that back.
 *
 * <p>On the disks these are data sets, open loads and answers, and the operator is exempt. In the
 * catalogue they are data sets and open loads, so it bounds the number of relations, of appends and
 * of blocks alike. Samples shrink long before anything is refused.
 */
public final class DatasetBudget {
  /** Every node is sent the names of all parts. */
  private static final long MOST_BYTES = 128 << 20;

  private static final long LEAST_SAMPLE_BYTES = 4 << 10;
  private static final long LARGE_PROGRAM_BYTES = 16 << 10;
  private static final long RECOUNT_MILLIS = 1_000;

  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;
  private final Ledger stored;

  /** What open loads take will mostly be freed when they end. */
  private final Ledger open;

  /** With all copies. Open loads count as data sets. */
  private final Ledger datasetFiles = new Ledger();

  private final Ledger answerFiles = new Ledger();
  private long diskBytes;

  private long recountAtMillis;

  DatasetBudget(WorkingState workingState, ReplicaTracker replicaTracker) {
    this.replicaTracker = replicaTracker;
    this.workingState = workingState;
    this.state = workingState.state();
    stored = state.charges().of(Account.DATASETS);
    open = state.charges().of(Account.OPEN_LOADS);
  }

  /** Refuses a load or a {@code --save-as} of an analyst whose data sets take their share. */
  void checkRoomToStore(Caller caller) {
    checkDisks(caller, datasetFiles, "data sets");
  }

  /** Refuses a query of an analyst whose answers take their share. */
  public void checkRoomForAnswer(Caller caller) {
    checkDisks(caller, answerFiles, "answers");
  }

  /**
   * Refuses a large program unless most coordinators' disks can take it and their next snapshot.
   * The log itself is never refused, since a drop needs it.
   */
  public void checkRoomInLog(long bytes) {
    if (bytes < LARGE_PROGRAM_BYTES) {
      return;
    }
    long neededBytes = 2 * (state.heapBytes() + bytes);
    if (holdsOfMostCoordinators(disk -> disk.capacityBytes() < neededBytes)) {
      throw Refusal.failed(
          ("the disks are too small: with this program and its facts, the coordinators' log needs"
                  + " %d MiB more; drop some queries, load the facts into a data set, or give the"
                  + " nodes more --disk")
              .formatted(Math.ceilDiv(neededBytes, 1 << 20)));
    }
  }

  /**
   * Refuses new work once the log has only its margin left, which drops and snapshots need. Such
   * work could store nothing anyway, and this kind of refusal adds nothing to the log.
   */
  public void checkLogMayGrow() {
    if (holdsOfMostCoordinators(DiskUsage::isOverLimit)) {
      throw Refusal.unavailable(
          "the disks are full: the tables and the coordinators' log take all that --disk allows;"
              + " drop some data sets or queries, or give the nodes more --disk");
    }
  }

  private boolean holdsOfMostCoordinators(Predicate<DiskUsage> condition) {
    List<DiskUsage> disks =
        state.view().live().stream()
            .filter(Member::coordinator)
            .flatMap(member -> replicaTracker.disk(member.id()).stream())
            .toList();
    return 2 * disks.stream().filter(condition).count() > disks.size();
  }

  /** Counts again before it refuses, since something may just have been dropped. */
  private void checkDisks(Caller caller, Ledger files, String what) {
    if (caller.operator()) {
      return;
    } else if (workingState.millis() >= recountAtMillis
        || fillsDisks(files.heldBy(caller.analyst()))) {
      recount();
    }
    if (fillsDisks(files.heldBy(caller.analyst()))) {
      throw Refusal.failed(
          "the disks are full for you: your %s take %d MiB of them, which is your share; drop some, or add nodes"
                  .formatted(what, files.heldBy(caller.analyst()) >> 20)
              + ArchivedQueries.adviceOnDropping(state, caller.analyst()));
    }
  }

  /** An analyst who holds little is left to what the disks themselves allow. */
  private boolean fillsDisks(long own) {
    return own > diskBytes / 100
        && !FairShare.allows(own, datasetFiles.total() + answerFiles.total(), diskBytes);
  }

  /** Refuses for good if the analyst has used their share. Others' open loads are left out. */
  void checkShare(String analyst) {
    if (!FairShare.allows(
        heldBy(analyst), stored.total() + open.heldBy(analyst), capacityBytes())) {
      throw Refusal.failed(
          ("your data sets and open loads take %d MiB of the catalogue, which is your share; drop"
                  + " some, load in fewer and larger blocks, or give the nodes more --memory")
              .formatted(heldBy(analyst) >> 20));
    }
  }

  /** Also has a load wait while all open loads together overdraw the capacity by half. */
  void checkRoomToLoad(String analyst) {
    checkShare(analyst);
    if (!FairShare.allows(
        heldBy(analyst), stored.total() + open.total(), capacityBytes() * 3 / 2)) {
      throw Refusal.unavailable("other analysts' open loads fill the catalogue; try again");
    }
  }

  private long heldBy(String analyst) {
    return stored.heldBy(analyst) + open.heldBy(analyst);
  }

  /** Adds a block's files to the analyst's share of the disks, until the next count. */
  void chargeBlock(String analyst, LoadedBlock block) {
    datasetFiles.add(analyst, block.part().bytes() * state.view().irreplaceableCopies());
  }

  /**
   * What the sample of a table that is added to a relation may take. The relation's sample draws on
   * each table in proportion to its rows, so the 900th append needs very few.
   *
   * @param pendingBytes of the tables that are about to enter the data set with it
   */
  long tableSampleBytes(String analyst, long tableRows, long relationRows, long pendingBytes) {
    double proportional = 2.0 * Statistics.SAMPLE_BYTES * tableRows / Math.max(1, relationRows);
    return Math.max(
        LEAST_SAMPLE_BYTES, Math.min(affordableBytes(analyst, pendingBytes), (long) proportional));
  }

  /** What the sample of one block of an open load may take. */
  long blockSampleBytes(String analyst) {
    return Math.max(LEAST_SAMPLE_BYTES / 4, affordableBytes(analyst, 0));
  }

  /** Samples stay within a third of the capacity, and one analyst's within half of that. */
  private long affordableBytes(String analyst, long pendingBytes) {
    return (capacityBytes() / 3
            - stored.total()
            - open.total()
            - heldBy(analyst)
            - 2 * pendingBytes)
        / 8;
  }

  private void recount() {
    recountAtMillis = workingState.millis() + RECOUNT_MILLIS;
    diskBytes =
        state.view().liveIds().stream()
            .mapToLong(
                node -> replicaTracker.disk(node).orElse(DiskUsage.UNLIMITED).capacityBytes())
            .sum();
    // Every copy is charged, so those that too few hosts are left for count as room.
    int copies = state.view().irreplaceableCopies();
    long hosts = Math.max(1, state.view().hosts(state.view().liveIds().stream()));
    diskBytes = hosts < copies ? diskBytes / hosts * copies : diskBytes;
    List.of(datasetFiles, answerFiles).forEach(Ledger::clear);
    Set<Long> counted = new HashSet<>();
    for (DatasetEntry dataset : state.all(DatasetEntry.class)) {
      datasetFiles.add(dataset.owner(), newFileBytes(dataset.tables(), counted));
    }
    state.all(LoadEntry.class).forEach(load -> count(load, counted));
    for (QueryOutcome outcome : state.all(QueryOutcome.class)) {
      answerFiles.add(
          state.get(SubmissionEntry.class, outcome.query()).caller().analyst(),
          outcome.slices().mapToLong(slice -> slice.extent().bytes()).sum()
                  * state.view().irreplaceableCopies()
              + newFileBytes(outcome.answers().values(), counted));
    }
    for (ArchivedQueries archive : state.all(ArchivedQueries.class)) {
      answerFiles.add(
          archive.analyst(),
          archive.records().part().bytes() * state.view().irreplaceableCopies()
              + newFileBytes(archive.stagedTables(), counted));
    }
  }

  private void count(LoadEntry load, Set<Long> counted) {
    String analyst = load.caller().analyst();
    if (load.phase() == LoadEntry.Phase.CLOSING) {
      datasetFiles.add(analyst, newFileBytes(load.tables(), counted));
    } else if (load.phase() == LoadEntry.Phase.OPEN) {
      load.tables().stream()
          .flatMap(table -> state.all(LoadedBlock.class, table).stream())
          .forEach(block -> chargeBlock(analyst, block));
    }
  }

  private long newFileBytes(Collection<Long> tables, Set<Long> counted) {
    return state.bytesOnDisks(tables.stream().filter(counted::add).toList());
  }

  private long capacityBytes() {
    return Math.min(MOST_BYTES, state.view().catalogueBytes() / 2);
  }
}
