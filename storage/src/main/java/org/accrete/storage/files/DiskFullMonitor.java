package org.accrete.storage.files;

import static java.util.Objects.requireNonNull;
import static org.accrete.storage.message.StorageIo.SECOND;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.accrete.core.env.Disk;
import org.accrete.core.table.Part;
import org.accrete.storage.manifest.Manifest;
import org.accrete.storage.message.StorageIo;

/**
 * Whether this node's disk counts as full: from any refusal until it has room for its share of all
 * tables, and a little more. Merely having room would not do, since a full node loses its
 * partitions, deletes their files, and would then be given them back.
 */
public final class DiskFullMonitor {
  /** Long enough for the leader to hear of it, and for whatever filled the disk to end. */
  private static final long LEAST_NANOS = 10 * SECOND;

  /** The time doubles up to this while the disk keeps filling again, as spills can make it. */
  private static final long MOST_NANOS = 8 * LEAST_NANOS;

  private static final long RELAPSE_NANOS = 30 * SECOND;
  private static final double MARGIN = 1.25;

  private record Refusal(String reason, long bytes, long atNanos) {}

  private final StorageIo io;
  private final Disk disk;
  private final AtomicReference<Optional<Refusal>> latest = new AtomicReference<>(Optional.empty());
  private long lookedNanos;
  private long lastStayNanos;
  private long relievedNanos;

  public DiskFullMonitor(StorageIo io, Disk disk) {
    this.io = io;
    this.disk = disk;
    lookedNanos = io.nanos();
  }

  /** Safe for any thread. The first reason is kept, so that reports do not keep changing. */
  public void refused(String reason, long bytes) {
    boolean first = reason().isEmpty();
    latest.set(Optional.of(new Refusal(reason().orElse(reason), bytes, io.nanos())));
    if (first) {
      io.post(() -> {});
    }
  }

  public Optional<String> reason() {
    return current().map(Refusal::reason);
  }

  public void advance(Manifest manifest, LocalParts local) {
    Optional<Refusal> refusal = current();
    long now = io.nanos();
    if (refusal.isPresent()
        && now - refusal.get().atNanos() >= stayNanos(refusal.get())
        && now - lookedNanos >= SECOND) {
      lookedNanos = now;
      long all = manifest.committed().values().stream().mapToLong(DiskFullMonitor::bytes).sum();
      double share = (double) all * manifest.copies() / Math.max(1, manifest.hosts().size());
      double lacking = Math.max(0, MARGIN * share - bytes(local.olderThan(0)));
      if (roomBytes() > lacking + refusal.get().bytes()
          && latest.compareAndSet(refusal, Optional.empty())) {
        lastStayNanos = stayNanos(refusal.get());
        relievedNanos = now;
      }
    }
  }

  private long stayNanos(Refusal refusal) {
    boolean relapse = refusal.atNanos() - relievedNanos < RELAPSE_NANOS;
    return Math.clamp(relapse ? 2 * lastStayNanos : 0, LEAST_NANOS, MOST_NANOS);
  }

  private Optional<Refusal> current() {
    return requireNonNull(latest.get());
  }

  private long roomBytes() {
    try {
      return disk.freeBytes();
    } catch (IOException unknown) {
      return 0;
    }
  }

  private static long bytes(List<Part> parts) {
    return parts.stream().mapToLong(Part::bytes).sum();
  }
}
