package org.accrete.storage.download;

import static org.accrete.storage.message.StorageIo.SECOND;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.accrete.core.table.Part;
import org.accrete.storage.download.Download.Priority;
import org.accrete.storage.manifest.ManifestView;
import org.accrete.storage.message.Chunking;
import org.accrete.storage.message.StorageIo;

/**
 * Shares one bounded window among all downloads, the most urgent first. Repair runs at a limited
 * rate, and has a small window of its own. Disks and links serve chunks in the order of asking, so
 * that window guarantees it a ninth of what the downloads get, however busy the node is.
 *
 * <p>Each source has an equal share of a window, so that a slow one cannot hold it all.
 *
 * <p>A node that has been excused from a part was slow a moment ago, and any query waits for it. So
 * beside a query it fetches such parts only after their commit, and at a trickle for two minutes.
 * Otherwise it goes on, behind the copies that somebody waits for. The slowest node's copies end a
 * load, so whatever time it spends idle before the commit is added after it.
 *
 * <p>An owner has no stand-in, so while it is offered a part, its other offers get small windows.
 */
public final class DownloadScheduler {
  private static final int WINDOW_CHUNKS = 64;
  static final int REPAIR_WINDOW_CHUNKS = 24;
  private static final int RESERVED_REPAIR_CHUNKS = 8;
  private static final long NANOS_PER_REPAIR_CHUNK =
      SECOND * Chunking.DEFAULT.chunkBytes() / (128 << 20);

  private static final int BESIDE_OWNED_CHUNKS = 4;

  /** Several parts' worth, so that one arrives while another is synced. */
  private static final int EXCUSED_WINDOW_CHUNKS = 48;

  private static final int EXCUSED_BESIDE_OTHERS_CHUNKS = 8;

  /** By then a machine's speed has little to do with what it was. */
  private static final long LONGEST_TRICKLE_NANOS = 120 * SECOND;

  /** A ninth of what a machine at a quarter of its speed can receive. */
  private static final long NANOS_PER_EXCUSED_CHUNK =
      SECOND * Chunking.DEFAULT.chunkBytes() / (4 << 20);

  private final StorageIo io;
  private final ManifestView view;
  private final SourceDelays delays = new SourceDelays();
  private final Map<Part, List<Download>> byPart = new LinkedHashMap<>();

  private long repairPaidNanos;
  private long excusedPaidNanos;
  private long trickleSinceNanos;
  private int window;

  public DownloadScheduler(StorageIo io, ManifestView view) {
    this.io = io;
    this.view = view;
    this.repairPaidNanos = io.nanos();
    this.excusedPaidNanos = io.nanos();
    this.trickleSinceNanos = io.nanos();
  }

  Download start(Part part, Priority priority, DownloadSink sink) {
    Download download = new Download(io, view, delays, part, priority, sink);
    byPart.computeIfAbsent(part, _ -> new ArrayList<>()).add(download);
    return download;
  }

  public List<Download> of(Part part) {
    return byPart.getOrDefault(part, List.of());
  }

  public boolean isIdle() {
    return byPart.isEmpty();
  }

  /** Takes room for a chunk that nobody asked for, if there is some. */
  boolean admitUnasked() {
    return window++ < 2 * WINDOW_CHUNKS;
  }

  public void nodesChanged() {
    all().forEach(Download::nodesChanged);
  }

  /** {@code isSending} says whether this node is publishing parts of its own. */
  public void advance(boolean stagesAreRunning, boolean isSending) {
    List<Download> all = all();
    for (Download download : all) {
      if (view.isGarbage(download.part())) {
        download.cancel("table " + download.part().table() + " has been dropped");
      }
    }
    List<Download> excused =
        all.stream().filter(each -> each.priority() == Priority.EXCUSED).toList();
    all.removeAll(excused);
    List<Download> moving = all.stream().filter(Download::hasSource).toList();
    advanceExcused(
        excused,
        stagesAreRunning || moving.stream().anyMatch(each -> each.priority() == Priority.DEMANDED),
        isSending || !moving.isEmpty());
    // Offered parts take turns, or one that only queued here would seem to its publisher to lag.
    all.sort(
        Comparator.comparing(Download::priority)
            .thenComparingInt(each -> each.priority() == Priority.OFFERED ? each.window() : 0));
    int repairs =
        all.stream()
            .filter(each -> each.priority() == Priority.REPAIR)
            .mapToInt(Download::window)
            .sum();
    window = all.stream().mapToInt(Download::window).sum();
    long now = io.nanos();
    repairPaidNanos =
        now - Math.min(now - repairPaidNanos, REPAIR_WINDOW_CHUNKS * NANOS_PER_REPAIR_CHUNK);
    SourceShares urgentShares =
        new SourceShares(
            WINDOW_CHUNKS,
            all.stream().filter(each -> each.priority() != Priority.REPAIR).toList());
    SourceShares repairShares =
        new SourceShares(
            REPAIR_WINDOW_CHUNKS,
            all.stream().filter(each -> each.priority() == Priority.REPAIR).toList());
    boolean readerWaits = false;
    boolean ownerWaits = all.stream().anyMatch(each -> isOwnedOffer(each) && each.hasSource());

    for (Download download : all) {
      int free = WINDOW_CHUNKS + Math.min(repairs, RESERVED_REPAIR_CHUNKS) - window;
      if (download.priority() == Priority.REPAIR) {
        int affordable = (int) ((now - repairPaidNanos) / NANOS_PER_REPAIR_CHUNK);
        int shared = readerWaits ? 0 : Math.min(REPAIR_WINDOW_CHUNKS - repairs, free);
        int asked =
            repairShares.advance(
                download, Math.min(affordable, Math.max(RESERVED_REPAIR_CHUNKS - repairs, shared)));
        repairPaidNanos += asked * NANOS_PER_REPAIR_CHUNK;
        repairs += asked;
        window += asked;
      } else if (ownerWaits && download.priority() == Priority.OFFERED && !isOwnedOffer(download)) {
        window +=
            urgentShares.advance(download, Math.min(free, BESIDE_OWNED_CHUNKS - download.window()));
      } else {
        window += urgentShares.advance(download, free);
        readerWaits |= download.priority() == Priority.DEMANDED && download.window() > 0;
      }
    }
    byPart.values().forEach(downloads -> downloads.removeIf(Download::hasEnded));
    byPart.values().removeIf(List::isEmpty);
  }

  private boolean isOwnedOffer(Download download) {
    return download.priority() == Priority.OFFERED && view.owns(view.partitionOf(download.part()));
  }

  private void advanceExcused(List<Download> excused, boolean besideQuery, boolean besideCopies) {
    long now = io.nanos();
    if (excused.stream().noneMatch(each -> view.isCommitted(each.part()))) {
      trickleSinceNanos = now;
    }
    boolean trickles = besideQuery && now - trickleSinceNanos < LONGEST_TRICKLE_NANOS;
    long price = trickles ? NANOS_PER_EXCUSED_CHUNK : NANOS_PER_REPAIR_CHUNK;
    int most = besideQuery || besideCopies ? EXCUSED_BESIDE_OTHERS_CHUNKS : EXCUSED_WINDOW_CHUNKS;
    excusedPaidNanos = now - Math.min(now - excusedPaidNanos, most * price);
    int free = most - excused.stream().mapToInt(Download::window).sum();
    for (Download download : excused) {
      // While only its publisher has a part, that is busy with the copies that somebody waits for.
      boolean isDue =
          view.isCommitted(download.part()) || (!besideQuery && download.hasSeveralHolders());
      long affordable = isDue ? (now - excusedPaidNanos) / price : 0;
      int asked = download.advance((int) Math.min(free, affordable));
      excusedPaidNanos += asked * price;
      free -= asked;
    }
  }

  private List<Download> all() {
    List<Download> all = new ArrayList<>();
    byPart.values().forEach(all::addAll);
    all.removeIf(Download::hasEnded);
    return all;
  }
}
