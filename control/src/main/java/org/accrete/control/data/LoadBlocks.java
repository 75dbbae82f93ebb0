package org.accrete.control.data;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.DeferredReply;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.control.message.StoredBlock;
import org.accrete.control.pass.StagedBlocks;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.LoadedBlock;
import org.accrete.control.state.LostDecisions;
import org.accrete.control.state.TableParts;
import org.accrete.core.columns.Type;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Table;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;

/**
 * The blocks of open loads. A block is named by its relation and number, and only the first record
 * of it counts, so a client may send it any number of times, to any nodes. Records are committed as
 * they come, so no fault sends a load back to its start.
 */
final class LoadBlocks {
  private final WorkingState workingState;
  private final Catalogue state;
  private final DatasetManager datasets;
  private final LoadRegistry registry;
  private final StagedBlocks staged;
  private final Map<Long, LoadingTable> loadingTables = new HashMap<>();
  private long listedForReportVersion;

  LoadBlocks(
      WorkingState workingState,
      DatasetManager datasets,
      LoadRegistry registry,
      StagedBlocks staged) {
    this.staged = staged;
    this.workingState = workingState;
    this.state = workingState.state();
    this.datasets = datasets;
    this.registry = registry;
  }

  void step() {
    if (listedForReportVersion != state.epoch().reportVersion()) {
      listedForReportVersion = state.epoch().reportVersion();
      listBlocks();
    }
  }

  /** Makes each relation's blocks a table, if there is room in the log, and says whether it did. */
  boolean close(LoadEntry load, long expected) {
    long stored =
        load.tables().stream().mapToLong(table -> loadingTable(table).parts().size()).sum();
    if (stored != expected) {
      throw Refusal.badRequest(
          "load %d has %d blocks, not %d; send the rest, or abort it"
              .formatted(load.id(), stored, expected));
    }
    List<Table> tables = load.tables().stream().map(table -> describe(load, table)).toList();
    if (!workingState.tryReserveLog(
        tables.stream().mapToLong(table -> table.statistics().heapBytes()).sum())) {
      return false;
    }
    tables.forEach(table -> workingState.putTable(table, partsWithRows(table.id())));
    load.stagedTables().forEach(table -> staged.list(table, state.all(LoadedBlock.class, table)));
    forget(load);
    return true;
  }

  /** A table of empty blocks is never clustered, so staged ones would be stored with one copy. */
  private List<Part> partsWithRows(long table) {
    return loadingTable(table).parts().stream().filter(part -> part.rows() > 0).toList();
  }

  LeaderReply place(NodeId gateway, LeaderRequest.PlaceBlock request) {
    LoadEntry load = registry.owned(request.caller(), request.load());
    List<RelationSchema> relations = load.request().relations();
    int index =
        relations.stream().map(RelationSchema::relation).toList().indexOf(request.relation());
    if (!load.request().removedSnapshots().isEmpty() && load.request().simulation().isEmpty()) {
      throw Refusal.badRequest("load " + load.id() + " drops snapshots, so it takes no rows");
    } else if (index < 0
        || !relations.get(index).types().equals(request.types())
        || request.block() < 0
        || LostDecisions.reserves(request.block())) {
      throw Refusal.badRequest(
          "block %d of %s, with columns %s, is none of this load's: %s"
              .formatted(
                  request.block(),
                  request.relation(),
                  request.types(),
                  relations.stream().map(DatasetManager::declaration).toList()));
    }
    long table = load.id() + index;

    if (isLeftOut(load, request.rows())) {
      return new LeaderReply.Done();
    } else if (!has(load, table, request.block())) {
      checkRoom(load);
      return loadingTable(table).slot(request, gateway, state.view(), load);
    }
    return closedPart(table, request.block())
        .filter(part -> isWanted(load, part))
        .<LeaderReply>map(part ->
            new LeaderReply.BlockPlacement(
                table, part.partition(), 0, 0, load.groupingOf(table), true, List.of()))
        .orElseGet(LeaderReply.Done::new);
  }

  private void checkRoom(LoadEntry load) {
    datasets.budget().checkRoomToLoad(load.caller().analyst());
    datasets.budget().checkRoomToStore(load.caller());
  }

  /** Whether a block of a closed load should be made again. */
  private boolean isWanted(LoadEntry load, Part block) {
    return load.phase() == LoadEntry.Phase.CLOSING
        && load.isStaged()
        && staged.wanted(block.table()).contains(block.ordinal());
  }

  /** Blocks with large samples wait for room in the log. */
  DeferredReply record(NodeId gateway, LeaderRequest.RecordBlocks request) {
    long bytes = request.blocks().stream().mapToLong(each -> each.block().heapBytes()).sum();
    return () -> {
      LoadEntry load = registry.owned(request.caller(), request.load());
      return workingState.tryReserveLog(bytes)
          ? Optional.of(
              new LeaderReply.BlockVerdicts(
                  request.blocks().stream().map(each -> judge(load, each, gateway)).toList()))
          : Optional.empty();
    };
  }

  /** One block's refusal must not fail the others of its batch. */
  private LeaderReply.BlockVerdict judge(LoadEntry load, StoredBlock stored, NodeId gateway) {
    Part part = stored.block().part();
    try {
      if (load.phase() != LoadEntry.Phase.OPEN) {
        return new LeaderReply.BlockVerdict(
            Optional.empty(), isSurplusOnceClosed(load, stored.block()), false, 0);
      }
    } catch (Refusal refusal) {
      return new LeaderReply.BlockVerdict(
          Optional.of(new LeaderReply.Refused(refusal.kind(), refusal.getMessage())),
          true,
          false,
          0);
    }
    LoadingTable table = loadingTable(part.table());
    if (!table.has(part.ordinal())) {
      add(load, stored);
    }
    return new LeaderReply.BlockVerdict(
        Optional.empty(),
        !table.lists(part),
        table.lists(part)
            && !table.furtherPartitions(gateway, state.view()).isEmpty()
            && hasRoom(load),
        table.highestTicket());
  }

  private boolean hasRoom(LoadEntry load) {
    try {
      checkRoom(load);
      return true;
    } catch (Refusal _) {
      // The node will ask before its next block, and be told.
      return false;
    }
  }

  /** Notes a further holder of a block, or says that the file is not the one that counts. */
  private boolean isSurplusOnceClosed(LoadEntry load, LoadedBlock block) {
    Part part = block.part();
    if (isLeftOut(load, part.rows()) || !has(load, part.table(), part.ordinal())) {
      return true;
    }
    Part listed = closedPart(part.table(), part.ordinal()).orElseThrow();
    if (listed.equals(part) && isWanted(load, listed)) {
      block.holders().forEach(node -> staged.remade(listed, node));
    } else if (listed.checksum() != part.checksum() && isWanted(load, listed)) {
      throw Refusal.failed(
          "block %d of %s is not what it was when it was first stored, so its input has changed; start the load again"
              .formatted(part.ordinal(), load.relationOf(part.table())));
    }
    return !listed.equals(part);
  }

  private void add(LoadEntry load, StoredBlock stored) {
    Part part = stored.block().part();
    String analyst = load.caller().analyst();
    Statistics thinned =
        stored.block().statistics().withSampleOf(datasets.budget().blockSampleBytes(analyst));
    LoadedBlock block = loadingTable(part.table()).add(stored.block().with(thinned));
    workingState.put(block);
    datasets.budget().chargeBlock(analyst, block);
    // A holder that has restarted since may have come back without the block.
    if (!load.isStaged()
        && (!state.view().isWherePlaced(part, block.holders())
            || state.view().holdersVersion(state.view().partitionOf(part))
                != stored.holdersVersion())) {
      workingState.put(state.epoch().nextReportVersion());
    }
  }

  /**
   * Lists the blocks so far as their tables' parts, so that copies that were just lost or moved are
   * made again. Listing each block as it came would have every node hear of every one.
   */
  private void listBlocks() {
    for (LoadEntry load : state.all(LoadEntry.class)) {
      if (load.phase() == LoadEntry.Phase.OPEN && !load.isStaged()) {
        load.tables().stream()
            .map(table -> new TableParts(table, loadingTable(table).parts()))
            .filter(now -> !state.find(TableParts.class, now.table()).equals(Optional.of(now)))
            .forEach(workingState::put);
      }
    }
  }

  /** All the tables of a load enter the log together, so their samples share what a stage's do. */
  private Table describe(LoadEntry load, long table) {
    List<RelationSchema> relations = load.request().relations();
    List<Type> types = relations.get((int) (table - load.id())).types();
    return new Table(
            table, types, new Route.Anywhere(), List.of(), loadingTable(table).statistics())
        .withSampleOf(Statistics.STAGE_SAMPLE_BYTES / relations.size());
  }

  /** A closed table lists its blocks in the order of their numbers. */
  private Optional<Part> closedPart(long table, int block) {
    List<Part> parts = state.hasTable(table) ? state.parts(table) : List.of();
    int at =
        Collections.binarySearch(
            parts, new Part(table, 0, block, 0, 0, 0), Comparator.comparingInt(Part::ordinal));
    return at < 0 ? Optional.empty() : Optional.of(parts.get(at));
  }

  /** A closed load has forgotten its empty blocks, and a late copy of one changes nothing. */
  private static boolean isLeftOut(LoadEntry load, long rows) {
    return rows == 0 && load.phase() != LoadEntry.Phase.OPEN;
  }

  /** Whether the block is part of the load already. Refuses if it no longer can become so. */
  private boolean has(LoadEntry load, long table, int block) {
    if (load.phase() == LoadEntry.Phase.OPEN) {
      return loadingTable(table).has(block);
    }
    if (closedPart(table, block).isPresent()) {
      return true;
    } else if (!state.hasTable(table)) {
      throw Refusal.gone(
          "load " + load.id() + " has ended, and no longer knows whether it had this block");
    }
    throw Refusal.failed("load " + load.id() + " is being committed, and takes no more blocks");
  }

  /** Those of an open load so far. */
  long rows(LoadEntry load) {
    return load.tables().stream().mapToLong(table -> loadingTable(table).statistics().rows()).sum();
  }

  void forget(LoadEntry load) {
    for (long table : load.tables()) {
      loadingTables.remove(table);
      state.all(LoadedBlock.class, table).forEach(workingState::remove);
    }
  }

  private LoadingTable loadingTable(long table) {
    int partitions = state.view().placement().size();
    return loadingTables.compute(
        table,
        (_, known) ->
            known != null && known.partitions() == partitions
                ? known
                : new LoadingTable(table, partitions, state.all(LoadedBlock.class, table)));
  }
}
