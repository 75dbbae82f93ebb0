package org.accrete.storage.download;

import static org.accrete.storage.message.Surroundings.SECOND;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.accrete.base.table.Part;
import org.accrete.storage.download.Download.Urgency;
import org.accrete.storage.manifest.ManifestView;
import org.accrete.storage.message.Chunking;
import org.accrete.storage.message.Surroundings;

/**
 * Shares one bounded window among all downloads, the most urgent first. Repair gets little of it,
 * at a limited rate, and almost none while a reader is waiting.
 */
public final class Downloads {
  private static final int WINDOW_CHUNKS = 64;
  private static final int REPAIR_WINDOW_CHUNKS = 24;
  private static final long NANOS_PER_REPAIR_CHUNK =
      SECOND * Chunking.DEFAULT.chunkBytes() / (128 << 20);

  private final Surroundings world;
  private final ManifestView view;
  private final Map<Part, List<Download>> byPart = new LinkedHashMap<>();
  private long repairPaidNanos;
  private int window;

  public Downloads(Surroundings world, ManifestView view) {
    this.world = world;
    this.view = view;
    this.repairPaidNanos = world.nanos();
  }

  Download start(Part part, Urgency urgency, Destination destination) {
    Download download = new Download(world, view, part, urgency, destination);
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

  public void advance() {
    List<Download> all = all();
    all.sort(Comparator.comparing(Download::urgency));
    window = all.stream().mapToInt(Download::window).sum();
    long now = world.nanos();
    repairPaidNanos =
        now - Math.min(now - repairPaidNanos, REPAIR_WINDOW_CHUNKS * NANOS_PER_REPAIR_CHUNK);
    int repairWindow = REPAIR_WINDOW_CHUNKS;
    for (Download download : all) {
      if (view.isDead(download.part())) {
        download.cancel("table " + download.part().table() + " has been dropped");
      }
      if (download.urgency() == Urgency.REPAIR) {
        int affordable = (int) ((now - repairPaidNanos) / NANOS_PER_REPAIR_CHUNK);
        repairWindow -= download.window();
        int asked =
            download.advance(Math.min(affordable, Math.min(repairWindow, WINDOW_CHUNKS - window)));
        repairPaidNanos += asked * NANOS_PER_REPAIR_CHUNK;
        repairWindow -= asked;
        window += asked;
      } else {
        window += download.advance(WINDOW_CHUNKS - window);
        if (download.urgency() == Urgency.DEMANDED && download.window() > 0) {
          repairWindow = 1;
        }
      }
    }
    byPart.values().forEach(downloads -> downloads.removeIf(Download::hasEnded));
    byPart.values().removeIf(List::isEmpty);
  }

  private List<Download> all() {
    List<Download> all = new ArrayList<>();
    byPart.values().forEach(all::addAll);
    all.removeIf(Download::hasEnded);
    return all;
  }
}
