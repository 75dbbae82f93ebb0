package org.accrete.storage.files;

import static org.accrete.storage.message.StorageIo.SECOND;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import org.accrete.core.table.Part;
import org.accrete.storage.message.StorageIo;

/**
 * Compares the disk with what the node believes, so that a copy that vanished or rotted is replaced
 * before the other one is needed. It lists the folder often and reads the files again slowly; but
 * damage seldom comes alone, so after any it reads them all without pausing.
 */
public final class Scrubber {
  private static final long LISTING_NANOS = 5 * SECOND;
  private static final long LISTING_NANOS_PER_FILE = SECOND / 1000;
  private static final int REREAD_AFTER_SECONDS = 600;
  private static final long REREAD_BYTES_PER_SECOND = 4 << 20;

  private final StorageIo io;
  private final PartFiles files;
  private final LocalParts local;
  private final Set<Part> suspects = new LinkedHashSet<>();
  private final Queue<Part> rereads = new ArrayDeque<>();
  private long nextListingNanos;
  private long nextRereadNanos;
  private long damagedFiles;
  private boolean hurrying;
  private boolean listing;
  private boolean listed;

  public Scrubber(StorageIo io, PartFiles files, LocalParts local) {
    this.io = io;
    this.files = files;
    this.local = local;
    this.nextListingNanos = io.nanos();
    this.nextRereadNanos = io.nanos();
  }

  /** Until then the node does not know what it has, so it must not say that it lacks anything. */
  public boolean hasListed() {
    return listed;
  }

  public void suspect(Part part) {
    if (local.has(part)) {
      suspects.add(part);
    }
  }

  public void advance() {
    long now = io.nanos();
    if (!listing && now - nextListingNanos >= 0) {
      listing = true;
      List<Part> believed = local.olderThan(0);
      nextListingNanos = now + LISTING_NANOS + believed.size() * LISTING_NANOS_PER_FILE;
      io.callBlocking(files::list, seen -> compare(believed, seen), _ -> listing = false);
    }
    suspects.removeIf(part -> !local.has(part) || local.verify(part));
    if (!hurrying && local.damagedFiles() > damagedFiles) {
      hurrying = true;
      rereads.clear();
      rereads.addAll(local.olderThan(0));
    }
    if (hurrying) {
      rereadNextAtOnce();
    } else if (now - nextRereadNanos >= 0) {
      if (rereads.isEmpty()) {
        rereads.addAll(local.olderThan(REREAD_AFTER_SECONDS));
      }
      Optional<Part> next = Optional.ofNullable(rereads.poll());
      next.ifPresent(this::suspect);
      nextRereadNanos =
          now + SECOND * (1 + next.map(Part::bytes).orElse(0L) / REREAD_BYTES_PER_SECOND);
    }
  }

  /** One file at a time, which leaves most of the disk to queries. */
  private void rereadNextAtOnce() {
    while (hurrying && !local.isChecking()) {
      Part next = rereads.poll();
      if (next == null) {
        hurrying = false;
        damagedFiles = local.damagedFiles();
      } else {
        local.verify(next);
      }
    }
  }

  /** A file may come or go during the listing; checking it settles the matter either way. */
  private void compare(List<Part> believed, List<Part> seen) {
    listing = false;
    listed = true;
    seen.forEach(local::found);
    Set<Part> present = new HashSet<>(seen);
    believed.stream().filter(part -> !present.contains(part)).forEach(this::suspect);
  }
}
