package org.accrete.storage;

import java.lang.foreign.MemorySegment;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.accrete.base.memory.Memory;
import org.accrete.base.table.Part;
import org.accrete.base.table.Unread;
import org.accrete.base.world.Agent;
import org.accrete.base.world.NodeId;
import org.accrete.engine.port.Decisions.Durable;
import org.accrete.storage.download.Borrowed;
import org.accrete.storage.download.Downloads;
import org.accrete.storage.download.Intake;
import org.accrete.storage.download.Reads;
import org.accrete.storage.download.Repair;
import org.accrete.storage.files.Disposal;
import org.accrete.storage.files.Fullness;
import org.accrete.storage.files.LocalParts;
import org.accrete.storage.files.PartFiles;
import org.accrete.storage.files.Patrol;
import org.accrete.storage.files.Writeback;
import org.accrete.storage.manifest.Holdings;
import org.accrete.storage.manifest.Manifest;
import org.accrete.storage.manifest.ManifestView;
import org.accrete.storage.message.Frame;
import org.accrete.storage.message.Message;
import org.accrete.storage.message.Surroundings;
import org.accrete.storage.upload.Publication;
import org.accrete.storage.upload.Publications;
import org.accrete.storage.upload.Supply;

/**
 * The one thread that owns a node's storage state: it routes each event, then moves everything on.
 */
final class StorageAgent implements Agent {
  private static final int EVENTS_PER_STEP = 256;
  private static final long BUSY_PATIENCE_NANOS = 20_000_000;
  private static final long IDLE_PATIENCE_NANOS = 500_000_000;

  private final Surroundings world;
  private final ManifestView view;
  private final Downloads downloads;
  private final Intake intake;
  private final Publications publications;
  private final Supply supply;
  private final Reads reads;
  private final Repair repair;
  private final Disposal disposal;
  private final Patrol patrol;
  private final LocalParts local;
  private final Fullness fullness;
  private final Writeback writeback;
  private volatile Holdings holdings =
      new Holdings(Manifest.UNKNOWN.version(), Set.of(), Set.of(), Set.of(), Optional.empty());

  StorageAgent(
      Surroundings world,
      PartFiles files,
      LocalParts local,
      Fullness fullness,
      Writeback writeback,
      Memory memory) {
    this.writeback = writeback;
    this.local = local;
    this.fullness = fullness;
    this.world = world;
    view = new ManifestView(world.self());
    downloads = new Downloads(world, view);
    intake = new Intake(world, view, files, local, downloads);
    publications = new Publications(world, files, local, intake);
    supply = new Supply(world, files, local, publications);
    reads = new Reads(local, downloads, memory);
    repair = new Repair(view, local, intake);
    disposal = new Disposal(world, view, local);
    patrol = new Patrol(world, files, local);
  }

  @Override
  public int step() {
    int events = world.runPosted(EVENTS_PER_STEP);
    patrol.advance();
    writeback.advance();
    if (patrol.hasListed()) {
      publications.advance();
      supply.advance();
      reads.advance();
      repair.advance();
      intake.advance();
      downloads.advance();
      disposal.advance();
      fullness.advance(view.manifest(), local);
      holdings =
          new Holdings(
              view.manifest().version(),
              repair.whole(),
              repair.lacking(),
              intake.unavailable(),
              fullness.reason());
    }
    return events;
  }

  @Override
  public long patienceNanos() {
    return downloads.isIdle() && publications.isIdle() ? IDLE_PATIENCE_NANOS : BUSY_PATIENCE_NANOS;
  }

  /** Safe for any thread. */
  Holdings holdings() {
    return holdings;
  }

  void update(Manifest next) {
    Manifest previous = view.manifest();
    if (next.version() < previous.version()) {
      return;
    }
    repair.takeStock(view.update(next));
    if (!next.placement().equals(previous.placement())) {
      disposal.placementChanged();
    }
    if (!next.hosts().equals(previous.hosts())) {
      downloads.nodesChanged();
    }
  }

  void demand(Part part, Unread unread) {
    intake.demand(part, unread);
  }

  void publish(Part part, MemorySegment bytes, CompletableFuture<Durable> outcome) {
    publications.add(new Publication(world, view, part, bytes, outcome));
  }

  void read(Part part, CompletableFuture<Borrowed> outcome) {
    reads.add(part, outcome);
  }

  void receive(NodeId from, Frame frame) {
    if (!patrol.hasListed()) {
      return;
    }
    switch (frame.message()) {
      case Message.Offer(Part part) -> intake.offered(from, part, frame.payload());
      case Message.Stored(Part part) -> publications.of(part).forEach(each -> each.storedAt(from));
      case Message.Refused(Part part, String reason) ->
          publications.of(part).forEach(each -> each.refusedAt(from, reason));
      case Message.Ask(Part part) -> supply.asked(from, part);
      case Message.Present(Part part) -> downloads.of(part).forEach(each -> each.presentAt(from));
      case Message.Absent(Part part) -> downloads.of(part).forEach(each -> each.absentAt(from));
      case Message.Want(Part part, int chunk) -> supply.wanted(from, part, chunk);
      case Message.Chunk(Part part, int chunk) ->
          downloads.of(part).forEach(each -> each.accept(from, chunk, frame.payload()));
      case Message.Suspect(Part part) -> patrol.suspect(part);
      case Message.Confirm request -> disposal.confirm(from, request);
      case Message.Confirmed reply -> disposal.confirmed(from, reply);
    }
  }
}
