package org.accrete.server.process;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import org.accrete.control.port.ClusterLineage;
import org.accrete.control.port.FolderIdentity;
import org.accrete.control.port.LastSeen;
import org.accrete.core.env.NodeId;
import org.accrete.server.security.OwnerOnly;

/** A node's folder, closed to other users, and locked so that no second node works in it. */
public final class DataFolder implements AutoCloseable {

  private static final String ID_PREFIX = "folder-id.";
  private static final Pattern ID = Pattern.compile(Pattern.quote(ID_PREFIX) + "(.*)");
  private static final String TABLES = "store";

  private final Path root;
  private final FileChannel lock;
  private final IdentityFiles identity;

  /** Refuses, and leaves untouched, a folder that this build or these credentials cannot use. */
  public DataFolder(Path root, ClusterLineage lineage) throws IOException {
    this.root = Files.createDirectories(root).toAbsolutePath().normalize();
    List<Path> subfolders = subfoldersOf(this.root);
    IdentityFiles.readCluster(this.root, subfolders, lineage);
    OwnerOnly.folder(this.root);
    lock =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      take(lock, false);
      identity = new IdentityFiles(this.root, subfolders, lineage);
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  /** Reads from a folder, given how far its node had followed the cluster. */
  public interface Inspection<T> {
    T read(LastSeen seen) throws IOException;
  }

  /** Reads a stopped node's folder and changes nothing in it, not even an older format. */
  public static <T> T inspect(Path root, ClusterLineage lineage, Inspection<T> inspection)
      throws IOException {
    Path file = root.resolve("lock");
    try (FileChannel lock = Files.notExists(file) ? null : FileChannel.open(file)) {
      if (lock != null) {
        take(lock, true);
      }
      long cluster = IdentityFiles.readCluster(root, subfoldersOf(root), lineage);
      return inspection.read(new LastSeenFiles(root).read(cluster));
    }
  }

  /** The id of the cluster that a folder belongs to, or 0. Its node may be running. */
  public static long clusterOf(Path root) throws IOException {
    return IdentityFiles.readCluster(root, List.of(), ClusterLineage.UNKNOWN);
  }

  public static Path consensusIn(Path root) {
    return root.resolve("consensus");
  }

  public Path root() {
    return root;
  }

  public Path tables() {
    return root.resolve(TABLES);
  }

  public Path consensus() {
    return consensusIn(root);
  }

  public FolderIdentity identity() {
    return identity;
  }

  /**
   * The folder's own id, which is drawn at its node's first start, and is the name of an empty
   * file. A folder that joined a cluster before it had one takes the key that its {@link
   * CoordinatorRecord} has, and so does every old copy of it.
   */
  public String id(NodeId self) throws IOException {
    Optional<String> drawn = idOf(root);
    if (drawn.isPresent()) {
      return drawn.get();
    }
    UUID id =
        identity.lastSeen().position().hasCluster()
            ? UUID.nameUUIDFromBytes((self + " " + root).getBytes(StandardCharsets.UTF_8))
            : UUID.randomUUID();
    Files.createFile(root.resolve(ID_PREFIX + id));
    FolderSync.names(root);
    return id.toString();
  }

  /** A folder's {@link #id}, if it has one yet. */
  public static Optional<String> idOf(Path root) throws IOException {
    return FolderListing.matching(root, ID).stream().findFirst().map(name -> name.group(1));
  }

  /** Makes this a folder of another cluster, and keeps its tables. */
  public void moveTo(long cluster) throws IOException {
    identity.moveTo(cluster);
  }

  @Override
  public void close() throws IOException {
    identity.close();
    lock.close();
  }

  private static List<Path> subfoldersOf(Path root) {
    return List.of(root.resolve(TABLES), consensusIn(root).resolve("log"));
  }

  private static void take(FileChannel lock, boolean shared) throws IOException {
    try {
      if (lock.tryLock(0, Long.MAX_VALUE, shared) != null) {
        return;
      }
    } catch (OverlappingFileLockException _) {
      // The other node is in this process.
    }
    throw new IOException("another node is using it");
  }
}
