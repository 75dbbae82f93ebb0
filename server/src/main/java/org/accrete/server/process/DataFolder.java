package org.accrete.server.process;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import org.accrete.control.port.FolderIdentity;
import org.accrete.control.port.HistoryPosition;
import org.accrete.server.security.OwnerOnly;

/** A node's folder, closed to other users, and locked so that no second node works in it. */
public final class DataFolder implements AutoCloseable {

  private final Path root;
  private final FileChannel lock;
  private final IdentityFiles identity;

  /** Refuses, and leaves untouched, a folder that this build cannot read. */
  public DataFolder(Path root) throws IOException {
    this.root = Files.createDirectories(root).toAbsolutePath().normalize();
    List<Path> subfolders = List.of(tables(), consensus().resolve("log"));
    IdentityFiles.readCluster(this.root, subfolders);
    OwnerOnly.folder(this.root);
    lock =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (!tryLock()) {
      lock.close();
      throw new IOException("another node is using it");
    }
    try {
      identity = new IdentityFiles(this.root, subfolders);
    } catch (IOException e) {
      lock.close();
      throw e;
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

  public FolderIdentity identity() {
    return identity;
  }

  /** How far the folder had got, if it was opened without its {@code last-seen}. */
  Optional<HistoryPosition> givenUp() {
    return identity.givenUp();
  }

  @Override
  public void close() throws IOException {
    identity.close();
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
