package org.accrete.formats.hdf5;

import io.jhdf.HdfFile;
import io.jhdf.filter.FilterManager;
import io.jhdf.nio.FileChannelFromSeekableByteChannel;
import java.io.IOException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Path;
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

  static {
    ReaderGuard.silenceLibraries();
    FilterManager.addFilter(new Fletcher32Filter());
    FilterManager.addFilter(new NBitFilter());
    FilterManager.addFilter(new ScaleOffsetFilter());
  }

  private final ReaderGuard guard;
  private final HdfFile file;

  private Hdf5File(ReaderGuard guard, HdfFile file) {
    this.guard = guard;
    this.file = file;
  }

  public static Hdf5File open(Path path) {
    ReaderGuard guard = new ReaderGuard(path, "HDF5", REMEDY);
    return new Hdf5File(guard, guard.call("the file", () -> openWhole(path)));
  }

  /** Given a path, jHDF would map each chunk into memory, and run the process out of mappings. */
  private static HdfFile openWhole(Path path) throws IOException {
    SeekableByteChannel channel = InputVersions.open(path);
    try {
      HdfFile file = new HdfFile(new FileChannelFromSeekableByteChannel(channel));
      long promised = file.getHdfBackingStorage().getSuperblock().getEndOfFileAddress();
      if (channel.size() < promised) {
        throw new InputError(
            path.toString(),
            "the file is cut short: it has " + channel.size() + " of its " + promised + " bytes",
            FileErrors.COPY_AGAIN);
      }
      return file;
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  public Hdf5Object root() {
    return Hdf5Object.root(guard, file);
  }

  @Override
  public void close() {
    // The file's own close() fails unless it was opened by its path.
    file.getHdfBackingStorage().close();
  }
}
