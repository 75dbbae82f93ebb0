package org.accrete.storage.download;

import static org.accrete.storage.message.StorageIo.SECOND;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.DiskUsage;
import org.accrete.core.storage.PartRecipe;
import org.accrete.core.storage.TemporaryRuns;
import org.accrete.core.table.Part;
import org.accrete.storage.download.Download.Priority;
import org.accrete.storage.files.LocalParts;
import org.accrete.storage.files.PartFiles;
import org.accrete.storage.manifest.ManifestView;
import org.accrete.storage.manifest.Protection;
import org.accrete.storage.message.StorageIo;
import org.accrete.storage.message.StorageMessage;
import org.accrete.storage.message.StorageMessage.Manner;
import org.accrete.storage.message.StorageMessage.Role;
import org.jspecify.annotations.Nullable;

/**
 * Gets verified copies onto this node's disk, for whoever keeps requesting them: a reader, a peer
 * that offers a part, or repair. A request that is not repeated expires, and its half-written file
 * goes.
 */
public final class PartFetcher {
  private static final long LEASE_NANOS = 15 * SECOND;
  private static final long REPORT_NANOS = SECOND / 4;
  private static final long RETRY_PAUSE_NANOS = 2 * SECOND;

  /** Further offers are dropped, and made again by their publishers. */
  private static final int MAX_REQUESTS_FOR_OFFERS = 4096;

  /** Mapping a part this small costs less than making the next stage ask for it twice. */
  private static final long EAGER_MAPPING_BYTES = 4 << 20;

  private final StorageIo io;
  private final ManifestView view;
  private final PartFiles files;
  private final LocalParts local;
  private final DownloadScheduler downloads;
  private final PartMerger merger;
  private final LostParts lost;
  private final OwnSlowness slowness = new OwnSlowness();
  private final StandInParts standIns;
  private final int mostSearches;
  private final Map<Part, FetchRequest> requests = new LinkedHashMap<>();

  /** The runs that merges are waiting for. */
  private final Set<Part> wantedRuns = new LinkedHashSet<>();

  private volatile Function<Part, Optional<PartRecipe>> recipes = _ -> Optional.empty();

  public PartFetcher(
      StorageIo io,
      ManifestView view,
      PartFiles files,
      LocalParts local,
      DownloadScheduler downloads,
      PartMerger merger,
      int mostSearches) {
    this.mostSearches = mostSearches;
    this.merger = merger;
    this.io = io;
    this.view = view;
    this.files = files;
    this.local = local;
    this.downloads = downloads;
    lost = new LostParts(io, view);
    standIns = new StandInParts(view, local);
  }

  /** Safe for any thread. */
  public void useRecipes(Function<Part, Optional<PartRecipe>> known) {
    recipes = known;
  }

  /** Has the part mapped, for a reader. */
  public void demand(Part part) {
    renew(part, Priority.DEMANDED).isNeeded = true;
  }

  void repair(Part part) {
    renew(part, Priority.REPAIR);
  }

  /** Whether nobody had the part a moment ago, so that repair should pass over it. */
  boolean wasJustDenied(Part part) {
    return lost.isResting(part);
  }

  /** {@code nodesChanged} says whether other nodes may have a part than before. */
  public void manifestChanged(boolean nodesChanged) {
    if (nodesChanged) {
      lost.clear();
      // The node that was lost may have been a stand-in.
      requests.values().stream()
          .filter(request -> request.priority == Priority.EXCUSED)
          .forEach(request -> renew(request.part, Priority.REPAIR));
      downloads.nodesChanged();
    }
    lost.forgetUnwanted();
  }

  /** Parts that nobody supplies must not hide the ones behind them, but searches cost messages. */
  int mostSearches() {
    return mostSearches;
  }

  int chunksOf(Part part) {
    return io.chunking().count(part);
  }

  public void offered(
      NodeId from, StorageMessage.Offer offer, MemorySegment payload, DiskUsage disk) {
    Part part = offer.part();
    List<Part> mergedFrom = offer.mergedFrom();
    boolean isRequired = offer.role() == Role.REQUIRED;
    if ((!isRequired && !local.has(part) && !disk.hasRoomToSpare())
        || (offer.role() == Role.STAND_IN && !standIns.add(part))) {
      io.send(from, new StorageMessage.Refused(part, "it has no room to spare"));
    } else if (isStored(part)) {
      io.send(from, new StorageMessage.Stored(part));
    } else if (requests.size() < MAX_REQUESTS_FOR_OFFERS || requests.containsKey(part)) {
      boolean isNews = !requests.containsKey(part);
      FetchRequest request = renew(part, Priority.OFFERED);
      request.isNeeded |= isRequired;
      if (isNews && isRequired && payload.byteSize() == 0) {
        request.recipe =
            mergedFrom.stream().anyMatch(local::isVerified)
                ? merger.merging(mergedFrom)
                : recipes
                    .apply(part)
                    .filter(recipe -> recipe.inputs().stream().allMatch(local::has))
                    .orElse(null);
      }
      request.offerers.add(from);
      request.failure = null;
      request.startOrContinue();

      if (request.download != null) {
        offer.sources().forEach(request.download::offeredAt);
        if (payload.byteSize() == part.bytes() && downloads.admitUnasked()) {
          request.download.acceptUnasked(from, payload);
        }
      }
    }
  }

  /** Another node takes this one's place. A replica goes on without haste, and a stand-in stops. */
  public void excuse(NodeId from, Part part, List<NodeId> sources) {
    FetchRequest request = requests.get(part);
    if (request == null || request.priority == Priority.DEMANDED) {
      return;
    }
    if (view.isPlacedHere(part)) {
      if (request.priority != Priority.EXCUSED && !request.saidSlow) {
        slowness.excusedBy(from, io.nanos());
      }
      request.priority = Priority.EXCUSED;
      if (request.download != null) {
        sources.forEach(request.download::offeredAt);
      }
    } else {
      request.expire();
    }
  }

  /** Such a request does not expire. */
  boolean isExcused(Part part) {
    FetchRequest request = requests.get(part);
    return request != null && request.priority == Priority.EXCUSED;
  }

  Set<Long> excusedTables() {
    return requests.keySet().stream()
        .filter(this::isExcused)
        .map(Part::table)
        .collect(Collectors.toSet());
  }

  List<Part> heldAsStandIn() {
    return standIns.held();
  }

  /** Makes available a file that the caller claimed and wrote. */
  public void install(Part part, Protection given) {
    local.install(part, given);
    lost.remove(part);
    if (TemporaryRuns.contains(part)
        || (view.owns(view.partitionOf(part)) && part.bytes() <= EAGER_MAPPING_BYTES)) {
      local.map(part);
    }
  }

  /** Whether a request for the part is getting nowhere for now. */
  public boolean isStuck(Part part) {
    FetchRequest request = requests.get(part);
    return request != null
        && (request.failure != null
            || request.priority == Priority.EXCUSED
            || (request.download != null && request.download.isStuck()));
  }

  /** The tables of which some wanted part could not be written here, as for lack of room. */
  Set<Long> refusedTables() {
    return requests.values().stream()
        .filter(request -> request.failure != null)
        .map(request -> request.part.table())
        .collect(Collectors.toSet());
  }

  /** Frees the part's draft for another writer. */
  public void stopDownload(Part part) {
    FetchRequest request = requests.get(part);
    if (request != null && request.download != null) {
      request.expired = true;
      request.download.cancel("the part has been made here");
    }
  }

  public Set<Part> unavailable() {
    Set<Part> unavailable = new LinkedHashSet<>(lost.all());
    requests.forEach((part, request) -> {
      if (request.download != null && request.download.hasNoSource()) {
        unavailable.add(part);
      }
    });
    return Collections.unmodifiableSet(unavailable);
  }

  public void advance() {
    endSurplusSearches();
    requests.values().removeIf(FetchRequest::advance);
    standIns.retainPresentOr(requests.keySet());
    List.copyOf(wantedRuns).forEach(run -> renew(run, Priority.DEMANDED).startOrContinue());
    wantedRuns.clear();
  }

  /** Keeps half of repair's slots from being taken by parts that nobody has. */
  private void endSurplusSearches() {
    requests.values().stream()
        .filter(request ->
            request.priority == Priority.REPAIR
                && !request.expired
                && request.download != null
                && request.download.hasNoSource()
                && view.isIrreplaceable(request.part.table())
                && (view.keeps(request.part) || view.keepsCold(request.part)))
        .skip(mostSearches / 2)
        .forEach(request -> {
          lost.add(request.part);
          request.expire();
        });
  }

  private boolean isStored(Part part) {
    return local.isStored(part, view.protection(part));
  }

  private FetchRequest renew(Part part, Priority priority) {
    FetchRequest request = requests.computeIfAbsent(part, FetchRequest::new);
    request.renewedNanos = io.nanos();
    if (priority.compareTo(request.priority) < 0) {
      request.priority = priority;
    }
    return request;
  }

  private final class FetchRequest implements DownloadSink {
    final Part part;
    final Protection protection;

    /** Whether a reader or a publisher cannot do without it. */
    boolean isNeeded;

    /** If so, being excused from this part is no news of this node's speed. */
    boolean saidSlow;

    /** Whether it is only for a cold replica's or a stand-in's copy. Read by disk calls. */
    volatile boolean canWait;

    final Set<NodeId> offerers = new LinkedHashSet<>();
    Priority priority = Priority.REPAIR;

    /** While there is one, the part is to be made here and not downloaded. */
    @Nullable PartRecipe recipe;

    @Nullable Download download;
    @Nullable String failure;
    long failedNanos;
    long renewedNanos;
    long reportedNanos = io.nanos();
    boolean expired;

    FetchRequest(Part part) {
      this.part = part;
      protection = view.protection(part);
    }

    void expire() {
      renewedNanos = io.nanos() - LEASE_NANOS - 1;
    }

    /** Unasked, since a question would wait behind a slow publisher's chunks. */
    private void reportProgress() {
      if (offerers.isEmpty() || io.nanos() - reportedNanos < REPORT_NANOS) {
        return;
      }
      reportedNanos = io.nanos();
      Manner fetching =
          slowness.isEstablished(io.nanos()) ? Manner.DOWNLOADING_SLOWLY : Manner.DOWNLOADING;
      saidSlow |= fetching == Manner.DOWNLOADING_SLOWLY;
      StorageMessage report =
          download == null
              ? new StorageMessage.Fetching(part, 0, Manner.MAKING)
              : new StorageMessage.Fetching(part, download.chunksWritten(), fetching);
      offerers.forEach(node -> io.send(node, report));
    }

    /** Says whether the request is over. */
    boolean advance() {
      if (isStored(part)) {
        lost.remove(part);
        offerers.forEach(node -> io.send(node, new StorageMessage.Stored(part)));
        offerers.clear();
        if (download != null) {
          expired = true;
          download.cancel("the file that was here is good after all");
          return false;
        } else if (priority != Priority.DEMANDED || local.mapping(part).isPresent()) {
          return true;
        }
      }
      if (download != null && download.hasSource()) {
        lost.remove(part);
      }
      if (priority != Priority.EXCUSED) {
        reportProgress();
      } else if (view.owns(view.partitionOf(part))) {
        priority = Priority.REPAIR;
      } else if (view.isPlacedHere(part)) {
        renewedNanos = io.nanos();
      }
      if (io.nanos() - renewedNanos > LEASE_NANOS || view.isDead(part)) {
        if (download == null) {
          return true;
        }
        expired = true;
        download.cancel("nobody wants the part any more");
      } else {
        startOrContinue();
      }
      return false;
    }

    void startOrContinue() {
      canWait =
          !isNeeded
              && (view.keepsCold(part) || (priority == Priority.OFFERED && !view.keeps(part)));
      if (download != null) {
        download.setPriority(priority);
      }
      if (local.mayClaim(part) && recipe != null) {
        makeOnceRunsAreHere(recipe);
      } else if (local.mayClaim(part)) {
        if (failure == null || io.nanos() - failedNanos > RETRY_PAUSE_NANOS) {
          local.claim(part);
          expired = false;
          download = downloads.start(part, priority, this);
        }
      } else if (local.has(part)) {
        if (priority == Priority.DEMANDED) {
          local.map(part);
        }
        if (!isStored(part)) {
          local.verifyAndSync(part);
        }
      }
    }

    private void makeOnceRunsAreHere(PartRecipe from) {
      List<Part> runs = from.inputs();
      Map<Part, MemorySegment> mapped = new LinkedHashMap<>();
      runs.forEach(run ->
          local
              .mapping(run)
              .ifPresentOrElse(bytes -> mapped.put(run, bytes), () -> wantedRuns.add(run)));
      if (mapped.keySet().containsAll(runs)) {
        recipe = null;
        local.claim(part);
        Consumer<IOException> downloadInstead = _ -> local.abandon(part);
        io.callComputing(
            () -> {
              merger.make(part, from, mapped);
              return true;
            },
            _ -> io.runBlocking(this::seal, () -> install(part, protection), downloadInstead),
            downloadInstead);
      } else if (runs.stream().anyMatch(PartFetcher.this::isStuck)) {
        recipe = null;
      }
    }

    @Override
    public boolean hasDamagedFile() {
      return local.isUnusable(part);
    }

    @Override
    public boolean mend() throws IOException {
      return files.mend(part);
    }

    @Override
    public void write(long position, MemorySegment bytes) throws IOException {
      if (canWait) {
        files.requireRoomToSpare(part, position);
      }
      files.write(part, position, bytes);
    }

    @Override
    public void seal() throws IOException {
      files.finish(part, protection);
    }

    @Override
    public void arrived() {
      download = null;
      failure = null;
      install(part, protection);
    }

    @Override
    public void failed(IOException cause) {
      download = null;
      local.abandon(part);
      if (!expired) {
        String reason = String.valueOf(cause.getMessage());
        failure = reason;
        failedNanos = io.nanos();
        offerers.forEach(node -> io.send(node, new StorageMessage.Refused(part, reason)));
        offerers.clear();
      }
    }
  }
}
