package org.accrete.server.backup;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.accrete.client.api.BackupApi;
import org.accrete.client.api.Json;
import org.accrete.client.api.RecipeInfo;
import org.accrete.core.columns.Digest;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.formats.InputFiles;
import org.accrete.formats.common.FileErrors;
import org.accrete.formats.common.FileOpener;
import org.accrete.formats.common.InputVersions;

/** One relation of a backup. Each file is a split, whose rows are checked against its digest. */
public final class BackupReader implements RowSource {
  private static final String REMEDY = "Copy the backup again, or restore another.";

  /** A manifest takes several times its length once it is parsed. */
  private static final long LARGEST_MANIFEST_BYTES = Runtime.getRuntime().maxMemory() / 16;

  private final Path folder;
  private final RelationSchema schema;
  private final List<BackupApi.DataFile> files;
  private final FileOpener opener;

  private BackupReader(
      Path folder, RelationSchema schema, List<BackupApi.DataFile> files, FileOpener opener) {
    this.folder = folder;
    this.schema = schema;
    this.files = files;
    this.opener = opener;
  }

  /** Every relation of the backup. The manifest is read now, with {@link InputVersions#open}. */
  public static List<RowSource> open(Path folder, FileOpener opener) {
    BackupApi.Manifest manifest = manifest(manifestFile(folder));
    requireEveryRow(folder, manifest);
    return manifest.relations().stream()
        .<RowSource>map(relation ->
            new BackupReader(
                folder, relation.schema().toRelationSchema(), filesOf(relation, manifest), opener))
        .toList();
  }

  public static BackupApi.Manifest manifest(Path folder, FileOpener opener) {
    Path file = manifestFile(folder);
    return new InputVersions(List.of(file), opener).call(() -> manifest(file));
  }

  /** A recipe of the backup, once it has been checked against the manifest's description. */
  public static RecipeInfo recipe(Path folder, BackupApi.RecipeFile expected, FileOpener opener) {
    Path file = folder.resolve(expected.fileName());
    if (!Files.isRegularFile(file) || file.toFile().length() != expected.bytes()) {
      throw new InputError(file.toString(), "this file is missing, or has changed size", REMEDY);
    }
    return new InputVersions(List.of(file), opener)
        .call(() -> {
          try (FileChannel channel = InputVersions.open(file)) {
            byte[] json = Channels.newInputStream(channel).readNBytes(expected.bytes());
            if (checksum(json) != expected.crc32()) {
              throw new InputError(
                  file.toString(), "this is not the recipe that was backed up", REMEDY);
            }
            return Json.decode(RecipeInfo.class, json);
          } catch (IOException e) {
            throw new InputError(file.toString(), "this file cannot be read", REMEDY);
          }
        });
  }

  public static long checksum(byte[] bytes) {
    CRC32 crc = new CRC32();
    crc.update(bytes);
    return crc.getValue();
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
  public long heapBytes(int split) {
    RowSource file = open(split);
    return IntStream.range(0, file.splits()).mapToLong(file::heapBytes).max().orElse(0);
  }

  @Override
  public int mostBlockRows(int split) {
    RowSource file = open(split);
    return IntStream.range(0, file.splits()).map(file::mostBlockRows).max().orElse(0);
  }

  @Override
  public void read(int split, Consumer<RowBlock> blocks) {
    RowSource file = open(split);
    requireDigest(file, files.get(split));
    file.readAll(blocks);
  }

  /** Comes first, since a load keeps a stored block even if its split is then read again. */
  private void requireDigest(RowSource file, BackupApi.DataFile expected) {
    AtomicLong rows = new AtomicLong();
    AtomicLong digest = new AtomicLong();
    file.readAll(block -> {
      rows.addAndGet(block.rows());
      digest.addAndGet(Digest.of(block));
    });
    if (rows.get() != expected.rows() || !Digest.format(digest.get()).equals(expected.digest())) {
      throw new InputError(
          folder.resolve(expected.name()).toString(),
          "its rows are not those that were backed up",
          REMEDY);
    }
  }

  /** Columns are found by position: a stored name may be one that means more in an input. */
  private RowSource open(int split) {
    List<Path> file = List.of(find(folder, files.get(split)));
    List<String> positions = IntStream.range(0, schema.arity()).mapToObj(String::valueOf).toList();
    return InputFiles.open(
        file,
        new RelationSchema(schema.relation(), positions, schema.types()),
        Map.of(),
        new InputVersions(file, opener),
        files.stream().mapToLong(BackupApi.DataFile::bytes).sum());
  }

  private static BackupApi.Manifest manifest(Path file) {
    BackupApi.Manifest manifest;
    boolean isIntact;
    try (FileChannel channel = InputVersions.open(file)) {
      long size = channel.size();
      if (size > Math.min(LARGEST_MANIFEST_BYTES, Integer.MAX_VALUE)) {
        throw FileErrors.tooLargeForHeap(file, "the manifest");
      }
      byte[] json = Channels.newInputStream(channel).readNBytes((int) size);
      manifest = Json.decode(BackupApi.Manifest.class, json);
      isIntact = ManifestChecksum.fits(manifest, json);
    } catch (IOException | IllegalArgumentException e) {
      throw new InputError(file.toString(), "this is not a readable manifest", REMEDY);
    }
    if (manifest.formatVersion() != BackupFolder.FORMAT_VERSION
        && manifest.formatVersion() != BackupFolder.FORMAT_VERSION_WITH_TAGS) {
      throw new InputError(
          file.toString(),
          "this release cannot read a backup of format " + manifest.formatVersion(),
          "Use the release that made it, or a later one.");
    }
    if (!isIntact) {
      throw new InputError(file.toString(), "it has changed since it was written", REMEDY);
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
        || file.toFile().length() != expected.bytes()) {
      throw new InputError(file.toString(), "this file is missing, or has changed size", REMEDY);
    }
    return file;
  }
}
