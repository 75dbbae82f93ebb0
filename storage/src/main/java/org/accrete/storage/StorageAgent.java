package org.accrete.storage;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.accrete.core.env.Agent;
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.Memory;
import org.accrete.core.storage.DiskUsage;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.storage.PartLease;
import org.accrete.core.storage.PartRecipe;
import org.accrete.core.storage.TemporaryRuns;
import org.accrete.core.table.Part;
import org.accrete.core.table.RunLimits;
import org.accrete.storage.download.DownloadScheduler;
import org.accrete.storage.download.PartFetcher;
import org.accrete.storage.download.PartMerger;
import org.accrete.storage.download.PartReads;
import org.accrete.storage.download.ReplicaRepair;
import org.accrete.storage.files.BackgroundSync;
import org.accrete.storage.files.DiskMonitor;
import org.accrete.storage.files.LocalParts;
import org.accrete.storage.files.PartFiles;
import org.accrete.storage.files.ReplicaGc;
import org.accrete.storage.files.Scrubber;
import org.accrete.storage.manifest.Manifest;
import org.accrete.storage.manifest.ManifestView;
import org.accrete.storage.manifest.ReplicaReport;
import org.accrete.storage.manifest.StandInReport;
import org.accrete.storage.message.StorageFrame;
import org.accrete.storage.message.StorageIo;
import org.accrete.storage.message.StorageMessage;
import org.accrete.storage.upload.ChunkServer;
import org.accrete.storage.upload.PartUpload;
import org.accrete.storage.upload.PartUploads;
import org.accrete.storage.upload.UploadRequest;

/**
 * The one thread that owns a node's storage state: it routes each event, then moves everything on.
 */
final class StorageAgent implements Agent {
  private static final int EVENTS_PER_STEP = 256;
  private static final long BUSY_SLEEP_NANOS = 20_000_000;
  private static final long IDLE_SLEEP_NANOS = 500_000_000;

  private final StorageIo io;
  private final ManifestView view;
  private final DownloadScheduler downloads;
  private final PartFetcher fetcher;
  private final PartUploads uploads;
  private final ChunkServer chunkServer;
  private final PartReads reads;
  private final ReplicaRepair repair;
  private final ReplicaGc gc;
  private final Scrubber scrubber;
  private final LocalParts local;
  private final DiskMonitor monitor;
  private final BackgroundSync backgroundSync;
  private volatile boolean stagesAreRunning;
  private volatile ReplicaReport report =
      new ReplicaReport(
          Manifest.UNKNOWN.version(),
          Set.of(),
          Set.of(),
          Set.of(),
          Set.of(),
          StandInReport.NONE,
          Set.of(),
          List.of(),
          DiskUsage.UNLIMITED);

  StorageAgent(
      StorageIo io,
      PartFiles files,
      LocalParts local,
      DiskMonitor monitor,
      BackgroundSync backgroundSync,
      Memory memory,
      StorageTuning tuning,
      RunLimits runLimits) {
    this.backgroundSync = backgroundSync;
    this.local = local;
    this.monitor = monitor;
    this.io = io;
    view = new ManifestView(io.self());
    downloads = new DownloadScheduler(io, view);
    fetcher =
        new PartFetcher(
            io,
            view,
            files,
            local,
            downloads,
            new PartMerger(files, memory, io.chunking(), runLimits),
            tuning.mostSearches());
    uploads = new PartUploads(io, files, local, fetcher);
    scrubber = new Scrubber(io, files, local, tuning.scrubAfterSeconds());
    chunkServer = new ChunkServer(io, files, local, uploads, scrubber::suspect);
    reads = new PartReads(local, downloads, memory);
    repair = new ReplicaRepair(view, local, fetcher);
    gc = new ReplicaGc(io, view, local);
  }

  @Override
  public int step() {
    int events = io.runPosted(EVENTS_PER_STEP);
    scrubber.advance();
    backgroundSync.advance();
    if (scrubber.hasListed()) {
      uploads.advance();
      chunkServer.advance();
      reads.advance();
      repair.advance(monitor.usage(), stagesAreRunning, io.nanos());
      fetcher.advance();
      downloads.advance(stagesAreRunning, !uploads.isIdle());
      gc.advance();
      if (monitor.hasJustRefusedAPart()) {
        gc.dropCheckpointedRuns();
      }

      Set<Part> lost = fetcher.unavailable();
      Set<Integer> whole = repair.wholeBut(Set.of());
      report =
          new ReplicaReport(
              view.manifest().version(),
              whole,
              lost.isEmpty() ? whole : repair.wholeBut(lost),
              repair.lacking(),
              repair.fetchingCold(),
              repair.standIns(),
              lost,
              gc.kept(),
              monitor.usage());
    }
    return events;
  }

  @Override
  public long maxSleepNanos() {
    return downloads.isIdle() && uploads.isIdle() ? IDLE_SLEEP_NANOS : BUSY_SLEEP_NANOS;
  }

  /** Safe for any thread. */
  ReplicaReport report() {
    return report;
  }

  /** Safe for any thread. */
  void useRecipes(Function<Part, Optional<PartRecipe>> recipes) {
    fetcher.useRecipes(recipes);
  }

  /** Safe for any thread. */
  void setStagesAreRunning(boolean running) {
    stagesAreRunning = running;
  }

  /** Safe for any thread. */
  void keepBelow(long table) {
    view.keepBelow(table);
  }

  void update(Manifest next) {
    Manifest previous = view.manifest();
    if (next.version() < previous.version()) {
      return;
    }
    repair.recheck(view.update(next), io.nanos());
    if (previous.version() != Manifest.UNKNOWN.version()) {
      view.ownedOfTablesMarkedSince(previous).forEach(part -> uploads.spread(part, view));
    }
    if (!next.placement().equals(previous.placement())) {
      gc.placementChanged();
    }
    fetcher.manifestChanged(
        !next.hosts().equals(previous.hosts()) || !next.sick().equals(previous.sick()));
  }

  /** Safe for any thread. */
  void stillMaking(Set<Long> tables) {
    uploads.stillMaking(tables);
  }

  void demand(Part part) {
    fetcher.demand(part);
  }

  void discard(Part part) {
    if (TemporaryRuns.contains(part) || (view.isStaged(part) && !view.isCommitted(part))) {
      local.remove(part);
    }
  }

  void suspect(Part part) {
    local.markSuspect(part);
    scrubber.suspect(part);
  }

  void upload(UploadRequest request, CompletableFuture<DurablePart> outcome) {
    uploads.add(new PartUpload(io, view, request, outcome));
  }

  void openLocal(Part part, CompletableFuture<Optional<MemorySegment>> outcome) {
    reads.addLocal(part, outcome);
  }

  void read(Part part, CompletableFuture<PartLease> outcome) {
    reads.add(part, outcome);
  }

  void receive(NodeId from, StorageFrame frame) {
    if (!scrubber.hasListed()) {
      return;
    }
    switch (frame.message()) {
      case StorageMessage.Offer offer ->
          fetcher.offered(from, offer, frame.payload(), monitor.usage());
      case StorageMessage.Fetching report ->
          uploads.of(report.part()).forEach(each -> each.fetchingAt(from, report));
      case StorageMessage.Stored(Part part) ->
          uploads.of(part).forEach(each -> each.storedAt(from));
      case StorageMessage.Refused(Part part, String reason) ->
          uploads.of(part).forEach(each -> each.refusedAt(from, reason));
      case StorageMessage.Excuse(Part part, List<NodeId> sources) ->
          fetcher.excuse(from, part, sources);
      case StorageMessage.Ask(Part part) -> chunkServer.asked(from, part);
      case StorageMessage.Present(Part part, boolean sending) ->
          downloads.of(part).forEach(each -> each.presentAt(from, sending));
      case StorageMessage.Absent(Part part) ->
          downloads.of(part).forEach(each -> each.absentAt(from));
      case StorageMessage.Damaged(Part part) ->
          downloads.of(part).forEach(each -> each.damagedAt(from));
      case StorageMessage.Want want -> chunkServer.wanted(from, want);
      case StorageMessage.Chunk(Part part, int chunk) ->
          downloads.of(part).forEach(each -> each.accept(from, chunk, frame.payload()));
      case StorageMessage.Suspect(Part part) -> {
        scrubber.suspect(part);
        uploads.of(part).forEach(PartUpload::recheck);
      }
      case StorageMessage.Confirm request -> gc.confirm(from, request);
      case StorageMessage.Confirmed reply -> gc.confirmed(from, reply);
    }
  }
}
