package org.accrete.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.accrete.control.port.FolderIdentity;
import org.accrete.control.port.HistoryPosition;
import org.accrete.control.port.LastSeen;
import org.accrete.core.env.NodeId;

/**
 * Keeps a founder from founding twice. An empty folder may be a volume that is not mounted, and the
 * loads that a second cluster acknowledged would vanish when the volume returned.
 *
 * <p>So a founder also records its cluster's id beside the credentials, as the name of an empty
 * file. On an empty folder it then acts as a member of that cluster that has lost its disk. Several
 * clusters may share credentials, so a record holds only for one address, folder and list of
 * founders.
 */
public final class FounderRecord implements FolderIdentity, AutoCloseable {
  private static final Logger LOG = Logger.getLogger(FounderRecord.class.getName());
  private static final String CLUSTER = ".cluster-";

  private final FolderIdentity folder;
  private final Path records;
  private final String prefix;
  private final boolean founder;
  private final long recorded;
  private final AtomicBoolean joined = new AtomicBoolean();
  private volatile CompletableFuture<Void> written = CompletableFuture.completedFuture(null);

  /** Adds to what the node's folder says of itself, if the node is one of the seeds. */
  public FounderRecord(DataFolder data, Path credentials, NodeId self, List<NodeId> seeds)
      throws IOException {
    folder = data.identity();
    records = credentials.toAbsolutePath().resolve("founded");
    String key = self + " " + data.root() + " " + seeds;
    prefix = UUID.nameUUIDFromBytes(key.getBytes(UTF_8)) + CLUSTER;
    founder = seeds.contains(self);
    recorded =
        founder && !hasCluster()
            ? ownRecords().stream().mapToLong(this::clusterOf).findFirst().orElse(0)
            : 0;
    obstacle().ifPresent(LOG::warning);
  }

  /** Why this node founds no cluster, until it has joined its own again. */
  public Optional<String> obstacle() {
    if (recorded == 0 || hasCluster()) {
      return Optional.empty();
    }
    String id = HistoryPosition.format(recorded);
    return Optional.of(
        ("this node belongs to cluster %s but its folder is empty, so it waits for that cluster and"
             + " founds no other. If a volume is missing, mount it. To give that cluster up, stop"
             + " the nodes, delete %s/*%s%s on every machine, and start them")
            .formatted(id, records, CLUSTER, id));
  }

  @Override
  public LastSeen lastSeen() {
    return recorded == 0 || hasCluster() ? folder.lastSeen() : LastSeen.only(recorded);
  }

  /** Only joining writes the record, so a start on another cluster's folder leaves it alone. */
  @Override
  public void record(LastSeen latest) {
    folder.record(latest);
    if (founder && !joined.getAndSet(true)) {
      // The credentials may be on a network file system, which heartbeats must not wait for.
      written =
          CompletableFuture.runAsync(
              () -> write(latest.position().cluster()), Thread::startVirtualThread);
    }
  }

  @Override
  public void close() {
    written.join();
  }

  private boolean hasCluster() {
    return folder.lastSeen().position().hasCluster();
  }

  private void write(long cluster) {
    Path record = records.resolve(prefix + HistoryPosition.format(cluster));
    try {
      List<Path> earlier = ownRecords();
      if (earlier.contains(record)) {
        return;
      } else if (earlier.isEmpty()) {
        Files.createDirectories(records);
        Files.createFile(record);
      } else {
        Files.move(earlier.getFirst(), record);
      }
      sync(records);
      sync(records.resolve(".."));
    } catch (IOException e) {
      LOG.warning(
          ("cannot record the cluster's id in %s (%s). Let this node write there, or it may found a"
                  + " second cluster if it is ever started on an empty folder")
              .formatted(records, e.getMessage()));
    }
  }

  private List<Path> ownRecords() throws IOException {
    try (Stream<Path> files = Files.list(records)) {
      return files.filter(file -> name(file).matches(prefix + "[0-9a-f]{16}")).toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  private long clusterOf(Path record) {
    return HexFormat.fromHexDigitsToLong(name(record).substring(prefix.length()));
  }

  private static String name(Path file) {
    return String.valueOf(file.getFileName());
  }

  private static void sync(Path names) throws IOException {
    try (FileChannel channel = FileChannel.open(names)) {
      channel.force(true);
    }
  }
}
