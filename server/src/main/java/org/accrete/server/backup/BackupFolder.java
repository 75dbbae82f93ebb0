package org.accrete.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Iterator;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.accrete.client.api.BackupApi;
import org.accrete.client.api.Json;
import org.accrete.control.api.Refusal;
import org.accrete.core.columns.Digest;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.formats.OutputFiles;
import org.accrete.formats.RowWriter;

/**
 * A backup while it is written, by any number of nodes.
 *
 * <p>A folder that has a manifest holds a whole backup, and no request changes it. Until then it
 * holds a marker file that names the attempt. A node writes only where it sees that marker, so two
 * attempts never mix their files, and a folder that the machines do not share is noticed.
 */
public final class BackupFolder {
  static final int FORMAT_VERSION = 1;
  static final String MANIFEST = "backup.json";

  private final Path folder;
  private final String requestId;
  private final Path marker;

  public BackupFolder(Path folder, String requestId) {
    if (!requestId.matches("[\\w-]{1,100}")) {
      throw Refusal.badRequest("a backup's request_id has 1 to 100 letters, digits or hyphens");
    }
    this.folder = folder;
    this.requestId = requestId;
    marker = folder.resolve("incomplete-" + requestId);
  }

  /** Takes a new or empty folder for this attempt. */
  public void claim() throws IOException {
    Files.createDirectories(folder);
    requireNoOtherFiles();
    Files.write(marker, new byte[0]);
    // Of two attempts that both found the folder empty, at least one now sees the other.
    requireNoOtherFiles();
  }

  /** Writes a relation's file of that number, in place of any that an earlier try left. */
  public BackupApi.DataFile write(RelationSchema schema, int number, Iterator<RowBlock> blocks)
      throws IOException {
    requireMarker();
    String name = fileName(schema, number);
    long rows = 0;
    long digest = 0;
    try (RowWriter writer = OutputFiles.create(folder.resolve(name), schema, Map.of())) {
      while (blocks.hasNext()) {
        RowBlock block = blocks.next();
        writer.write(block);
        rows += block.rows();
        digest += Digest.of(block);
      }
      writer.commitDurably();
    }
    return new BackupApi.DataFile(
        schema.relation(), name, rows, Files.size(folder.resolve(name)), Digest.format(digest));
  }

  /** Checks that every row is in a file, and then writes the manifest. */
  public BackupApi.Manifest commit(BackupApi.Commit commit) throws IOException {
    BackupApi.Manifest manifest =
        new BackupApi.Manifest(
            FORMAT_VERSION, requestId, commit.dataset(), commit.relations(), commit.files());
    if (!Files.exists(marker)
        && Files.exists(folder.resolve(MANIFEST))
        && BackupReader.manifest(folder).equals(manifest)) {
      return manifest;
    }
    requireMarker();
    try {
      BackupReader.requireEveryFile(folder, manifest);
    } catch (InputError missing) {
      throw Refusal.failed("the backup is not complete: " + missing.getMessage());
    }
    Path draft = folder.resolve("." + UUID.randomUUID() + ".draft");
    Files.write(
        draft, Json.encode(manifest), StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
    Files.move(draft, folder.resolve(MANIFEST), StandardCopyOption.ATOMIC_MOVE);
    Files.deleteIfExists(marker);
    try (FileChannel entries = FileChannel.open(folder)) {
      entries.force(true);
    }
    return manifest;
  }

  /** Parquet cannot hold a relation without columns, so that one is written as text. */
  private static String fileName(RelationSchema schema, int number) {
    return String.format(
        Locale.ROOT,
        "%s-%06d.%s",
        URLEncoder.encode(schema.relation(), UTF_8),
        number,
        schema.arity() == 0 ? "facts" : "parquet");
  }

  private void requireNoOtherFiles() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      if (!files.allMatch(marker::equals)) {
        throw Refusal.badRequest(
            folder + " is not empty. Choose a new folder, or delete that one.");
      }
    }
  }

  private void requireMarker() {
    if (!Files.exists(marker)) {
      throw Refusal.badRequest(
          "this node sees no such backup under way in "
              + folder
              + ". The folder must be on a file system that all machines share.");
    }
  }
}
