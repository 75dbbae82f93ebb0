package org.accrete.control.data;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.accrete.base.columns.Type;
import org.accrete.base.rows.Heading;
import org.accrete.base.table.Part;
import org.accrete.base.world.NodeId;
import org.accrete.control.api.Caller;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.membership.Seating;
import org.accrete.control.message.Reply;
import org.accrete.control.message.Request;
import org.accrete.control.reign.Census;
import org.accrete.control.reign.DeferredReply;
import org.accrete.control.reign.Journal;
import org.accrete.control.state.Block;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Contents;
import org.accrete.control.state.Dataset;
import org.accrete.control.state.Load;
import org.accrete.control.state.Receipt;
import org.accrete.language.plan.Route;
import org.accrete.language.plan.Table;

/**
 * Loads.
 *
 * <p>A block is named by its relation and number, and only the first record of it counts, so a
 * client may send it any number of times, to any nodes. Records are committed as they come, so no
 * fault sends a load back to its start. A load is acknowledged only after its tables are committed
 * and, in a later audit, two live hosts have vouched for each part.
 */
public final class Loads {
  private static final long ABANDONED_AFTER_MILLIS = 15 * 60_000;
  private static final long PATIENCE_MILLIS = 20_000;

  private final Journal journal;
  private final Catalogue state;
  private final Census census;
  private final Seating seating;
  private final Datasets datasets;
  private final Map<Long, Intake> intakes = new HashMap<>();
  private final Map<Long, Long> touchedAtMillis = new TreeMap<>();
  private long listedForAudit;

  public Loads(Journal journal, Census census, Seating seating, Datasets datasets) {
    this.journal = journal;
    this.state = journal.state();
    this.census = census;
    this.seating = seating;
    this.datasets = datasets;
    state.all(Load.class).forEach(load -> touchedAtMillis.put(load.id(), journal.millis()));
  }

  public DeferredReply begin(Caller caller, LoadRequest request) {
    List<Heading> relations = request.relations();
    if (relations.isEmpty()
        || relations.stream().map(Heading::relation).distinct().count() < relations.size()) {
      throw Refusal.badRequest("a load needs at least one relation, and each only once");
    }
    DeferredReply begun =
        () -> seating.prepare() ? Optional.of(open(caller, request)) : Optional.empty();
    return begun.within(
        journal, PATIENCE_MILLIS, () -> unavailable("the cluster is still forming"));
  }

  private Reply open(Caller caller, LoadRequest request) {
    String name = Receipt.name("load", caller, request.requestId());
    Optional<Receipt> earlier = state.find(Receipt.class, name);
    if (earlier.isPresent()) {
      return new Reply.Begun(earlier.get().id());
    }
    datasets.checkAddition(caller, request.dataset(), request.relations(), request.append());
    long id = journal.issueTables(request.relations().size());
    journal.put(new Load(id, caller, request, Load.Phase.OPEN));
    journal.put(new Receipt(name, id, journal.millis()));
    touchedAtMillis.put(id, journal.millis());
    return new Reply.Begun(id);
  }

  public Reply place(NodeId gateway, Request.PlaceBlock request) {
    Load load = owned(request.caller(), request.load());
    List<Heading> relations = load.request().relations();
    int index = relations.stream().map(Heading::relation).toList().indexOf(request.relation());
    if (index < 0 || !relations.get(index).types().equals(request.types()) || request.block() < 0) {
      throw Refusal.badRequest(
          "block %d of %s, with columns %s, is none of this load's: %s"
              .formatted(
                  request.block(),
                  request.relation(),
                  request.types(),
                  relations.stream().map(Datasets::declaration).toList()));
    }
    long table = load.id() + index;
    return has(load, table, request.block())
        ? new Reply.Done()
        : intake(table).slot(request, gateway, state.roster());
  }

  public void record(Request.RecordBlock request) {
    Part part = request.block().part();
    if (!has(find(request.load()), part.table(), part.ordinal())) {
      journal.put(intake(part.table()).add(request.block()));
      // A holder that has restarted since may have come back without the block.
      if (!state.roster().isWherePlaced(part, request.holders())
          || state.roster().holdersMark(part.partition()) != request.holdersMark()) {
        journal.put(state.epoch().nextAudit());
      }
    }
  }

  public DeferredReply commit(Caller caller, long id, long blocks) {
    Load load = owned(caller, id);
    if (load.phase() == Load.Phase.OPEN) {
      close(load, blocks);
    }
    DeferredReply safe = () -> acknowledge(find(id));
    return safe.within(journal, PATIENCE_MILLIS, () -> whyUnsafe(find(id)));
  }

  public void abort(Caller caller, long id) {
    Optional<Load> load = state.find(Load.class, id);
    load.ifPresent(found -> caller.mustOwn(found.caller().analyst(), "load " + id));
    load.filter(found -> found.phase() != Load.Phase.COMMITTED).ifPresent(this::discard);
  }

  /** Must be called after whatever may start an audit, and before that is committed. */
  public void step() {
    if (listedForAudit != state.epoch().audit()) {
      listedForAudit = state.epoch().audit();
      listBlocks();
    }
    forgetAbandoned();
  }

  /**
   * Lists the blocks so far as their tables' parts, so that copies that were just lost or moved are
   * made again. Listing each block as it came would have every node hear of every one.
   */
  private void listBlocks() {
    for (Load load : state.all(Load.class)) {
      if (load.phase() == Load.Phase.OPEN) {
        load.tables().stream()
            .map(table -> new Contents(table, intake(table).parts()))
            .filter(now -> !state.find(Contents.class, now.table()).equals(Optional.of(now)))
            .forEach(journal::put);
      }
    }
  }

  private void forgetAbandoned() {
    List.copyOf(touchedAtMillis.entrySet()).stream()
        .filter(touched -> journal.millis() - touched.getValue() > ABANDONED_AFTER_MILLIS)
        .map(touched -> state.get(Load.class, touched.getKey()))
        .toList()
        .forEach(this::discard);
  }

  private void close(Load load, long expected) {
    long stored = load.tables().stream().mapToLong(table -> intake(table).parts().size()).sum();
    if (stored != expected) {
      throw Refusal.badRequest(
          "load %d has %d blocks, not %d; send the rest, or abort it"
              .formatted(load.id(), stored, expected));
    }
    for (long table : load.tables()) {
      Intake intake = intake(table);
      List<Type> types = load.request().relations().get((int) (table - load.id())).types();
      journal.putTable(
          new Table(table, types, new Route.Anywhere(), List.of(), intake.statistics()),
          intake.parts());
    }
    forgetBlocks(load);
    journal.put(load.in(Load.Phase.CLOSING));
    journal.put(state.epoch().nextAudit());
  }

  private Optional<Reply> acknowledge(Load load) {
    LoadRequest request = load.request();
    if (load.phase() == Load.Phase.CLOSING) {
      if (!load.tables().stream().allMatch(census::isSafe)) {
        return Optional.empty();
      }
      datasets.checkAddition(
          load.caller(), request.dataset(), request.relations(), request.append());
      datasets.add(load.caller(), request.dataset(), request.relations(), load.tables());
      journal.put(load.in(Load.Phase.COMMITTED));
    }
    Dataset dataset =
        state
            .find(Dataset.class, request.dataset())
            .orElse(new Dataset(request.dataset(), load.caller().analyst(), List.of()));
    return Optional.of(new Reply.Datasets(List.of(datasets.status(dataset))));
  }

  /** Nothing has been promised yet, so a load that lost both copies of a block is given up. */
  private Reply whyUnsafe(Load load) {
    Optional<String> failure =
        Collections.disjoint(load.tables(), census.unavailable())
            ? census.diskFault()
            : Optional.of("both copies of a block were lost (" + census.absentees() + ")");
    if (failure.isEmpty()) {
      return unavailable("the load is not on two hosts yet (" + census.absentees() + ")");
    }
    discard(load);
    return new Reply.Refused(Refusal.Kind.FAILED, failure.get() + "; nothing was loaded");
  }

  /** Whether the block is part of the load already. Refuses if it no longer can become so. */
  private boolean has(Load load, long table, int block) {
    if (load.phase() == Load.Phase.OPEN) {
      return intake(table).has(block);
    }
    if (state.hasTable(table) && state.parts(table).stream().anyMatch(p -> p.ordinal() == block)) {
      return true;
    }
    throw Refusal.failed("load " + load.id() + " is being committed, and takes no more blocks");
  }

  private void discard(Load load) {
    forgetBlocks(load);
    touchedAtMillis.remove(load.id());
    journal.remove(load);
  }

  private void forgetBlocks(Load load) {
    for (long table : load.tables()) {
      intakes.remove(table);
      state.all(Block.class, table).forEach(journal::remove);
    }
  }

  private Intake intake(long table) {
    return intakes.computeIfAbsent(
        table,
        _ -> new Intake(table, state.roster().placement().size(), state.all(Block.class, table)));
  }

  private Load owned(Caller caller, long id) {
    Load load = find(id);
    caller.mustOwn(load.caller().analyst(), "load " + id);
    return load;
  }

  private Load find(long id) {
    Load load =
        state
            .find(Load.class, id)
            .orElseThrow(() ->
                Refusal.notFound(
                    "load " + id + " has failed, or was aborted or left idle; start it again"));
    touchedAtMillis.put(id, journal.millis());
    return load;
  }

  private static Reply unavailable(String reason) {
    return new Reply.Refused(Refusal.Kind.UNAVAILABLE, reason);
  }
}
