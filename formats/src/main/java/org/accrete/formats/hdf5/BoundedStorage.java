package org.accrete.formats.hdf5;

import io.jhdf.Constants;
import io.jhdf.exceptions.HdfException;
import io.jhdf.storage.HdfBackingStorage;
import io.jhdf.storage.HdfFileChannel;
import java.nio.ByteBuffer;

/**
 * The file as it is seen while one thing is parsed: a header, a group's links or the like. A
 * damaged length may be huge, and links may lead in circles. So every read must lie inside the
 * file, and all together within a small share of the heap.
 */
final class BoundedStorage extends HdfFileChannel {
  /** Metadata takes about ten times its length once it is parsed. */
  private static final long MOST_BYTES = Math.max(2 << 20, Runtime.getRuntime().maxMemory() / 128);

  private final long fileBytes;
  private long bytesLeft = MOST_BYTES;

  BoundedStorage(HdfBackingStorage file) {
    super(file.getFileChannel(), file.getSuperblock());
    fileBytes = file.size() - file.getUserBlockSize();
  }

  /** Whether a number of so many bytes has every bit set, which stands for none or no limit. */
  static boolean isUnset(long number, int bytes) {
    return number == Constants.UNDEFINED_ADDRESS >>> (Long.SIZE - Byte.SIZE * bytes);
  }

  /** Whether an address stands for none. jHDF knows that only of addresses of eight bytes. */
  static boolean isUndefined(long address, HdfBackingStorage file) {
    return isUnset(address, file.getSizeOfOffsets());
  }

  @Override
  public ByteBuffer readBufferFromAddress(long address, int length) {
    if (address < 0 || length < 0 || length > fileBytes - address) {
      throw new HdfException("it is cut short, or an address or a length in it is damaged");
    }
    spend(length);
    return super.readBufferFromAddress(address, length);
  }

  @Override
  public ByteBuffer map(long address, long length) {
    return readBufferFromAddress(address, Math.toIntExact(length));
  }

  @Override
  public ByteBuffer mapNoOffset(long address, long length) {
    return map(address - getUserBlockSize(), length);
  }

  void spend(long bytes) {
    bytesLeft -= bytes;
    if (bytesLeft < 0) {
      throw new HdfException("its metadata is damaged, or too large for this much --memory");
    }
  }
}
