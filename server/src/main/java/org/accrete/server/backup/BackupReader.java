package org.accrete.server.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.accrete.client.api.BackupApi;
import org.accrete.client.api.Json;
import org.accrete.core.columns.Digest;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.formats.InputFiles;

/** One relation of a backup. Each file is a split, whose rows are checked against its digest. */
public final class BackupReader implements RowSource {
  private static final String REMEDY = "Copy the backup again, or restore another.";

  private final Path folder;
  private final RelationSchema schema;
  private final List<BackupApi.DataFile> files;
  private final Consumer<Path> requireAllowed;

  private BackupReader(
      Path folder,
      RelationSchema schema,
      List<BackupApi.DataFile> files,
      Consumer<Path> requireAllowed) {
    this.folder = folder;
    this.schema = schema;
    this.files = files;
    this.requireAllowed = requireAllowed;
  }

  /** Every relation of the backup. {@code requireAllowed} sees each file before it is opened. */
  public static List<RowSource> open(Path folder, Consumer<Path> requireAllowed) {
    requireAllowed.accept(manifestFile(folder));
    BackupApi.Manifest manifest = manifest(folder);
    requireEveryRow(folder, manifest);
    return manifest.relations().stream()
        .<RowSource>map(relation ->
            new BackupReader(
                folder,
                relation.schema().toRelationSchema(),
                filesOf(relation, manifest),
                requireAllowed))
        .toList();
  }

  public static Path manifestFile(Path folder) {
    Path file = folder.resolve(BackupFolder.MANIFEST);
    if (!Files.exists(file)) {
      throw new InputError(
          folder.toString(),
          "there is no " + BackupFolder.MANIFEST + ", so this is not a complete backup",
          "Give a folder that `accrete backup` has finished writing.");
    }
    return file;
  }

  @Override
  public RelationSchema schema() {
    return schema;
  }

  @Override
  public int splits() {
    return files.size();
  }

  @Override
  public void read(int split, Consumer<RowBlock> blocks) {
    BackupApi.DataFile expected = files.get(split);
    Path file = find(folder, expected);
    requireAllowed.accept(file);
    long relationBytes = files.stream().mapToLong(BackupApi.DataFile::bytes).sum();
    AtomicLong rows = new AtomicLong();
    AtomicLong digest = new AtomicLong();
    InputFiles.open(List.of(file), schema, Map.of(), relationBytes)
        .readAll(block -> {
          rows.addAndGet(block.rows());
          digest.addAndGet(Digest.of(block));
          blocks.accept(block);
        });
    if (rows.get() != expected.rows() || !Digest.format(digest.get()).equals(expected.digest())) {
      throw new InputError(file.toString(), "its rows are not those that were backed up", REMEDY);
    }
  }

  static BackupApi.Manifest manifest(Path folder) {
    Path file = manifestFile(folder);
    BackupApi.Manifest manifest;
    try {
      manifest = Json.decode(BackupApi.Manifest.class, Files.readAllBytes(file));
    } catch (IOException | IllegalArgumentException e) {
      throw new InputError(file.toString(), "this is not a readable manifest", REMEDY);
    }
    if (manifest.formatVersion() != BackupFolder.FORMAT_VERSION) {
      throw new InputError(
          file.toString(),
          "this release cannot read a backup of format " + manifest.formatVersion(),
          "Use the release that made it, or a later one.");
    }
    return manifest;
  }

  static void requireEveryFile(Path folder, BackupApi.Manifest manifest) {
    requireEveryRow(folder, manifest);
    manifest.files().forEach(file -> find(folder, file));
  }

  private static void requireEveryRow(Path folder, BackupApi.Manifest manifest) {
    for (BackupApi.Relation relation : manifest.relations()) {
      long rows =
          filesOf(relation, manifest).stream().distinct().mapToLong(BackupApi.DataFile::rows).sum();
      if (rows != relation.rows()) {
        throw new InputError(
            folder.toString(),
            "the files of %s hold %d rows, and not %d"
                .formatted(relation.schema().name(), rows, relation.rows()),
            REMEDY);
      }
    }
  }

  private static List<BackupApi.DataFile> filesOf(
      BackupApi.Relation relation, BackupApi.Manifest manifest) {
    return manifest.files().stream()
        .filter(file -> file.relation().equals(relation.schema().name()))
        .toList();
  }

  private static Path find(Path folder, BackupApi.DataFile expected) {
    Path file = folder.resolve(expected.name());
    if (!folder.equals(file.getParent())
        || !Files.isRegularFile(file)
        || InputFiles.size(file) != expected.bytes()) {
      throw new InputError(file.toString(), "this file is missing, or has changed size", REMEDY);
    }
    return file;
  }
}
