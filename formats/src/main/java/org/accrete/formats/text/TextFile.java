package org.accrete.formats.text;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import org.accrete.core.rows.InputError;
import org.accrete.formats.common.FileErrors;
import org.accrete.formats.common.InputVersions;

/** A file of lines, gzipped or not. Offsets count the bytes of the text, not of the file. */
record TextFile(Path path, long size, boolean gzipped) {
  static final byte[] GZIP_MAGIC = {0x1F, (byte) 0x8B};
  private static final int BUFFER_BYTES = 64 << 10;

  /** Something done with a file's lines. */
  interface Reading<T> {
    T from(LineBuffer lines) throws IOException;
  }

  static TextFile of(Path path) {
    try (FileChannel file = InputVersions.open(path)) {
      InputStream in = Channels.newInputStream(file);
      boolean gzipped = Arrays.equals(in.readNBytes(GZIP_MAGIC.length), GZIP_MAGIC);
      return new TextFile(path, file.size(), gzipped);
    } catch (IOException e) {
      throw FileErrors.unreadable(path, e);
    }
  }

  /** Reads from an offset on, and gives any error its place in the file. */
  <T> T read(long offset, Reading<T> reading) {
    try (LineBuffer lines = new LineBuffer(open(offset), offset)) {
      try {
        return reading.from(lines);
      } catch (BadFieldException bad) {
        throw new InputError(
            path.toString(), lineAt(lines.offset()), bad.field + 1, bad.problem, bad.remedy);
      }
    } catch (IOException e) {
      throw FileErrors.unreadable(path, e);
    }
  }

  /** A split does not know how many lines precede it, so they are counted only for an error. */
  private long lineAt(long offset) throws IOException {
    long line = 1;
    byte[] buffer = new byte[BUFFER_BYTES];
    try (InputStream in = open(0)) {
      for (int count;
          (count = in.readNBytes(buffer, 0, (int) Math.min(offset, BUFFER_BYTES))) > 0; ) {
        for (int at = 0; at < count; at++) {
          line += buffer[at] == '\n' ? 1 : 0;
        }
        offset -= count;
      }
    }
    return line;
  }

  private InputStream open(long offset) throws IOException {
    InputStream raw = Channels.newInputStream(InputVersions.open(path));
    try {
      InputStream in = gzipped ? new GzipMembers(raw) : raw;
      in.skipNBytes(offset);
      return in;
    } catch (IOException e) {
      raw.close();
      throw e;
    }
  }
}
