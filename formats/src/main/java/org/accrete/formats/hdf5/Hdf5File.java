package org.accrete.formats.hdf5;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.jhdf.Superblock;
import io.jhdf.filter.FilterManager;
import io.jhdf.storage.HdfBackingStorage;
import io.jhdf.storage.HdfFileChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.accrete.core.rows.InputError;
import org.accrete.formats.common.FileErrors;
import org.accrete.formats.common.InputVersions;
import org.accrete.formats.common.ReaderGuard;

/** An open HDF5 file whose length has been checked. Every failure is an {@link InputError}. */
public final class Hdf5File implements AutoCloseable {
  private static final String REMEDY =
      "If h5py can read it, copy just the datasets that you need to a new file (h5copy does that)"
          + " and load the copy. If not, it is damaged. "
          + FileErrors.COPY_AGAIN;

  private static final ByteBuffer SIGNATURE = ISO_8859_1.encode("\211HDF\r\n\032\n");

  private static final int VERSION_AT = 8;

  /** Open for writing, in the usual way or beside readers. */
  private static final int WRITE_FLAGS = 0b101;

  /** Very old libraries left these flags in the files that they closed. */
  private static final int FLAGS_OF_OLD_LIBRARIES = 0b11;

  static {
    ReaderGuard.silenceLibraries();
    FilterManager.addFilter(new Fletcher32Filter());
    FilterManager.addFilter(new NBitFilter());
    FilterManager.addFilter(new ScaleOffsetFilter());
  }

  private final ReaderGuard guard;
  private final HdfBackingStorage file;

  private final Map<String, Hdf5File> linked = new HashMap<>();
  private final Map<Path, String> namesOfMoved = new HashMap<>();
  private final List<Hdf5File> opened = new ArrayList<>();

  private Hdf5File(ReaderGuard guard, HdfBackingStorage file) {
    this.guard = guard;
    this.file = file;
  }

  public static Hdf5File open(Path path) {
    ReaderGuard guard = new ReaderGuard(path, "HDF5", REMEDY);
    return new Hdf5File(guard, guard.call("the file", () -> openWhole(path)));
  }

  private static HdfBackingStorage openWhole(Path path) throws IOException {
    FileChannel channel = InputVersions.open(path);
    try {
      Superblock superblock = superblock(channel);
      requireClosed(path, channel, superblock.getBaseAddressByte());
      long promised = superblock.getEndOfFileAddress();
      if (channel.size() < promised) {
        throw new InputError(
            path.toString(),
            "the file is cut short: it has " + channel.size() + " of its " + promised + " bytes",
            FileErrors.COPY_AGAIN);
      }
      return new HdfFileChannel(channel, superblock);
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  /** The datasets of a file that was not closed may have their full size, and not their values. */
  private static void requireClosed(Path path, FileChannel file, long superblock)
      throws IOException {
    ByteBuffer start = ByteBuffer.allocate(24);
    file.read(start, superblock);
    int version = start.get(VERSION_AT);
    int flags = start.get(version < 2 ? 20 : 11);
    if ((flags & WRITE_FLAGS) != 0 && (version >= 3 || flags != FLAGS_OF_OLD_LIBRARIES)) {
      throw new InputError(
          path.toString(),
          "the file is open for writing, or its writer died",
          "Load it once it is closed. If the writer is gone and you trust the file, run h5clear"
              + " -s.");
    }
  }

  /** It comes first, or after 512 bytes of the user's own, or 1,024, and so on. */
  private static Superblock superblock(FileChannel channel) throws IOException {
    for (long at = 0; at < channel.size(); at = Math.max(512, 2 * at)) {
      ByteBuffer start = ByteBuffer.allocate(SIGNATURE.limit());
      channel.read(start, at);
      if (start.flip().equals(SIGNATURE)) {
        Superblock superblock = Superblock.readSuperblock(channel, at);
        if (superblock.getBaseAddressByte() != at) {
          throw new IOException("its superblock is damaged");
        }
        return superblock;
      }
    }
    throw new IOException("it has no HDF5 signature");
  }

  public Hdf5Object root() {
    return Hdf5Object.root(this);
  }

  ReaderGuard guard() {
    return guard;
  }

  HdfBackingStorage storage() {
    return file;
  }

  /** A file that one of this one's links names. It stays open for as long as this one does. */
  Hdf5File linked(String name) {
    return linked.computeIfAbsent(name, this::openBeside);
  }

  /**
   * Opens a file that this one names, through the input's opener, so a node reads it only if it
   * may. The name "." is this file. It is closed with this one at the latest.
   */
  Hdf5File openBeside(String name) {
    Path other = name.equals(".") ? guard.file() : locate(name);
    try {
      InputVersions.link(other);
    } catch (InputError unusable) {
      throw new InputError(
          guard.file().toString(),
          "it keeps rows in "
              + String.valueOf(unusable.getMessage()).lines().findFirst().orElse(name),
          "Copy the files that it refers to with it.");
    }
    opened.add(open(other));
    return opened.getLast();
  }

  /**
   * Looks where HDF5 does: at an absolute name, then in this file's folder, and then in the folder
   * that this file really lies in. In those, an absolute name counts only by its last step.
   */
  private Path locate(String name) {
    Path self = guard.file();
    Path stated = self.resolveSibling(name);
    if (!InputVersions.lacks(stated)) {
      return stated;
    }
    String relative = name.startsWith("/") ? name.substring(name.lastIndexOf('/') + 1) : name;
    Path real = guard.call("its path", self::toRealPath);
    // Files of one name in several folders must not all be taken for the one that is here.
    return Stream.of(self.resolveSibling(relative), real.resolveSibling(relative))
        .filter(other -> !other.equals(self) && !other.equals(real) && !InputVersions.lacks(other))
        .findFirst()
        .filter(other -> namesOfMoved.computeIfAbsent(other, _ -> name).equals(name))
        .orElse(stated);
  }

  @Override
  public void close() {
    opened.forEach(Hdf5File::close);
    file.close();
  }
}
