package org.accrete.server.process;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/** A file of a CRC-32C and then the bytes that it covers, there whole or not at all. */
public final class ChecksummedFile {
  /** Writes the bytes of a file. */
  public interface Contents {
    void writeTo(OutputStream out) throws IOException;
  }

  private ChecksummedFile() {}

  public static void write(Path file, byte[] contents) throws IOException {
    write(file, out -> out.write(contents));
  }

  public static void write(Path file, Contents contents) throws IOException {
    Path draft = file.resolveSibling("draft");
    try (RandomAccessFile out = new RandomAccessFile(draft.toFile(), "rw")) {
      out.setLength(0);
      out.writeInt(0);
      CRC32C checksum = new CRC32C();
      OutputStream buffered =
          new BufferedOutputStream(
              new CheckedOutputStream(new FileOutputStream(out.getFD()), checksum));
      contents.writeTo(buffered);
      buffered.flush();
      out.seek(0);
      out.writeInt((int) checksum.getValue());
      out.getFD().sync();
    }
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    // The log is cut next, so the name must be as durable as the bytes.
    try (FileChannel folder = FileChannel.open(file.toAbsolutePath().getParent())) {
      folder.force(true);
    }
  }

  public static byte[] read(Path file) throws IOException {
    try (InputStream in = open(file)) {
      return in.readAllBytes();
    }
  }

  /** Throws only if the file cannot be read. */
  public static boolean isIntact(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return isIntact(in);
    }
  }

  /** The same, for a stream of the whole file. */
  public static boolean isIntact(InputStream in) throws IOException {
    byte[] expected = in.readNBytes(Integer.BYTES);
    CRC32C checksum = new CRC32C();
    in.transferTo(new CheckedOutputStream(OutputStream.nullOutputStream(), checksum));
    return expected.length == Integer.BYTES
        && ByteBuffer.wrap(expected).getInt() == (int) checksum.getValue();
  }

  /** The contents, all of which have been checked. */
  public static InputStream open(Path file) throws IOException {
    if (!isIntact(file)) {
      throw new IOException(file + " does not match its checksum");
    }
    InputStream in = new BufferedInputStream(Files.newInputStream(file));
    in.skipNBytes(Integer.BYTES);
    return in;
  }
}
