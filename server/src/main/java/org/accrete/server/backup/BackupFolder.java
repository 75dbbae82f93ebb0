package org.accrete.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URLEncoder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.accrete.client.api.BackupApi;
import org.accrete.client.api.Json;
import org.accrete.control.api.Refusal;
import org.accrete.core.columns.Digest;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.formats.OutputFiles;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.RowEncoder;
import org.accrete.formats.parquet.ParquetEncoder;
import org.accrete.server.security.AllowedFolders;
import org.accrete.server.security.FileHandle;
import org.accrete.server.security.OwnerOnly;

/**
 * A backup while it is written, by any number of nodes.
 *
 * <p>A folder that has a manifest holds a whole backup, and no request changes it. Until then it
 * holds a marker file that names the attempt and its analyst. A node writes only where it sees that
 * marker, so two attempts never mix their files, and a folder that the machines do not share is
 * noticed.
 *
 * <p>Analysts may be able to make links here. So the folder is held by a {@link FileHandle}, and a
 * file is only ever created: none is opened for writing, or replaced.
 */
public final class BackupFolder implements AutoCloseable {
  static final int FORMAT_VERSION = 1;

  /** Earlier releases would take the rows of tags for relations of their own. */
  static final int FORMAT_VERSION_WITH_TAGS = 2;

  static final String MANIFEST = "backup.json";
  private static final String MARKER_PREFIX = "incomplete-";

  /** Leaves room for a number and an ending in the 255 bytes of a file's name. */
  private static final int LONGEST_STEM = 230;

  private interface Contents {
    void writeTo(OutputStream out) throws IOException;
  }

  private final AllowedFolders allowed;
  private final FileHandle handle;
  private final Path name;
  private final String requestId;
  private final String analyst;
  private final Path marker;

  private BackupFolder(AllowedFolders allowed, BackupApi.Target target, String analyst) {
    this.allowed = allowed;
    name = Path.of(target.folder());
    requestId = target.requestId();
    this.analyst = analyst;
    handle = allowed.holdBackupFolder(name);
    marker = inside(MARKER_PREFIX + requestId + markerSuffix(analyst));
  }

  /** Takes a new or empty folder for an attempt. Only its parent needs to exist. */
  public static void claim(AllowedFolders allowed, BackupApi.Target target, String analyst)
      throws IOException {
    Path name = folderOf(target);
    if (!Files.exists(name, NOFOLLOW_LINKS)) {
      create(allowed, name);
    }
    try (BackupFolder folder = new BackupFolder(allowed, target, analyst)) {
      folder.mark();
    }
  }

  /** The folder of an attempt that has been claimed. */
  public static BackupFolder open(AllowedFolders allowed, BackupApi.Target target, String analyst) {
    Path name = folderOf(target);
    if (!Files.exists(name, NOFOLLOW_LINKS)) {
      allowed.holdBackupFolder(parentOf(name)).close();
      throw notUnderWay(name);
    }
    return new BackupFolder(allowed, target, analyst);
  }

  /** Whether the attempt has claimed its folder, and is not finished. */
  public static boolean isUnderWay(
      AllowedFolders allowed, BackupApi.Target target, String analyst) {
    try (BackupFolder folder = open(allowed, target, analyst)) {
      return folder.isUnderWay();
    } catch (Refusal | InputError _) {
      return false;
    }
  }

  /** Writes a relation's file of that number, unless an earlier try has written the same. */
  public BackupApi.DataFile write(
      RelationSchema schema, String stem, int number, Iterator<RowBlock> blocks)
      throws IOException {
    requireUnderWay();
    String file = fileName(schema, stem, number);
    AtomicLong rows = new AtomicLong();
    AtomicLong digest = new AtomicLong();
    long bytes =
        publish(
            file,
            out -> {
              RowEncoder encoder =
                  schema.arity() == 0
                      ? OutputFiles.text(out, schema, Map.of())
                      : new ParquetEncoder(out, new FileDirective(schema, Map.of()));
              while (blocks.hasNext()) {
                RowBlock block = blocks.next();
                encoder.write(block);
                rows.addAndGet(block.rows());
                digest.addAndGet(Digest.of(block));
              }
              encoder.finish();
              requireUnderWay();
            });
    return new BackupApi.DataFile(
        schema.relation(), file, rows.get(), bytes, Digest.format(digest.get()));
  }

  /** A file gets its name only once it is whole. */
  public boolean hasRecipe(BackupApi.RecipeFile file) {
    return Files.isRegularFile(inside(file.fileName()), NOFOLLOW_LINKS);
  }

  /** Writes a recipe, unless another copy of the request has. */
  public void writeRecipe(BackupApi.RecipeFile file, byte[] json) throws IOException {
    if (!isUnderWay()) {
      // A commit writes the manifest before it removes the marker.
      if (isFinished()) {
        return;
      }
      throw notUnderWay(name);
    }
    if (json.length != file.bytes() || BackupReader.checksum(json) != file.crc32()) {
      throw Refusal.failed("an input of a saved relation was dropped during the backup");
    }
    publish(file.fileName(), out -> out.write(json));
  }

  /** Checks that every row is in a file, and then writes the manifest. */
  public BackupApi.Manifest commit(BackupApi.Commit commit) throws IOException {
    BackupApi.Manifest manifest =
        ManifestChecksum.added(
            new BackupApi.Manifest(
                commit.relations().stream().anyMatch(each -> each.schema().tag() != null)
                    ? FORMAT_VERSION_WITH_TAGS
                    : FORMAT_VERSION,
                requestId,
                analyst,
                commit.dataset(),
                commit.relations(),
                commit.files()));
    byte[] json = Json.encode(manifest);
    if (isUnderWay()) {
      try {
        BackupReader.requireEveryFile(handle.path(), manifest);
      } catch (InputError missing) {
        throw Refusal.failed(
            "the backup is not complete: "
                + String.valueOf(missing.getMessage())
                    .replace(handle.path().toString(), name.toString()));
      }
      publish(MANIFEST, out -> out.write(json));
    } else if (!hasManifest(json)) {
      throw notUnderWay(name);
    }
    // A repeated commit does this too: the node that wrote the manifest may not have got so far.
    Files.deleteIfExists(marker);
    sync(handle.path());
    for (Path parent : foldersUpToRoot(allowed, parentOf(handle.location()))) {
      try {
        sync(parent);
      } catch (AccessDeniedException _) {
        // A folder that may be written and not read cannot be synced.
      }
    }
    return manifest;
  }

  public boolean isFinished() {
    return Files.exists(inside(MANIFEST), NOFOLLOW_LINKS);
  }

  @Override
  public void close() {
    handle.close();
  }

  private static void create(AllowedFolders allowed, Path name) throws IOException {
    try (FileHandle parent = allowed.holdBackupFolder(parentOf(name))) {
      requireOutsideBackups(allowed, parent.location());
      Path folder = parent.path().resolve(name.getFileName());
      try {
        Files.createDirectory(folder, OwnerOnly.FOLDER);
        // Somebody may have claimed the parent meanwhile.
        requireOutsideBackups(allowed, parent.location());
      } catch (FileAlreadyExistsException _) {
        // Another try of this request, or another attempt, was quicker.
      } catch (Refusal refusal) {
        Files.delete(folder);
        throw refusal;
      }
    }
  }

  private void mark() throws IOException {
    if (allowed.realBackupFolder().equals(Optional.of(handle.location()))) {
      throw allowed.notABackupTarget();
    }
    requireOutsideBackups(allowed, parentOf(handle.location()));
    requireNoOtherFiles();
    try {
      Files.createFile(marker);
    } catch (FileAlreadyExistsException _) {
      // The request is being repeated.
    }
    // Of two attempts that both found the folder empty, at least one now sees the other.
    requireNoOtherFiles();
  }

  /** Gives a file its name once it is whole and synced, and returns its size. */
  private long publish(String file, Contents contents) throws IOException {
    Path draft = inside("." + UUID.randomUUID() + ".draft");
    try (FileChannel channel =
        FileChannel.open(draft, Set.of(CREATE_NEW, READ, WRITE), OwnerOnly.FILE)) {
      contents.writeTo(Channels.newOutputStream(channel));
      channel.force(true);
      try {
        nameWithoutReplacing(draft, inside(file));
      } catch (FileAlreadyExistsException _) {
        if (!holds(file, Channels.newInputStream(channel.position(0)))) {
          throw Refusal.failed(name.resolve(file) + " exists already, with other contents");
        }
      }
      return channel.size();
    } finally {
      Files.deleteIfExists(draft);
      sync(handle.path());
    }
  }

  private static void nameWithoutReplacing(Path draft, Path file) throws IOException {
    try {
      Files.createLink(file, draft);
    } catch (FileSystemException _) {
      // Not every file system has hard links. This too refuses a name that is taken.
      Files.move(draft, file);
    }
  }

  private boolean hasManifest(byte[] json) throws IOException {
    return Files.exists(inside(MANIFEST)) && holds(MANIFEST, new ByteArrayInputStream(json));
  }

  private boolean holds(String file, InputStream expected) throws IOException {
    return allowed.with(
        inside(file), found -> Files.isRegularFile(found) && hasContents(found, expected));
  }

  private static boolean hasContents(Path file, InputStream expected) throws IOException {
    try (InputStream actual = Files.newInputStream(file)) {
      byte[] piece;
      do {
        piece = expected.readNBytes(1 << 16);
        if (!Arrays.equals(piece, actual.readNBytes(1 << 16))) {
          return false;
        }
      } while (piece.length > 0);
      return true;
    }
  }

  private static void sync(Path folder) throws IOException {
    // With the dot, a pipe that has taken the folder's place is refused and not waited for.
    try (FileChannel entries = FileChannel.open(folder.resolve("."))) {
      entries.force(true);
    }
  }

  /** Parquet cannot hold a relation without columns, so that one is written as text. */
  private static String fileName(RelationSchema schema, String name, int number) {
    String stem = URLEncoder.encode(name, UTF_8);
    if (stem.length() > LONGEST_STEM) {
      String hash = UUID.nameUUIDFromBytes(stem.getBytes(UTF_8)).toString();
      stem = stem.substring(0, LONGEST_STEM - hash.length()) + hash;
    }
    return String.format(
        Locale.ROOT, "%s-%06d.%s", stem, number, schema.arity() == 0 ? "facts" : "parquet");
  }

  private void requireNoOtherFiles() throws IOException {
    try (Stream<Path> files = Files.list(handle.path())) {
      if (!files.allMatch(
          file -> (file.equals(marker) || isOfFirstStep(file)) && isMarker(marker))) {
        throw Refusal.badRequest(name + " is not empty. Choose a new folder, or delete that one.");
      }
    }
  }

  private boolean isUnderWay() {
    return isMarker(marker) && !isFinished();
  }

  private void requireUnderWay() {
    if (!isUnderWay()) {
      throw notUnderWay(name);
    }
  }

  private static void requireOutsideBackups(AllowedFolders allowed, Path parent)
      throws IOException {
    List<Path> folders = foldersUpToRoot(allowed, parent);
    for (Path folder : folders.subList(0, folders.size() - 1)) {
      // In this order, since a commit writes the manifest and then removes the marker.
      if (hasMarker(folder) || Files.isRegularFile(folder.resolve(MANIFEST))) {
        throw Refusal.badRequest(folder + " is a backup. Choose a folder that is not inside one.");
      }
    }
  }

  /** A folder, and each one above it as far as the nodes' {@code --backups}. */
  private static List<Path> foldersUpToRoot(AllowedFolders allowed, Path folder) {
    Path root =
        allowed
            .realBackupFolder()
            .filter(folder::startsWith)
            .orElseThrow(allowed::notABackupTarget);
    return Stream.iterate(folder, BackupFolder::parentOf)
        .limit(folder.getNameCount() - root.getNameCount() + 1L)
        .toList();
  }

  private static boolean hasMarker(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder.resolve("."))) {
      return files.anyMatch(BackupFolder::isMarker);
    } catch (AccessDeniedException _) {
      // The node could not have claimed a folder that it cannot list.
      return false;
    }
  }

  private static boolean isOfFirstStep(Path file) {
    return String.valueOf(file.getFileName()).matches("recipe-[0-9]+\\.json|\\..*\\.draft");
  }

  private static boolean isMarker(Path file) {
    return String.valueOf(file.getFileName()).startsWith(MARKER_PREFIX)
        && Files.isRegularFile(file, NOFOLLOW_LINKS);
  }

  static boolean isMarkerOf(Path file, String analyst) {
    return file.toString().endsWith(markerSuffix(analyst)) && isMarker(file);
  }

  private static String markerSuffix(String analyst) {
    return "@" + URLEncoder.encode(analyst, UTF_8);
  }

  private static Path folderOf(BackupApi.Target target) {
    if (!target.requestId().matches("[\\w-]{1,100}")) {
      throw Refusal.badRequest("a backup's request_id has 1 to 100 letters, digits or hyphens");
    }
    return Path.of(target.folder());
  }

  static Path parentOf(Path path) {
    return Objects.requireNonNullElse(path.getParent(), path);
  }

  private Path inside(String file) {
    return handle.path().resolve(file);
  }

  private static Refusal notUnderWay(Path folder) {
    return Refusal.badRequest(
        "this node sees no such backup under way in "
            + folder
            + ". The folder must be on a file system that all machines share.");
  }
}
