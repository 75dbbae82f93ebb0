package org.accrete.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileStore;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.accrete.control.api.Caller;
import org.accrete.control.api.Refusal;
import org.accrete.core.query.FairShare;
import org.accrete.server.security.AllowedFolders;

/**
 * Keeps each analyst's backups within a {@link FairShare} of their file system. Backups are deleted
 * by hand, so the folders are the only record: a marker or a manifest names each one's analyst.
 */
public final class BackupQuota {
  /** What an empty file or folder is charged. */
  private static final long LEAST_ENTRY_BYTES = 4 << 10;

  /** Others' deletions can hide an analyst's writes from an estimate, so none is kept for long. */
  private static final Duration ESTIMATE_LIFE = Duration.ofSeconds(10);

  /** A manifest names its analyst within so many bytes. */
  private static final int MANIFEST_HEAD_BYTES = 512;

  /** What an analyst held when so much was free. */
  private record Count(long heldBytes, long freeBytes, long nanos) {}

  private final AllowedFolders allowed;
  private final Map<String, Count> counts = new ConcurrentHashMap<>();

  public BackupQuota(AllowedFolders allowed) {
    this.allowed = allowed;
  }

  /** Refuses an analyst who may write no more. The operator always may. */
  public void check(Caller caller) throws IOException {
    if (caller.operator()) {
      return;
    }
    Path root = allowed.realBackupFolder().orElseThrow(allowed::notABackupTarget);
    FileStore disk = Files.getFileStore(root);
    long free = disk.getUsableSpace();
    // Counting visits every file, so it is first assumed that all new bytes are this analyst's.
    Count last = counts.get(caller.analyst());
    long mostHeld =
        last == null || System.nanoTime() - last.nanos() > ESTIMATE_LIFE.toNanos()
            ? disk.getTotalSpace() - free
            : last.heldBytes() + Math.max(0, last.freeBytes() - free);
    if (isFair(mostHeld, free)) {
      return;
    }
    long held = heldBy(caller.analyst(), root);
    counts.put(caller.analyst(), new Count(held, free, System.nanoTime()));
    if (!isFair(held, free)) {
      throw Refusal.failed(
          "your backups in %s take %d MiB, which is your share while %d MiB are free; delete some"
              .formatted(root, held >> 20, free >> 20));
    }
  }

  private static boolean isFair(long held, long free) {
    return FairShare.allows(held, held, held + free);
  }

  private long heldBy(String analyst, Path root) throws IOException {
    Map<Path, Long> bytesByFolder = new HashMap<>();
    Set<Path> own = new HashSet<>();
    Files.walkFileTree(
        root,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            Path folder = BackupFolder.parentOf(file);
            bytesByFolder.merge(folder, Math.max(LEAST_ENTRY_BYTES, attributes.size()), Long::sum);
            if (names(file, analyst)) {
              own.add(folder);
            }
            return FileVisitResult.CONTINUE;
          }

          // It has been removed, or is not the nodes'.
          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure) {
            return FileVisitResult.CONTINUE;
          }
        });
    return own.stream().mapToLong(folder -> bytesByFolder.getOrDefault(folder, 0L)).sum();
  }

  private boolean names(Path file, String analyst) {
    if (!file.endsWith(BackupFolder.MANIFEST)) {
      return BackupFolder.isMarkerOf(file, analyst);
    }
    try {
      return allowed.with(
          file,
          found ->
              Files.isRegularFile(found) && head(found).contains("\"analyst\":\"" + analyst + '"'));
    } catch (IOException | Refusal _) {
      return false;
    }
  }

  private static String head(Path manifest) throws IOException {
    try (InputStream in = Files.newInputStream(manifest)) {
      return new String(in.readNBytes(MANIFEST_HEAD_BYTES), UTF_8);
    }
  }
}
