package org.accrete.verification.simulator.world;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.accrete.core.env.Disk;
import org.accrete.verification.programs.SeededRandom;

/** One node's files, each as it is now and as it was when last synced. Arrays are never changed. */
public final class SimulatedDisk implements Disk {
  private final NavigableMap<String, byte[]> files = new TreeMap<>();
  private final NavigableMap<String, byte[]> synced = new TreeMap<>();
  private final Arena mappings;
  private final Map<String, List<MemorySegment>> mapped = new HashMap<>();

  /** Rot does not show in a file's revision. */
  private final Map<String, Long> revisionsBeforeRot = new HashMap<>();

  private boolean full;
  private long writtenBytes;
  private long accessedBytes;
  private long capacityBytes = Long.MAX_VALUE;

  /**
   * @param mappings outlives everything that reads this disk
   */
  public SimulatedDisk(Arena mappings) {
    this.mappings = mappings;
  }

  @Override
  public void write(String name, long position, MemorySegment bytes) throws IOException {
    byte[] before = files.getOrDefault(name, new byte[0]);
    boolean refused = freeBytes() < bytes.byteSize() || full;
    int length = (int) (refused ? bytes.byteSize() / 2 : bytes.byteSize());
    byte[] after = Arrays.copyOf(before, Math.max(before.length, (int) position + length));
    MemorySegment.copy(bytes, JAVA_BYTE, 0, after, (int) position, length);
    files.put(name, after);
    writtenBytes += length;
    accessedBytes += length;
    revisionsBeforeRot.remove(name);
    if (refused) {
      throw new IOException("No space left on device");
    }
  }

  @Override
  public void sync(String name) throws IOException {
    synced.put(name, contents(name));
    accessedBytes++;
  }

  @Override
  public void read(String name, long position, MemorySegment into) throws IOException {
    if (position + into.byteSize() > size(name)) {
      throw new EOFException(name);
    }
    accessedBytes += into.byteSize();
    MemorySegment.copy(contents(name), (int) position, into, JAVA_BYTE, 0, (int) into.byteSize());
  }

  @Override
  public void readUncached(String name, long position, MemorySegment into) throws IOException {
    read(name, position, into);
  }

  @Override
  public void rename(String from, String to) throws IOException {
    byte[] contents = contents(from);
    List<MemorySegment> views = mapped.get(from);
    delete(from);
    delete(to);
    Optional.ofNullable(views).ifPresent(each -> mapped.put(to, each));
    files.put(to, contents);
    if (Arrays.equals(synced.remove(from), contents)) {
      synced.put(to, contents);
    }
  }

  @Override
  public MemorySegment map(String name) throws IOException {
    MemorySegment mapping = mappings.allocate(size(name), Long.BYTES);
    read(name, 0, mapping);
    mapped.computeIfAbsent(name, _ -> new ArrayList<>()).add(mapping);
    return mapping.asReadOnly();
  }

  @Override
  public long size(String name) throws IOException {
    return contents(name).length;
  }

  @Override
  public long freeBytes() {
    if (full || capacityBytes == Long.MAX_VALUE) {
      return full ? 0 : Long.MAX_VALUE;
    }
    return Math.max(0, capacityBytes - usedBytes());
  }

  @Override
  public long usedBytes() {
    return files.values().stream().mapToLong(bytes -> bytes.length).sum();
  }

  /** All that has ever been written. */
  public long writtenBytes() {
    return writtenBytes;
  }

  /** All that has ever been written or read, and a byte for each sync. */
  public long accessedBytes() {
    return accessedBytes;
  }

  /** Beyond this, writes are refused as by a full disk. */
  public void setCapacity(long bytes) {
    capacityBytes = bytes;
  }

  @Override
  public long revision(String name) throws IOException {
    return revisionsBeforeRot.getOrDefault(name, (long) Arrays.hashCode(contents(name)));
  }

  @Override
  public void delete(String name) {
    files.remove(name);
    mapped.remove(name);
    revisionsBeforeRot.remove(name);
  }

  @Override
  public List<String> list(String folder) {
    return List.copyOf(files.subMap(folder + "/", folder + "0").keySet());
  }

  /** Cuts about a third of a folder's files short. */
  public void truncateSome(String folder, SeededRandom random) {
    files
        .subMap(folder + "/", folder + "0")
        .replaceAll((_, bytes) ->
            random.chance(0.35) ? Arrays.copyOf(bytes, random.between(0, bytes.length)) : bytes);
  }

  /** Those of a folder's files that the image has go back to what they were then. */
  public void rollBack(String folder, NavigableMap<String, byte[]> image) {
    files.subMap(folder + "/", folder + "0").replaceAll(image::getOrDefault);
  }

  /** The names of all files but the folder's identity. */
  public List<String> names() {
    return files.keySet().stream()
        .filter(name -> !name.startsWith(SimulatedIdentity.FOLDER))
        .toList();
  }

  /** Replaces a folder's files by one empty file, at once and durably, even on a full disk. */
  void mark(String folder, String name) {
    for (NavigableMap<String, byte[]> copy : List.of(files, synced)) {
      copy.subMap(folder + "/", folder + "0").clear();
      copy.put(folder + "/" + name, new byte[0]);
    }
  }

  /** While full, the disk takes half of each write and then refuses. */
  public void setFull(boolean full) {
    this.full = full;
  }

  /** Keeps, undoes or tears whatever was not synced, file by file. */
  public void losePower(SeededRandom random) {
    TreeSet<String> names = new TreeSet<>(files.keySet());
    names.addAll(synced.keySet());
    for (String name : names) {
      byte[] safe = synced.get(name);
      byte[] latest = files.get(name);
      if (!Arrays.equals(safe, latest) && random.chance(0.75)) {
        boolean undone = latest == null || random.chance(0.5);
        files.compute(
            name,
            (_, now) ->
                undone || now == null ? safe : torn(now, safe == null ? 0 : safe.length, random));
      }
    }
    restore(image());
  }

  /** A copy of the files as they are now. */
  public NavigableMap<String, byte[]> image() {
    return new TreeMap<>(files);
  }

  /** Replaces every file. */
  public void restore(NavigableMap<String, byte[]> image) {
    files.clear();
    files.putAll(image);
    mapped.clear();
    revisionsBeforeRot.clear();
    synced.clear();
    synced.putAll(image);
  }

  /** Flips a bit in some of the files, and cuts others short. */
  public void corrupt(SeededRandom random) {
    double fraction = random.oneOf(0.1, 0.5, 1.0);
    NavigableMap<String, byte[]> image = image();
    image.replaceAll((_, bytes) -> {
      if (bytes.length == 0 || !random.chance(fraction)) {
        return bytes;
      }
      byte[] damaged = bytes.clone();
      damaged[random.below(bytes.length)] ^= (byte) (1 << random.below(8));
      return random.chance(0.8) ? damaged : Arrays.copyOf(bytes, random.below(bytes.length));
    });
    restore(image);
  }

  /** Flips a bit in a share of the files, and in their mappings, and leaves no other trace. */
  public void rot(double share, SeededRandom random) {
    for (String name : names()) {
      byte[] bytes = files.getOrDefault(name, new byte[0]).clone();
      if (bytes.length > 0 && random.chance(share)) {
        revisionsBeforeRot.putIfAbsent(name, (long) Arrays.hashCode(bytes));
        int at = random.below(bytes.length);
        bytes[at] ^= (byte) (1 << random.below(8));
        files.put(name, bytes);
        synced.replace(name, bytes);
        mapped.getOrDefault(name, List.of()).stream()
            .filter(mapping -> at < mapping.byteSize())
            .forEach(mapping -> mapping.set(JAVA_BYTE, at, bytes[at]));
      }
    }
  }

  /** Cut short, or with a hole, somewhere after the synced bytes. */
  private static byte[] torn(byte[] latest, int safeLength, SeededRandom random) {
    int from = random.between(Math.min(safeLength, latest.length), latest.length);
    byte[] torn = latest.clone();
    Arrays.fill(torn, from, random.between(from, latest.length), (byte) 0);
    return random.chance(0.5) ? torn : Arrays.copyOf(latest, from);
  }

  private byte[] contents(String name) throws IOException {
    byte[] contents = files.get(name);
    if (contents == null) {
      throw new NoSuchFileException(name);
    }
    return contents;
  }
}
