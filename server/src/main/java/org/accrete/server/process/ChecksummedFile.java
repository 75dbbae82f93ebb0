package org.accrete.server.process;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** A small file: its CRC-32C and then its bytes, there whole or not at all. */
public final class ChecksummedFile {
  private ChecksummedFile() {}

  public static void write(Path file, byte[] state) throws IOException {
    ByteBuffer contents = ByteBuffer.allocate(Integer.BYTES + state.length);
    contents.putInt(checksum(state)).put(state);
    Path draft = file.resolveSibling("draft");
    try (FileOutputStream out = new FileOutputStream(draft.toFile())) {
      out.write(contents.array());
      out.getFD().sync();
    }
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    // The log is cut next, so the name must be as durable as the bytes.
    try (FileChannel folder = FileChannel.open(file.toAbsolutePath().getParent())) {
      folder.force(true);
    }
  }

  public static byte[] read(Path file) throws IOException {
    byte[] contents = Files.readAllBytes(file);
    if (contents.length >= Integer.BYTES) {
      byte[] state = Arrays.copyOfRange(contents, Integer.BYTES, contents.length);
      if (ByteBuffer.wrap(contents).getInt() == checksum(state)) {
        return state;
      }
    }
    throw new IOException(file + " does not match its checksum");
  }

  private static int checksum(byte[] state) {
    CRC32C checksum = new CRC32C();
    checksum.update(state);
    return (int) checksum.getValue();
  }
}
