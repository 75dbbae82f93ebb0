package org.accrete.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.TreeSet;

/** A node's folder, locked so that no second node works in it. */
public final class DataFolder implements AutoCloseable {
  private static final String COORDINATORS = "coordinators: ";

  private final Path root;
  private final FileChannel lock;

  public DataFolder(Path root) throws IOException {
    this.root = Files.createDirectories(root).toAbsolutePath().normalize();
    lock =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (!tryLock()) {
      lock.close();
      throw new IOException("another node is using it");
    }
  }

  public Path root() {
    return root;
  }

  public Path tables() {
    return root.resolve("store");
  }

  public Path consensus() {
    return root.resolve("consensus");
  }

  /**
   * Refuses a folder that belongs to other coordinators, who would have its tables deleted as
   * unknown. A note that is missing or garbled is written again: a bad disk must not stop a node.
   */
  public void claimFor(List<String> coordinators) throws IOException {
    Path file = root.resolve("cluster");
    String wanted = COORDINATORS + String.join(",", new TreeSet<>(coordinators));
    String note = wanted + "\n" + wanted.hashCode() + "\n";
    List<String> found =
        Files.exists(file)
            ? new String(Files.readAllBytes(file), UTF_8).lines().toList()
            : List.of();
    boolean intact = found.size() == 2 && found.getLast().equals("" + found.getFirst().hashCode());
    if (intact && !found.getFirst().equals(wanted)) {
      throw new IOException("it belongs to the cluster with the " + found.getFirst());
    }
    if (!intact && Files.getFileStore(root).getUsableSpace() > 0) {
      Files.writeString(file, note);
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private boolean tryLock() throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }
}
