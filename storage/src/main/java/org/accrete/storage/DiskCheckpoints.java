package org.accrete.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.accrete.core.env.Disk;
import org.accrete.core.env.Network;
import org.accrete.core.storage.CheckpointStorage;
import org.accrete.storage.files.BackgroundSync;
import org.jspecify.annotations.Nullable;

/**
 * Checkpoint streams as files, fsynced only in the background.
 *
 * <p>Invariant: a reader sees an unbroken prefix of what was appended. Each chunk is checksummed
 * together with its position, and a stream takes no more chunks after a failed write or a restart,
 * when its end may have been lost. The format version and the build are checksummed too, so a node
 * finds no chunks in a stream that it could misread, and recomputes them.
 *
 * <p>Coordinators that are restored from a backup issue the same stage ids again. So a file's name
 * also has the term in which its stage began, and a stream of any other term is deleted unread.
 */
final class DiskCheckpoints implements CheckpointStorage {
  private static final String FOLDER = "checkpoints";
  private static final Pattern NAME =
      Pattern.compile(FOLDER + "/(-?\\d{1,19})_(\\d{1,9})_(-?\\d{1,19})(?:_(-?\\d{1,19}))?");
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int FORMAT_VERSION = 1;
  private static final long CLOSED = -1;

  /** As {@link Disk#write}. */
  interface FileWriter {
    void write(String name, long position, MemorySegment bytes) throws IOException;
  }

  private final Disk disk;
  private final FileWriter writer;
  private final BooleanSupplier partsNeedRoom;
  private final BackgroundSync backgroundSync;
  private final byte[] build;

  /** Where each stream's next chunk goes. */
  private final NavigableMap<Stream, Long> ends =
      new ConcurrentSkipListMap<>(
          Comparator.comparingLong(Stream::stage)
              .thenComparingInt(Stream::partition)
              .thenComparingLong(Stream::id));

  /** By stage: the term in the names of its streams here. */
  private final Map<Long, Long> storedTerms = new ConcurrentHashMap<>();

  private volatile Map<Long, Long> runningTerms = Map.of();

  DiskCheckpoints(
      Disk disk,
      FileWriter writer,
      BooleanSupplier partsNeedRoom,
      BackgroundSync backgroundSync,
      String build) {
    this.partsNeedRoom = partsNeedRoom;
    this.build = build.getBytes(UTF_8);
    this.backgroundSync = backgroundSync;
    this.disk = disk;
    this.writer = writer;
    try {
      disk.list(FOLDER).stream().map(NAME::matcher).filter(Matcher::matches).forEach(this::found);
    } catch (IOException | NumberFormatException unreadable) {
      // A checkpoint that cannot be found only costs time.
    }
  }

  /** See {@link Storage#identifyStages}. */
  void identifyStages(Map<Long, Long> terms) {
    runningTerms = terms;
    terms.forEach((stage, term) -> {
      if (!storedTerms.getOrDefault(stage, term).equals(term)) {
        List<Stream> foreign =
            ends.keySet().stream().filter(stream -> stream.stage() == stage).toList();
        backgroundSync.deleteLater(foreign.stream().map(this::name).toList());
        foreign.forEach(ends::remove);
        storedTerms.remove(stage);
      }
    });
  }

  @Override
  public void append(Stream stream, byte[] chunk) throws IOException {
    storedTerms.putIfAbsent(stream.stage(), runningTerms.getOrDefault(stream.stage(), 0L));
    Long known = ends.get(stream);
    long end = known == null ? 0 : known;
    if (end == CLOSED) {
      throw new IOException(name(stream) + " may have lost its end; start another stream");
    }
    ends.put(stream, CLOSED);
    ByteBuffer header =
        ByteBuffer.allocate(HEADER_BYTES).putInt(chunk.length).putInt(checksum(end, chunk));
    writer.write(name(stream), end, MemorySegment.ofArray(header.array()));
    writer.write(name(stream), end + HEADER_BYTES, MemorySegment.ofArray(chunk));
    ends.put(stream, end + HEADER_BYTES + chunk.length);
    backgroundSync.syncLater(name(stream));
  }

  @Override
  public void supersedeEarlier(Stream stream) {
    List<Stream> earlier =
        streams(stream.stage(), stream.partition()).stream()
            .filter(each -> each.id() < stream.id())
            .toList();
    if (!earlier.isEmpty()) {
      earlier.forEach(ends::remove);
      backgroundSync.replace(earlier.stream().map(this::name).toList(), name(stream));
    }
  }

  @Override
  public List<Stream> streams(long stage, int partition) {
    Stream lowest = new Stream(stage, partition, Long.MIN_VALUE);
    Stream highest = new Stream(stage, partition, Long.MAX_VALUE);
    return List.copyOf(ends.subMap(lowest, true, highest, true).keySet());
  }

  @Override
  public Iterator<byte[]> read(Stream stream) {
    return new Chunks(name(stream));
  }

  @Override
  public void delete(Stream stream) {
    try {
      disk.delete(name(stream));
      ends.remove(stream);
    } catch (IOException refused) {
      // The stream stays listed, so the next call to retain tries again.
      ends.replace(stream, CLOSED);
    }
  }

  @Override
  public boolean mustMakeRoom() {
    return partsNeedRoom.getAsBoolean();
  }

  @Override
  public void retain(Set<Long> stages) {
    ends.keySet().stream()
        .filter(stream -> !stages.contains(stream.stage()))
        .toList()
        .forEach(this::delete);
    Set<Long> left = ends.keySet().stream().map(Stream::stage).collect(Collectors.toSet());
    storedTerms.keySet().removeIf(stage -> !stages.contains(stage) && !left.contains(stage));
  }

  private void found(Matcher name) {
    Stream stream = parse(name);
    long term = name.group(4) == null ? 0 : Long.parseLong(name.group(4));
    if (holdsAChunk(name.group())
        && storedTerms.computeIfAbsent(stream.stage(), _ -> term) == term) {
      ends.put(stream, CLOSED);
    } else {
      backgroundSync.deleteLater(List.of(name.group()));
    }
  }

  /** A restore reads the oldest stream, so one that was superseded must not be listed again. */
  private boolean holdsAChunk(String name) {
    try {
      return disk.size(name) >= HEADER_BYTES;
    } catch (IOException unknown) {
      return true;
    }
  }

  private int checksum(long position, byte[] chunk) {
    CRC32C checksum = new CRC32C();
    checksum.update(FORMAT_VERSION);
    checksum.update(build);
    checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(position).array());
    checksum.update(chunk);
    return (int) checksum.getValue();
  }

  private String name(Stream stream) {
    long term = storedTerms.getOrDefault(stream.stage(), 0L);
    String name = FOLDER + "/" + stream.stage() + "_" + stream.partition() + "_" + stream.id();
    return term == 0 ? name : name + "_" + term;
  }

  private static Stream parse(Matcher name) {
    return new Stream(
        Long.parseLong(name.group(1)),
        Integer.parseInt(name.group(2)),
        Long.parseLong(name.group(3)));
  }

  private final class Chunks implements Iterator<byte[]> {
    private final String name;
    private long position;
    private byte @Nullable [] upcoming;

    Chunks(String name) {
      this.name = name;
    }

    @Override
    public boolean hasNext() {
      if (upcoming == null) {
        upcoming = readChunk();
        position += upcoming == null ? 0 : HEADER_BYTES + upcoming.length;
      }
      return upcoming != null;
    }

    @Override
    public byte[] next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      byte[] chunk = requireNonNull(upcoming);
      upcoming = null;
      return chunk;
    }

    private byte @Nullable [] readChunk() {
      try {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        disk.read(name, position, MemorySegment.ofArray(header.array()));
        int length = header.getInt();
        if (length < 0 || length > Math.min(Network.MAX_FRAME_BYTES, disk.size(name) - position)) {
          return null;
        }
        byte[] chunk = new byte[length];
        disk.read(name, position + HEADER_BYTES, MemorySegment.ofArray(chunk));
        return header.getInt() == checksum(position, chunk) ? chunk : null;
      } catch (IOException tornOrDeleted) {
        return null;
      }
    }
  }
}
