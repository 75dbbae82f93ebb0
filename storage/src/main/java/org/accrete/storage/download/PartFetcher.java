package org.accrete.storage.download;

import java.lang.foreign.MemorySegment;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.DiskUsage;
import org.accrete.core.storage.PartRecipe;
import org.accrete.core.table.Part;
import org.accrete.storage.download.Download.Priority;
import org.accrete.storage.files.LocalParts;
import org.accrete.storage.files.PartFiles;
import org.accrete.storage.manifest.ManifestView;
import org.accrete.storage.manifest.Protection;
import org.accrete.storage.message.StorageIo;
import org.accrete.storage.message.StorageMessage;
import org.accrete.storage.message.StorageMessage.Role;

/**
 * Gets verified copies onto this node's disk, for whoever keeps requesting them: a reader, a peer
 * that offers a part, or repair. A request that is not repeated expires, and its half-written file
 * goes.
 */
public final class PartFetcher {
  /** Further offers are dropped, and made again by their publishers. */
  private static final int MAX_REQUESTS_FOR_OFFERS = 4096;

  private final StorageIo io;
  private final ManifestView view;
  private final LocalParts local;
  private final DownloadScheduler downloads;
  private final PartMerger merger;
  private final LostParts lost;
  private final OwnSlowness slowness = new OwnSlowness();
  private final StandInParts standIns;
  private final FetchContext context;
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
    this.local = local;
    this.downloads = downloads;
    lost = new LostParts(io, view);
    standIns = new StandInParts(view, local);
    context =
        new FetchContext(
            io,
            view,
            files,
            local,
            downloads,
            merger,
            lost,
            slowness,
            wantedRuns::add,
            this::isStuck);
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
    } else if (context.isStored(part)) {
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
    context.install(part, given);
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

  private FetchRequest renew(Part part, Priority priority) {
    FetchRequest request = requests.computeIfAbsent(part, _ -> new FetchRequest(context, part));
    request.renewedNanos = io.nanos();
    if (priority.compareTo(request.priority) < 0) {
      request.priority = priority;
    }
    return request;
  }
}
