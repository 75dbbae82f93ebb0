package org.accrete.storage.files;

import static org.accrete.storage.message.StorageIo.SECOND;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.accrete.core.table.Part;
import org.accrete.storage.message.StorageIo;
import org.jspecify.annotations.Nullable;

/**
 * Compares the disk with what the node believes, so that a copy that vanished or rotted is replaced
 * before the other one is needed. It lists the folder often and reads the files again slowly; but
 * damage seldom comes alone, so after any it reads them all without pausing.
 */
public final class Scrubber {
  private static final long LISTING_NANOS = 5 * SECOND;
  private static final long LISTING_NANOS_PER_FILE = SECOND / 1000;
  private static final long PASS_NANOS = 20 * SECOND;
  private static final long REREAD_BYTES_PER_SECOND = 4 << 20;

  /** Opening a file costs about as much as reading this many bytes of it. */
  private static final long LEAST_BYTES_PER_FILE = 4096;

  private final StorageIo io;
  private final PartFiles files;
  private final LocalParts local;
  private final int rereadAfterSeconds;
  private final Set<Part> suspects = new LinkedHashSet<>();
  private final Queue<Part> rereads = new ArrayDeque<>();
  private long nextListingNanos;
  private long nextRereadNanos;
  private long nextPassNanos;
  private @Nullable Part rereading;
  private long damagedFiles;
  private boolean hurrying;
  private boolean listing;
  private boolean listed;

  public Scrubber(StorageIo io, PartFiles files, LocalParts local, int rereadAfterSeconds) {
    this.io = io;
    this.files = files;
    this.local = local;
    this.rereadAfterSeconds = rereadAfterSeconds;
    this.nextListingNanos = io.nanos();
    this.nextRereadNanos = io.nanos();
    this.nextPassNanos = io.nanos();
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
      List<Part> believed = local.beginListing();
      nextListingNanos = now + LISTING_NANOS + believed.size() * LISTING_NANOS_PER_FILE;
      boolean first = !listed;
      io.callBlocking(() -> list(first), seen -> compare(believed, seen), _ -> listing = false);
    }
    suspects.removeIf(part -> !local.has(part) || local.verifySuspect(part));
    local.recheckUnusable();
    if (!hurrying && local.damagedFiles() > damagedFiles) {
      hurrying = true;
      rereads.clear();
      rereads.addAll(local.olderThan(0));
    }
    if (hurrying) {
      rereadNextAtOnce();
    } else {
      rereadAtPace(now);
    }
  }

  /** Nothing is written before the first listing, so any draft is an earlier process's. */
  private List<Part> list(boolean first) throws IOException {
    if (first) {
      files.deleteLeftovers();
    }
    return files.list();
  }

  /** One file at a time. Up to a second that was not used, as by a sleeping agent, is made up. */
  private void rereadAtPace(long now) {
    if (rereads.isEmpty() && now - nextPassNanos >= 0) {
      nextPassNanos = now + PASS_NANOS;
      rereads.addAll(local.olderThan(rereadAfterSeconds));
    }
    while (!rereads.isEmpty()
        && now - nextRereadNanos >= 0
        && (rereading == null || !local.isChecking(rereading))) {
      Part next = rereads.element();
      if (local.has(next)) {
        if (!local.verify(next)) {
          return;
        }
        rereading = next;
        double seconds =
            (double) Math.max(LEAST_BYTES_PER_FILE, next.bytes()) / REREAD_BYTES_PER_SECOND;
        nextRereadNanos = now - Math.min(now - nextRereadNanos, SECOND) + (long) (seconds * SECOND);
      }
      rereads.remove();
    }
  }

  /** One file at a time, which leaves most of the disk to queries. */
  private void rereadNextAtOnce() {
    while (hurrying && !local.isChecking()) {
      Part next = rereads.poll();
      if (next == null) {
        hurrying = false;
        damagedFiles = local.damagedFiles();
      } else if (local.has(next)) {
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
    for (Part part : believed) {
      if (!present.contains(part)) {
        local.notFound(part);
        suspect(part);
      }
    }
  }
}
