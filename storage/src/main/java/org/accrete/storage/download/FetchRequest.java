package org.accrete.storage.download;

import static org.accrete.storage.message.StorageIo.SECOND;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.PartRecipe;
import org.accrete.core.table.Part;
import org.accrete.storage.download.Download.Priority;
import org.accrete.storage.files.LocalParts;
import org.accrete.storage.files.PartFiles;
import org.accrete.storage.files.StreamedDraft;
import org.accrete.storage.files.StreamedDraft.Reading;
import org.accrete.storage.manifest.ManifestView;
import org.accrete.storage.manifest.Protection;
import org.accrete.storage.message.StorageIo;
import org.accrete.storage.message.StorageMessage;
import org.accrete.storage.message.StorageMessage.Manner;
import org.jspecify.annotations.Nullable;

/** One part that a {@link PartFetcher} is downloading, making or checking. */
final class FetchRequest implements DownloadSink {
  private static final long LEASE_NANOS = 15 * SECOND;
  private static final long REPORT_NANOS = SECOND / 4;
  private static final long RETRY_PAUSE_NANOS = 2 * SECOND;

  private final FetchContext context;
  private final StorageIo io;
  private final ManifestView view;
  private final PartFiles files;
  private final LocalParts local;

  final Part part;
  final Protection protection;

  /** Whether a reader or a publisher cannot do without it. */
  boolean isNeeded;

  /** If so, being excused from this part is no news of this node's speed. */
  boolean saidSlow;

  /** Whether it is only for a cold replica's or a stand-in's copy. Read by disk calls. */
  volatile boolean canWait;

  /** Read by disk calls. */
  private volatile Reading reading = Reading.SOON;

  /** For disk calls, which never overlap. */
  private volatile Optional<StreamedDraft> stream = Optional.empty();

  final Set<NodeId> offerers = new LinkedHashSet<>();
  Priority priority = Priority.REPAIR;

  /** While there is one, the part is to be made here and not downloaded. */
  @Nullable PartRecipe recipe;

  @Nullable Download download;
  @Nullable String failure;
  long failedNanos;
  long renewedNanos;
  private long reportedNanos;
  boolean expired;

  FetchRequest(FetchContext context, Part part) {
    this.context = context;
    io = context.io();
    view = context.view();
    files = context.files();
    local = context.local();
    reportedNanos = io.nanos();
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
        context.slowness().isEstablished(io.nanos())
            ? Manner.DOWNLOADING_SLOWLY
            : Manner.DOWNLOADING;
    saidSlow |= fetching == Manner.DOWNLOADING_SLOWLY;
    StorageMessage report =
        download == null
            ? new StorageMessage.Fetching(part, 0, Manner.MAKING)
            : new StorageMessage.Fetching(part, download.chunksWritten(), fetching);
    offerers.forEach(node -> io.send(node, report));
  }

  /** Says whether the request is over. */
  boolean advance() {
    if (context.isStored(part)) {
      context.lost().remove(part);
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
      context.lost().remove(part);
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
        !isNeeded && (view.keepsCold(part) || (priority == Priority.OFFERED && !view.keeps(part)));
    reading =
        priority == Priority.DEMANDED || view.owns(view.partitionOf(part))
            ? Reading.SOON
            : canWait ? Reading.UNLIKELY : Reading.PERHAPS;
    if (download != null) {
      download.setPriority(priority);
    }
    if (local.mayClaim(part) && recipe != null) {
      makeOnceRunsAreHere(recipe);
    } else if (local.mayClaim(part)) {
      if (failure == null || io.nanos() - failedNanos > RETRY_PAUSE_NANOS) {
        local.claim(part);
        expired = false;
        download = context.downloads().start(part, priority, this);
      }
    } else if (local.has(part)) {
      if (priority == Priority.DEMANDED) {
        local.map(part);
      }
      if (!context.isStored(part)) {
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
            .ifPresentOrElse(bytes -> mapped.put(run, bytes), () -> context.wantRun().accept(run)));
    if (mapped.keySet().containsAll(runs)) {
      recipe = null;
      local.claim(part);
      Consumer<IOException> downloadInstead = _ -> local.abandon(part);
      io.callComputing(
          () -> {
            context.merger().make(part, from, mapped);
            return true;
          },
          _ -> io.runBlocking(this::seal, () -> context.install(part, protection), downloadInstead),
          downloadInstead);
    } else if (runs.stream().anyMatch(context.isStuck())) {
      recipe = null;
    }
  }

  @Override
  public boolean hasDamagedFile() {
    return local.isUnusable(part);
  }

  @Override
  public boolean mend() throws IOException {
    stream = Optional.empty();
    return files.mend(part);
  }

  @Override
  public void write(long position, MemorySegment bytes) throws IOException {
    if (canWait) {
      files.requireRoomToSpare(part, position);
    }
    if (position == 0) {
      stream = files.stream(part, protection, io.chunking(), reading);
    }
    Optional<StreamedDraft> draft = stream;
    if (draft.isPresent()) {
      draft.get().write(position, bytes);
    } else {
      files.write(part, position, bytes);
    }
  }

  @Override
  public void seal() throws IOException {
    Optional<StreamedDraft> draft = stream;
    if (draft.isPresent()) {
      draft.get().finish();
    } else {
      files.finish(part, protection);
    }
  }

  @Override
  public void arrived() {
    download = null;
    failure = null;
    context.install(part, protection);
    if (stream.filter(StreamedDraft::isUncached).isPresent()) {
      local.markUncached(part);
    }
    stream = Optional.empty();
  }

  @Override
  public void failed(IOException cause) {
    download = null;
    stream = Optional.empty();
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
