package org.accrete.storage;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.accrete.core.env.Disk;
import org.accrete.core.table.Part;
import org.accrete.storage.files.PartFiles;
import org.accrete.storage.local.FileDisk;

/** A real folder that can be full, and that knows which of its files a power cut could take. */
final class FlakyDisk implements Disk {
  static final int PAGE_BYTES = 4096;

  final Set<String> unsynced = new TreeSet<>();
  final Set<String> writtenUncached = new TreeSet<>();
  final Path root;
  boolean cacheIsShort;
  boolean full;

  /** As when the pool of a thin volume is full. */
  boolean refusesSyncs;

  Consumer<String> afterSync = _ -> {};

  /** What it claims to have free, if not the truth. */
  Optional<Long> free = Optional.empty();

  /** Whether opening a file fails, as when the process has too many open. */
  boolean unreadable;

  /** The files whose bytes are in the cache alone, as after a failed fsync. */
  final Set<String> hollow = new TreeSet<>();

  /** After so many more changes the power is off. Only a file's first write counts as one. */
  int changesLeft = Integer.MAX_VALUE;

  /** A page of each of these files gives an error whenever it is read. */
  final Map<String, Long> badPages = new HashMap<>();

  private final FileDisk real;

  FlakyDisk(Path root) throws IOException {
    this.root = root;
    this.real = new FileDisk(root);
  }

  @Override
  public void writeUncached(String name, long position, MemorySegment bytes) throws IOException {
    writtenUncached.add(name);
    write(name, position, bytes);
  }

  @Override
  public boolean isCacheShort() {
    return cacheIsShort;
  }

  @Override
  public void write(String name, long position, MemorySegment bytes) throws IOException {
    if (changesLeft == 0 || !unsynced.contains(name)) {
      change();
    }
    if (full) {
      throw new IOException("the disk is full");
    }
    unsynced.add(name);
    real.write(name, position, bytes);
  }

  @Override
  public void sync(String name) throws IOException {
    change();
    if (refusesSyncs) {
      throw new IOException("the pool is full");
    }
    unsynced.remove(name);
    afterSync.accept(name);
  }

  @Override
  public void read(String name, long position, MemorySegment into) throws IOException {
    requireReadable(name, position, into.byteSize());
    real.read(name, position, into);
  }

  @Override
  public void readUncached(String name, long position, MemorySegment into) throws IOException {
    requireReadable(name, position, into.byteSize());
    real.readUncached(name, position, into);
    if (hollow.contains(name)) {
      into.fill((byte) 0);
    }
  }

  @Override
  public void rename(String from, String to) throws IOException {
    change();
    real.rename(from, to);
    badPages.remove(to);
    hollow.remove(to);
    unsynced.remove(to);
    if (unsynced.remove(from)) {
      unsynced.add(to);
    }
  }

  @Override
  public MemorySegment map(String name) throws IOException {
    requireReadable();
    return real.map(name);
  }

  @Override
  public long size(String name) throws IOException {
    return real.size(name);
  }

  @Override
  public long freeBytes() throws IOException {
    return full ? 0 : free.orElse(real.freeBytes());
  }

  @Override
  public long usedBytes() {
    return real.usedBytes();
  }

  @Override
  public long revision(String name) throws IOException {
    return real.revision(name);
  }

  @Override
  public void delete(String name) throws IOException {
    change();
    hollow.remove(name);
    badPages.remove(name);
    real.delete(name);
  }

  @Override
  public List<String> list(String folder) throws IOException {
    return real.list(folder);
  }

  boolean holdsDurably(Part part, byte[] contents) {
    String name = PartFiles.name(part);
    try {
      return !unsynced.contains(name)
          && !hollow.contains(name)
          && Arrays.equals(contents, Files.readAllBytes(root.resolve(name)));
    } catch (IOException missing) {
      return false;
    }
  }

  void corrupt(Part part) throws IOException {
    flip(part, part.bytes() / 2, 1);
  }

  void flip(Part part, long position, int bits) throws IOException {
    byte[] bytes = Files.readAllBytes(file(part));
    bytes[(int) position] ^= (byte) bits;
    Files.write(file(part), bytes);
  }

  Path file(Part part) {
    return root.resolve(PartFiles.name(part));
  }

  /** Leaves the file nothing to mend itself with but the checksums of its blocks. */
  void loseParity(Part part) throws IOException {
    delete(PartFiles.parityOf(PartFiles.name(part)));
  }

  /** Cuts short every file that was not synced. */
  void losePower(Random random) throws IOException {
    for (String name : unsynced) {
      if (Files.exists(root.resolve(name))) {
        byte[] bytes = Files.readAllBytes(root.resolve(name));
        Files.write(root.resolve(name), Arrays.copyOf(bytes, random.nextInt(bytes.length + 1)));
      }
    }
    unsynced.clear();
    changesLeft = Integer.MAX_VALUE;
  }

  private void change() throws IOException {
    if (changesLeft == 0) {
      throw new IOException("the power is off");
    }
    changesLeft--;
  }

  private void requireReadable(String name, long position, long length) throws IOException {
    requireReadable();
    Long page = badPages.get(name);
    if (page != null
        && position < (page + 1) * PAGE_BYTES
        && position + length > page * PAGE_BYTES) {
      throw new IOException("Input/output error");
    }
  }

  private void requireReadable() throws IOException {
    if (unreadable) {
      throw new IOException("Too many open files");
    }
  }
}
