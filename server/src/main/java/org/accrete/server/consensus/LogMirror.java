package org.accrete.server.consensus;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.accrete.server.process.ChecksummedFile;
import org.accrete.server.process.FolderListing;
import org.apache.ratis.util.FileUtils;

/**
 * A second copy of the log's files, for a coordinator that has no other to fetch them from.
 *
 * <p>Invariant: a copy of a segment is a prefix of that segment. A lone coordinator only appends to
 * its log, and the copies are deleted whenever the log is opened, or has a second coordinator. They
 * are not synced, and are checked when they are needed.
 */
final class LogMirror {
  private static final Pattern SEGMENT = Pattern.compile("of-segment\\.([0-9]{1,18})");
  private static final Pattern SNAPSHOT = Pattern.compile("of-(snapshot.*)");
  private static final long PERIOD_NANOS = 1_000_000_000;

  /** The copies never take the last of a disk. */
  private static final long SPARE_BYTES = 64 << 20;

  private final LogFolder folder;
  private final Path copies;
  private final boolean acceptsLoss;
  private long updateAtNanos = System.nanoTime();
  private long copiedIndex = -1;
  private List<Path> copiedSnapshots = List.of();

  LogMirror(LogFolder folder) {
    this(folder, false);
  }

  /** With {@code acceptsLoss}, a copy that may be short stands in for an unreadable segment. */
  LogMirror(LogFolder folder, boolean acceptsLoss) {
    this.acceptsLoss = acceptsLoss;
    this.folder = folder;
    copies = folder.group().resolve("mirror");
  }

  void step(RatisServer server) {
    if (System.nanoTime() - updateAtNanos >= 0) {
      update(server);
      updateAtNanos = System.nanoTime() + PERIOD_NANOS;
    }
  }

  void update(RatisServer server) {
    try {
      if (server.configuration().all().size() == 1) {
        copyUpTo(server.committedIndex());
      } else if (copiedIndex >= 0) {
        FileUtils.deleteFully(copies);
        copiedIndex = -1;
      }
    } catch (IOException _) {
      // Ratis has renamed a file, or the disk is full. The next update is another chance.
    }
  }

  /** The log's segments in order, with those of which only the copy is left. */
  List<SegmentFile> segments() throws IOException {
    TreeMap<Long, SegmentFile> byFirst = new TreeMap<>();
    folder.segmentFiles().forEach(file -> byFirst.put(file.first(), file));
    List<Long> missing =
        copiesMatching(SEGMENT).stream()
            .map(name -> Long.valueOf(name.group(1)))
            .filter(first -> !byFirst.containsKey(first))
            .sorted(Comparator.reverseOrder())
            .toList();
    List<SegmentFile> files = new ArrayList<>(folder.segmentFiles());
    for (long first : missing) {
      SegmentFile file = named("log_inprogress_" + first);
      if (byFirst.higherKey(first) != null) {
        file = named("log_" + first + "-" + (file.parse(read(file), _ -> {}).next() - 1));
      }
      byFirst.put(first, file);
      files.add(file);
    }
    files.sort(Comparator.comparingLong(SegmentFile::first));
    return files;
  }

  /** The same for its snapshots, newest first. */
  List<Path> snapshots() throws IOException {
    List<Path> own = folder.snapshotFiles();
    return !own.isEmpty()
        ? own
        : LogFolder.newestFirst(
            copiesMatching(SNAPSHOT).stream()
                .map(name -> folder.snapshots().resolve(name.group(1)))
                .toList());
  }

  /** The segment's bytes, mended from the copy if that has more good entries. */
  byte[] read(SegmentFile segment) throws IOException {
    byte[] copy;
    try {
      copy = LogFiles.read(copyOf(segment));
    } catch (IOException unreadable) {
      return LogFiles.read(segment.path());
    }
    SegmentFile.Prefix good = segment.parse(copy, _ -> {});
    boolean suffices = copy.length > 0 && (acceptsLoss || good.next() > segment.last());
    byte[] own = suffices ? readIfPossible(segment.path()) : LogFiles.read(segment.path());
    if (copy.length == 0 || good.next() <= segment.parse(own, _ -> {}).next()) {
      return own;
    }
    byte[] mended = Arrays.copyOf(own, Math.max(own.length, good.bytes()));
    System.arraycopy(copy, 0, mended, 0, good.bytes());
    return mended;
  }

  /** The snapshot itself, or else its copy. Nothing, if neither is intact. */
  Optional<Path> intact(Path snapshot) throws IOException {
    Optional<Path> copy = Optional.of(copyOf(snapshot));
    try {
      if (!Files.notExists(snapshot) && ChecksummedFile.isIntact(snapshot)) {
        return Optional.of(snapshot);
      }
    } catch (IOException unreadable) {
      return Optional.of(copy.filter(LogMirror::isSound).orElseThrow(() -> unreadable));
    }
    return copy.filter(LogMirror::isSound);
  }

  private static boolean isSound(Path copy) {
    try {
      return ChecksummedFile.isIntact(copy);
    } catch (IOException unreadable) {
      return false;
    }
  }

  private static byte[] readIfPossible(Path file) {
    try {
      return LogFiles.read(file);
    } catch (IOException unreadable) {
      return new byte[0];
    }
  }

  private List<? extends MatchResult> copiesMatching(Pattern name) {
    try {
      return FolderListing.matching(copies, name);
    } catch (IOException unreadable) {
      return List.of();
    }
  }

  /** Mends the log's own files, and deletes the copies. */
  void restore() throws IOException {
    if (Files.notExists(copies)) {
      return;
    }
    for (Path snapshot : snapshots()) {
      Optional<Path> copy = intact(snapshot).filter(file -> !file.equals(snapshot));
      if (copy.isPresent()) {
        LogFiles.sync(copy.get());
        Files.move(copy.get(), snapshot, StandardCopyOption.ATOMIC_MOVE);
      }
    }
    for (SegmentFile segment : segments()) {
      byte[] mended = read(segment);
      if (!Arrays.equals(mended, readIfPossible(segment.path()))) {
        LogFiles.replace(segment.path(), mended);
      }
    }
    try {
      FileUtils.deleteFully(copies);
    } catch (IOException unreadable) {
      Files.move(copies, copies.resolveSibling("unreadable-mirror." + System.currentTimeMillis()));
    }
  }

  private void copyUpTo(long index) throws IOException {
    List<Path> snapshots = folder.snapshotFiles();
    if (index == copiedIndex && snapshots.equals(copiedSnapshots)) {
      return;
    }
    Path draft = Files.createDirectories(copies).resolve("draft");
    Set<Path> wanted = new HashSet<>();
    for (Path snapshot : snapshots) {
      wanted.add(copyOf(snapshot));
      if (Files.notExists(copyOf(snapshot)) && hasRoomFor(snapshot)) {
        Files.copy(snapshot, draft, StandardCopyOption.REPLACE_EXISTING);
        Files.move(draft, copyOf(snapshot), StandardCopyOption.ATOMIC_MOVE);
      }
    }
    for (SegmentFile segment : folder.segmentFiles()) {
      wanted.add(copyOf(segment));
      if (segment.last() > copiedIndex && hasRoomFor(segment.path())) {
        extend(segment);
      }
    }
    for (Path file : LogFiles.list(copies)) {
      if (!wanted.contains(file)) {
        Files.delete(file);
      }
    }
    copiedIndex = index;
    copiedSnapshots = snapshots;
  }

  /** Only appends, so that damage to the segment never reaches what has been copied. */
  private void extend(SegmentFile segment) throws IOException {
    byte[] bytes = LogFiles.read(segment.path());
    int end = segment.parse(bytes, _ -> {}).bytes();
    try (RandomAccessFile copy = new RandomAccessFile(copyOf(segment).toFile(), "rw")) {
      int from = (int) Math.min(copy.length(), end);
      copy.seek(from);
      copy.write(bytes, from, end - from);
    }
  }

  private SegmentFile named(String name) {
    return SegmentFile.named(folder.segments().resolve(name)).orElseThrow();
  }

  private boolean hasRoomFor(Path file) throws IOException {
    return copies.toFile().getUsableSpace() > Files.size(file) + SPARE_BYTES;
  }

  private Path copyOf(SegmentFile segment) {
    return copies.resolve("of-segment." + segment.first());
  }

  private Path copyOf(Path snapshot) {
    return copies.resolve("of-" + snapshot.getFileName());
  }
}
