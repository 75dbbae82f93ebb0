package org.accrete.server.process;

import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.accrete.control.port.ClusterLineage;
import org.accrete.control.port.FolderIdentity;
import org.accrete.control.port.HistoryPosition;
import org.accrete.control.port.LastSeen;

/**
 * The files that say what a node's folder is.
 *
 * <p>The format version and the cluster's id are the <i>name</i> of an empty file, such as {@code
 * format-10.cluster-00c0ffee00c0ffee}. So damage to the contents of files cannot change them, and
 * they can be written on a full disk. Each subfolder with data has that marker too, since it may be
 * mounted or copied by itself. The rest of a {@link LastSeen} is written in the background, to the
 * {@link LastSeenFiles}.
 */
final class IdentityFiles implements FolderIdentity, AutoCloseable {
  /**
   * Raised with every release that changes anything stored; see docs/internals/storage-format.md.
   */
  static final int FORMAT_VERSION = 10;

  private static final int OLDEST_READABLE_VERSION = 2;

  private static final Pattern MARKER =
      Pattern.compile("format-([0-9]{1,9})\\.cluster-([0-9a-f]{16})");
  private static final Duration BETWEEN_WRITES = Duration.ofMillis(100);

  private final LastSeenFiles lastSeenFiles;
  private final List<Path> marked;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("identity").daemon().factory());
  private final AtomicBoolean writeQueued = new AtomicBoolean();
  private volatile LastSeen latest;

  /**
   * Marks whatever lacks its marker. An older format is raised, so that its release keeps out.
   *
   * @throws IOException as {@link #readCluster} does
   */
  IdentityFiles(Path root, List<Path> subfolders, ClusterLineage lineage) throws IOException {
    long cluster = readCluster(root, subfolders, lineage);
    lastSeenFiles = new LastSeenFiles(root);
    marked = Stream.concat(Stream.of(root), subfolders.stream()).toList();
    mark(cluster);
    latest = cluster == 0 ? lastSeenFiles.forget(cluster) : lastSeenFiles.read(cluster);
  }

  /**
   * The id of the folder's cluster, or 0 if it has never joined one. Changes nothing.
   *
   * @throws IOException if this build cannot read the folder, or it is not of that lineage
   */
  static long readCluster(Path root, List<Path> subfolders, ClusterLineage lineage)
      throws IOException {
    Set<Long> clusters = new TreeSet<>(readMarkers(root));
    boolean holdsData = false;
    for (Path subfolder : subfolders) {
      clusters.addAll(readMarkers(subfolder));
      holdsData |= holdsFiles(subfolder);
    }
    if (clusters.isEmpty() && holdsData) {
      throw new IOException(
          "it holds data but no format version, so it was written by an earlier release");
    }
    clusters.remove(0L);
    if (clusters.stream().anyMatch(lineage.replaced()::contains)) {
      clusters.remove(lineage.cluster()); // A crash interrupted moveTo.
    }
    if (clusters.size() > 1) {
      throw new IOException(
          "it mixes the files of the clusters "
              + clusters.stream().map(HistoryPosition::format).toList());
    }
    long cluster = clusters.stream().findAny().orElse(0L);
    if (!lineage.admits(cluster)) {
      throw new IOException(
          "it belongs to cluster %s, and the credentials to cluster %s"
              .formatted(
                  HistoryPosition.format(cluster), HistoryPosition.format(lineage.cluster())));
    }
    return cluster;
  }

  @Override
  public LastSeen lastSeen() {
    return latest;
  }

  /** Makes this a folder of another cluster, of which it has seen nothing. */
  synchronized void moveTo(long cluster) throws IOException {
    latest = lastSeenFiles.forget(cluster);
    mark(cluster);
    FolderSync.ancestors(marked.getFirst());
  }

  @Override
  public synchronized void record(LastSeen seen) {
    if (!latest.position().hasCluster()) {
      // After a crash, a folder of the cluster with no position would vouch for any coordinators.
      lastSeenFiles.write(seen);
      try {
        mark(seen.position().cluster());
        FolderSync.ancestors(marked.getFirst());
      } catch (IOException e) {
        FatalExit.withoutDisk(e);
      }
    }
    latest = seen;
    if (!writeQueued.getAndSet(true)) {
      writer.execute(this::writeLastSeen);
    }
  }

  @Override
  public void close() {
    writer.close();
  }

  private void mark(long cluster) throws IOException {
    for (Path folder : marked) {
      Path marker = Files.createDirectories(folder).resolve(markerName(FORMAT_VERSION, cluster));
      Optional<Path> outdated =
          markers(folder).stream().map(name -> folder.resolve(name.group())).findFirst();
      if (Files.exists(marker)) {
        continue;
      } else if (outdated.isPresent()) {
        Files.move(outdated.get(), marker, StandardCopyOption.ATOMIC_MOVE);
      } else {
        Files.createFile(marker);
      }
      FolderSync.names(folder);
    }
  }

  private void writeLastSeen() {
    writeQueued.set(false);
    lastSeenFiles.write(latest);
    LockSupport.parkNanos(BETWEEN_WRITES.toNanos());
  }

  private static String markerName(int version, long cluster) {
    return "format-" + version + ".cluster-" + HistoryPosition.format(cluster);
  }

  /** The clusters that the folder's markers name. */
  private static List<Long> readMarkers(Path folder) throws IOException {
    List<Long> clusters = new ArrayList<>();
    for (Matcher marker : markers(folder)) {
      int version = Integer.parseInt(marker.group(1));
      if (version < OLDEST_READABLE_VERSION || version > FORMAT_VERSION) {
        throw new IOException(
            "it has format version %s, and this release reads only versions %d to %d"
                .formatted(version, OLDEST_READABLE_VERSION, FORMAT_VERSION));
      }
      clusters.add(HexFormat.fromHexDigitsToLong(marker.group(2)));
    }
    return clusters;
  }

  private static List<Matcher> markers(Path folder) throws IOException {
    return FolderListing.matching(folder, MARKER);
  }

  private static boolean holdsFiles(Path folder) throws IOException {
    if (!Files.exists(folder)) {
      return false;
    }
    try (Stream<Path> files = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
      return files.anyMatch(Files::isRegularFile);
    }
  }
}
