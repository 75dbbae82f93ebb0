package org.accrete.storage.local;

import static java.util.Objects.requireNonNull;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.accrete.core.env.Disk;

/**
 * A node's folder. It keeps a reserve: files and spills are refused while the file system is nearly
 * full, so that a coordinator's log on the same disk can still record the failure.
 */
public final class FileDisk implements Disk {
  public static final LongSupplier NO_LIMIT = () -> Long.MAX_VALUE;

  private static final long RESERVE_BYTES = 256 << 20;

  /** On a small volume the reserve is this fraction instead. */
  private static final int RESERVE_DIVISOR = 16;

  /** Bounds the direct buffer that the JDK keeps for each thread that writes from the heap. */
  private static final int HEAP_SLICE_BYTES = 256 << 10;

  private static final int NATIVE_SLICE_BYTES = 8 << 20;

  /** A file takes a whole number of these on most file systems. */
  private static final int BLOCK_BYTES = 4096;

  private final Path root;
  private final DiskErrors errors;
  private final FileStore volume;
  private final long reserveBytes;
  private final LongSupplier limitBytes;
  private final Unmapper unmapper;
  private final DirectReads directReads;
  private final DirectWrites directWrites;
  private final Map<String, Long> sizes = new ConcurrentHashMap<>();

  /** The sum of those sizes, and of the spill file's blocks. */
  private final AtomicLong liveBytes = new AtomicLong();

  /** What the files leave unused of their last blocks. */
  private final AtomicLong slackBytes = new AtomicLong();

  /** All that has ever been claimed, and the part of that whose writers have finished. */
  private long claimedBytes;

  private final AtomicLong settledBytes = new AtomicLong();
  private final WrittenBytes written = new WrittenBytes();

  /** Room that no other writer is given until this is closed, by when the volume shows its use. */
  interface Claim extends AutoCloseable {
    @Override
    void close();
  }

  public FileDisk(Path root) throws IOException {
    this(root, NO_LIMIT, _ -> {});
  }

  /**
   * {@code onLoss} hears, before the writer does, of a failure that means the disk is gone or
   * broken rather than full.
   *
   * @param limitBytes the most that the files may take just now
   */
  public FileDisk(Path root, LongSupplier limitBytes, Consumer<IOException> onLoss)
      throws IOException {
    this.root = Files.createDirectories(root.toAbsolutePath());
    errors = new DiskErrors(this.root, onLoss);
    this.volume = Files.getFileStore(this.root);
    this.reserveBytes = reserveOf(volume.getTotalSpace());
    this.limitBytes = limitBytes;
    directReads = new DirectReads(volume.getBlockSize());
    directWrites = new DirectWrites(volume.getBlockSize());
    unmapper = new Unmapper(Math.min(limitBytes.getAsLong(), volume.getTotalSpace()));
    try (Stream<Path> files = Files.walk(this.root, 2)) {
      files
          .filter(Files::isRegularFile)
          .forEach(file -> grewTo(this.root.relativize(file).toString(), file.toFile().length()));
    }
  }

  /** What is left free of a volume of this size. */
  private static long reserveOf(long volumeBytes) {
    return Math.min(RESERVE_BYTES, volumeBytes / RESERVE_DIVISOR);
  }

  @Override
  public void write(String name, long position, MemorySegment bytes) throws IOException {
    write(name, position, bytes, false);
  }

  @Override
  public void writeUncached(String name, long position, MemorySegment bytes) throws IOException {
    write(name, position, bytes, true);
  }

  @Override
  public boolean isCacheShort() {
    return usedBytes() > KernelMemoryStats.availableBytes() / 2;
  }

  private void write(String name, long position, MemorySegment bytes, boolean uncached)
      throws IOException {
    Claim room = claim(bytes.byteSize(), () -> grewTo(name, position + bytes.byteSize()));
    int sliceBytes = bytes.isNative() ? NATIVE_SLICE_BYTES : HEAP_SLICE_BYTES;
    try (room;
        FileChannel file = create(name)) {
      long done = uncached ? directWrites.write(path(name), position, bytes) : 0;
      while (done < bytes.byteSize()) {
        MemorySegment slice = bytes.asSlice(done, Math.min(sliceBytes, bytes.byteSize() - done));
        done += file.write(slice.asByteBuffer(), position + done);
      }
    } catch (IOException e) {
      forget(name); // Not all that was claimed has been written.
      grewTo(name, path(name).toFile().length());
      throw errors.noted(e, name);
    }
  }

  @Override
  public void sync(String name) throws IOException {
    Path file = root.resolve(name);
    try {
      force(file);
      force(requireNonNull(file.getParent()));
    } catch (NoSuchFileException e) {
      // A file that is synced in the background may have been deleted meanwhile.
      throw Files.isDirectory(root) ? e : errors.noted(e);
    } catch (IOException e) {
      throw errors.noted(e);
    }
  }

  @Override
  public void read(String name, long position, MemorySegment into) throws IOException {
    errors.checked(
        name, () -> readCached(name, position, into), probe -> readCached(probe, 0, oneByte()));
  }

  private MemorySegment readCached(String name, long position, MemorySegment into)
      throws IOException {
    try (FileChannel file = FileChannel.open(root.resolve(name))) {
      for (long done = 0; done < into.byteSize(); ) {
        MemorySegment slice =
            into.asSlice(done, Math.min(HEAP_SLICE_BYTES, into.byteSize() - done));
        int count = file.read(slice.asByteBuffer(), position + done);
        if (count < 0) {
          throw new EOFException(root.resolve(name) + " is cut short");
        }
        done += count;
      }
    }
    return into;
  }

  @Override
  public void readUncached(String name, long position, MemorySegment into) throws IOException {
    if (!errors.checked(
        name,
        () -> directReads.read(path(name), position, into),
        probe -> directReads.read(path(probe), 0, oneByte()))) {
      read(name, position, into);
    }
  }

  @Override
  public void rename(String from, String to) throws IOException {
    try {
      Files.move(root.resolve(from), root.resolve(to), StandardCopyOption.ATOMIC_MOVE);
    } catch (NoSuchFileException deletedMeanwhile) {
      throw deletedMeanwhile;
    } catch (IOException e) {
      throw errors.noted(e, to);
    }
    unmapper.renamed(from, to);
    Long replaced = sizes.put(to, Objects.requireNonNullElse(sizes.remove(from), 0L));
    resized(Objects.requireNonNullElse(replaced, 0L), 0);
  }

  @Override
  public MemorySegment map(String name) throws IOException {
    return errors.checked(name, () -> mapFile(name), probe -> mapFile(probe));
  }

  private MemorySegment mapFile(String name) throws IOException {
    try (FileChannel file = FileChannel.open(root.resolve(name))) {
      MemorySegment mapping =
          file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), Arena.ofAuto());
      // Probes of a large index otherwise spend most of their time translating addresses.
      Libc.adviseHugePages(mapping.address(), mapping.byteSize());
      unmapper.mapped(name, mapping);
      return mapping;
    }
  }

  @Override
  public long size(String name) throws IOException {
    return errors.checked(name, () -> Files.size(path(name)), probe -> Files.size(path(probe)));
  }

  @Override
  public long freeBytes() throws IOException {
    return Math.min(usableBytes() - reserveBytes, limitBytes.getAsLong() - takenBytes());
  }

  @Override
  public boolean isOverLimit() {
    return takenBytes() > limitBytes.getAsLong();
  }

  /** Deleted files count for as long as they are mapped. */
  @Override
  public long usedBytes() {
    return liveBytes.get() + unmapper.orphanedBytes();
  }

  /** All that has been written since the node started, to files and to spills. */
  public long writtenBytes() {
    return written.total(settledBytes.get(), KernelMemoryStats.dirtiedBytes());
  }

  /** What the system has read from the device for this process, and written of its spills. */
  public long pagedBytes() {
    return KernelMemoryStats.readBytes() + Math.max(0, writtenBytes() - settledBytes.get());
  }

  /** The size that this node has given a file, or 0. It never waits for the disk. */
  public long knownSize(String name) {
    return sizes.getOrDefault(name, 0L);
  }

  @Override
  public long revision(String name) throws IOException {
    // Unlike the time of modification, the time of change cannot be set back.
    Map<String, Object> file =
        errors.checked(
            name,
            () -> Files.readAttributes(path(name), "unix:ctime,size"),
            probe -> Files.size(path(probe)));
    return ((FileTime) requireNonNull(file.get("ctime"))).to(TimeUnit.NANOSECONDS)
        + (long) requireNonNull(file.get("size"));
  }

  @Override
  public void delete(String name) throws IOException {
    if (errors.checked(
        name, () -> Files.deleteIfExists(path(name)), probe -> Files.deleteIfExists(path(probe)))) {
      unmapper.deleted(name);
    }
    forget(name);
  }

  @Override
  public List<String> list(String folder) throws IOException {
    try (Stream<Path> files = Files.list(root.resolve(folder))) {
      return files.map(file -> folder + "/" + file.getFileName()).sorted().toList();
    } catch (NoSuchFileException absent) {
      return List.of();
    } catch (UncheckedIOException e) {
      throw errors.notedOfListing(requireNonNull(e.getCause()));
    } catch (IOException e) {
      throw errors.notedOfListing(e);
    }
  }

  /**
   * Throws unless there is room for so many bytes, and has them counted before they are written, so
   * that writers do not pass the limit, or enter the reserve, together.
   */
  Claim claim(long bytes, Runnable count) throws IOException {
    long settled = settledBytes.get();
    long free = usableBytes() - reserveBytes;
    long limit = limitBytes.getAsLong();
    synchronized (this) {
      free = Math.min(free - (claimedBytes - settled), limit - takenBytes());
      if (free >= bytes) {
        count.run();
        claimedBytes += bytes;
        return () -> settledBytes.addAndGet(bytes);
      }
    }
    throw new IOException(
        "the disk under %s is full (%d MiB used by this node, %d MiB free)"
            .formatted(root, usedBytes() >> 20, Math.max(0, free) >> 20));
  }

  private long takenBytes() {
    return usedBytes() + slackBytes.get();
  }

  /** The spill file has gained so many bytes, or lost them. */
  void spilled(long bytes) {
    written.spilled(bytes);
    liveBytes.addAndGet(bytes);
  }

  private void grewTo(String name, long size) {
    sizes.compute(
        name,
        (_, known) -> {
          long before = known == null ? 0 : known;
          resized(before, Math.max(before, size));
          return Math.max(before, size);
        });
  }

  private void forget(String name) {
    resized(Objects.requireNonNullElse(sizes.remove(name), 0L), 0);
  }

  private void resized(long before, long after) {
    liveBytes.addAndGet(after - before);
    slackBytes.addAndGet(Math.floorMod(-after, BLOCK_BYTES) - Math.floorMod(-before, BLOCK_BYTES));
  }

  long totalBytes() throws IOException {
    return volume.getTotalSpace();
  }

  Path path(String name) {
    return root.resolve(name);
  }

  /** Opens a file for reading and writing, creating it and its folder if need be. */
  FileChannel create(String name) throws IOException {
    Path file = root.resolve(name);
    Set<StandardOpenOption> options =
        Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    try {
      return FileChannel.open(file, options);
    } catch (NoSuchFileException noFolder) {
      Files.createDirectories(requireNonNull(file.getParent()));
      force(root);
      return FileChannel.open(file, options);
    }
  }

  private long usableBytes() throws IOException {
    try {
      return volume.getUsableSpace();
    } catch (IOException e) {
      throw errors.noted(e);
    }
  }

  private static void force(Path path) throws IOException {
    try (FileChannel file = FileChannel.open(path)) {
      file.force(true);
    }
  }

  IOException noted(IOException failure) {
    return errors.noted(failure);
  }

  IOException noted(IOException failure, String name) {
    return errors.noted(failure, name);
  }

  private static MemorySegment oneByte() {
    return MemorySegment.ofArray(new byte[1]);
  }
}
