package org.accrete.server.process;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.accrete.control.port.Hardware.DiskActivity;
import org.accrete.core.env.Disk;
import org.accrete.storage.local.FileDisk;

/** Times the calls to a disk, so that another thread can see that it is slow or hung. */
public final class MeteredDisk implements Disk {
  /** Syncing the smallest file takes about as long as writing this much. */
  private static final long LEAST_SYNC_BYTES = 256 << 10;

  private final FileDisk disk;

  /** The oldest first. */
  private final Set<Call> calls = new LinkedHashSet<>();

  private long busySinceNanos;
  private long busyNanos;
  private long movedBytes;

  public MeteredDisk(FileDisk disk) {
    this.disk = disk;
  }

  DiskActivity activity() {
    return activity(disk.pagedBytes());
  }

  /** For how long at least one call has been under way. */
  long busyNanos() {
    return activity(0).busyNanos();
  }

  private synchronized DiskActivity activity(long pagedBytes) {
    long now = System.nanoTime();
    return new DiskActivity(
        busyNanos + (calls.isEmpty() ? 0 : now - busySinceNanos),
        movedBytes,
        pagedBytes,
        calls.stream().findFirst().map(call -> now - call.startNanos).orElse(0L),
        calls.stream().mapToLong(call -> call.costBytes).max().orElse(0));
  }

  @Override
  public void write(String name, long position, MemorySegment bytes) throws IOException {
    try (var _ = begin(bytes.byteSize())) {
      disk.write(name, position, bytes);
    }
  }

  @Override
  public void writeUncached(String name, long position, MemorySegment bytes) throws IOException {
    try (var _ = begin(bytes.byteSize())) {
      disk.writeUncached(name, position, bytes);
    }
  }

  @Override
  public boolean isCacheShort() {
    return disk.isCacheShort();
  }

  @Override
  public void sync(String name) throws IOException {
    try (var _ = begin(Math.max(LEAST_SYNC_BYTES, disk.knownSize(name)))) {
      disk.sync(name);
    }
  }

  @Override
  public void read(String name, long position, MemorySegment into) throws IOException {
    try (var _ = begin(into.byteSize())) {
      disk.read(name, position, into);
    }
  }

  @Override
  public void readUncached(String name, long position, MemorySegment into) throws IOException {
    // These bytes count among the pages that the system has read.
    try (var _ = begin(0)) {
      disk.readUncached(name, position, into);
    }
  }

  @Override
  public void rename(String from, String to) throws IOException {
    try (var _ = begin(0)) {
      disk.rename(from, to);
    }
  }

  @Override
  public MemorySegment map(String name) throws IOException {
    try (var _ = begin(0)) {
      return disk.map(name);
    }
  }

  @Override
  public void delete(String name) throws IOException {
    // Nothing waits for a deletion, but it holds a thread that other calls need.
    try (var _ = begin(0, disk.knownSize(name))) {
      disk.delete(name);
    }
  }

  @Override
  public List<String> list(String folder) throws IOException {
    try (var _ = begin(0)) {
      return disk.list(folder);
    }
  }

  @Override
  public long size(String name) throws IOException {
    try (var _ = begin(0)) {
      return disk.size(name);
    }
  }

  @Override
  public long freeBytes() throws IOException {
    try (var _ = begin(0)) {
      return disk.freeBytes();
    }
  }

  @Override
  public long usedBytes() {
    return disk.usedBytes();
  }

  @Override
  public boolean isOverLimit() {
    return disk.isOverLimit();
  }

  @Override
  public long revision(String name) throws IOException {
    try (var _ = begin(0)) {
      return disk.revision(name);
    }
  }

  private Call begin(long bytes) {
    return begin(bytes, bytes);
  }

  /** The call may take as long as moving {@code costBytes} would. */
  private synchronized Call begin(long bytes, long costBytes) {
    Call call = new Call(bytes, costBytes);
    if (calls.isEmpty()) {
      busySinceNanos = call.startNanos;
    }
    calls.add(call);
    return call;
  }

  private synchronized void end(Call call) {
    calls.remove(call);
    movedBytes += call.bytes;
    if (calls.isEmpty()) {
      busyNanos += System.nanoTime() - busySinceNanos;
    }
  }

  private final class Call implements AutoCloseable {
    final long startNanos = System.nanoTime();
    final long bytes;
    final long costBytes;

    Call(long bytes, long costBytes) {
      this.costBytes = costBytes;
      this.bytes = bytes;
    }

    @Override
    public void close() {
      end(this);
    }
  }
}
