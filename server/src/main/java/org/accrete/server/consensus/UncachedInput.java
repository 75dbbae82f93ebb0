package org.accrete.server.consensus;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import org.accrete.storage.local.DirectReads;

/** The bytes of a file as the device holds them, whatever the page cache has. */
final class UncachedInput extends InputStream {
  private static final int CHUNK_BYTES = 1 << 20;

  private final DirectReads device;
  private final Path file;
  private final long size;
  private long position;

  private UncachedInput(DirectReads device, Path file) throws IOException {
    this.device = device;
    this.file = file;
    size = Files.size(file);
  }

  /** Gives an ordinary stream if the file system has no direct reads. */
  static InputStream open(Path file) throws IOException {
    DirectReads device = new DirectReads(Files.getFileStore(file).getBlockSize());
    return device.read(file, 0, MemorySegment.ofArray(new byte[1]))
        ? new BufferedInputStream(new UncachedInput(device, file), CHUNK_BYTES)
        : Files.newInputStream(file);
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (position == size) {
      return -1;
    }
    int count = (int) Math.min(length, size - position);
    if (!device.read(file, position, MemorySegment.ofArray(into).asSlice(offset, count))) {
      throw new IOException("cannot read " + file + " past the page cache");
    }
    position += count;
    return count;
  }
}
