package org.accrete.storage.files;

import static org.accrete.storage.message.StorageIo.SECOND;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Optional;
import org.accrete.core.env.Disk;
import org.accrete.core.storage.DiskUsage;
import org.accrete.storage.message.StorageIo;
import org.jspecify.annotations.Nullable;

/**
 * Samples the disk's usage for the leader, which decides what to do about a full one. A sample
 * replaces the last only if it is news, so that an idle node sends no reports.
 */
public final class DiskMonitor {
  private static final long SAMPLE_NANOS = SECOND / 4;

  /** Writers try again more often than this, so a refusal that is older has been overcome. */
  private static final long REFUSAL_NANOS = 3 * SECOND;

  /** Free space is news once it has changed by one part in this many. */
  private static final int PRECISION = 16;

  /**
   * @param despiteRoom the disk claimed to have room, as it does under a user's quota
   */
  private record Refusal(String reason, boolean despiteRoom, long atNanos) {}

  private final StorageIo io;
  private final Disk disk;
  private volatile @Nullable Refusal latest;
  private volatile @Nullable Refusal latestOfAPart;
  private DiskUsage usage = DiskUsage.UNLIMITED;
  private long nextSampleNanos;

  public DiskMonitor(StorageIo io, Disk disk) {
    this.io = io;
    this.disk = disk;
    nextSampleNanos = io.nanos();
  }

  /** Writes to the disk, and takes note if it refuses. Safe for any thread. */
  public void write(String name, long position, MemorySegment bytes) throws IOException {
    write(disk::write, name, position, bytes);
  }

  private void write(PartFiles.Access writer, String name, long position, MemorySegment bytes)
      throws IOException {
    long freeBefore = freeBytes();
    try {
      writer.at(name, position, bytes);
    } catch (IOException e) {
      note(String.valueOf(e.getMessage()), Math.min(freeBefore, freeBytes()) > bytes.byteSize());
      throw e;
    }
  }

  /** A thin volume takes every write, and refuses only here. Safe for any thread. */
  void sync(String name) throws IOException {
    try {
      disk.sync(name);
    } catch (IOException e) {
      throw noted(e, name);
    }
  }

  /** Safe for any thread. */
  void rename(String from, String to) throws IOException {
    try {
      disk.rename(from, to);
    } catch (IOException e) {
      throw noted(e, from);
    }
  }

  /** For a file that is in a new one's way. Safe for any thread. */
  void delete(String name) throws IOException {
    try {
      disk.delete(name);
    } catch (IOException e) {
      note(String.valueOf(e.getMessage()), true);
      throw e;
    }
  }

  private IOException noted(IOException failure, String name) {
    try {
      var _ = disk.size(name);
      note(String.valueOf(failure.getMessage()), true);
    } catch (IOException deletedMeanwhile) {
      // That is no refusal.
    }
    return failure;
  }

  /** The disk has refused a spill. Safe for any thread. */
  public void refused(String reason) {
    note(reason, false);
  }

  /** As {@link #write}, for what a query or a load cannot do without. */
  public void writePart(String name, long position, MemorySegment bytes) throws IOException {
    writePart(disk::write, name, position, bytes);
  }

  void writePartUncached(String name, long position, MemorySegment bytes) throws IOException {
    writePart(disk::writeUncached, name, position, bytes);
  }

  private void writePart(PartFiles.Access writer, String name, long position, MemorySegment bytes)
      throws IOException {
    try {
      write(writer, name, position, bytes);
    } catch (IOException e) {
      latestOfAPart = latest;
      throw e;
    }
  }

  /** Safe for any thread. */
  public boolean hasJustRefusedAPart() {
    return ifRecent(latestOfAPart).isPresent();
  }

  /** Takes a sample, if one is due. */
  public DiskUsage usage() {
    Optional<Refusal> refusal = ifRecent(latest);
    boolean flipped = refusal.isPresent() != usage.refusal().isPresent();
    if (flipped || io.nanos() - nextSampleNanos >= 0) {
      nextSampleNanos = io.nanos() + SAMPLE_NANOS;
      long free = refusal.filter(Refusal::despiteRoom).isPresent() ? 0 : freeBytes();
      boolean isOverLimit = disk.isOverLimit();
      if (flipped
          || isOverLimit != usage.isOverLimit()
          || Math.abs(free - usage.freeBytes()) > usage.freeBytes() / PRECISION) {
        usage = new DiskUsage(disk.usedBytes(), free, refusal.map(Refusal::reason), isOverLimit);
      }
    }
    return usage;
  }

  private Optional<Refusal> ifRecent(@Nullable Refusal refusal) {
    return Optional.ofNullable(refusal).filter(each -> io.nanos() - each.atNanos() < REFUSAL_NANOS);
  }

  private void note(String reason, boolean despiteRoom) {
    Refusal before = latest;
    latest = new Refusal(reason, despiteRoom, io.nanos());
    if (before == null || io.nanos() - before.atNanos() >= REFUSAL_NANOS) {
      io.post(() -> {});
    }
  }

  private long freeBytes() {
    try {
      return Math.clamp(disk.freeBytes(), 0, DiskUsage.UNLIMITED_BYTES);
    } catch (IOException unknown) {
      return 0;
    }
  }
}
