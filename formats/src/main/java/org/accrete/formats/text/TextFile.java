package org.accrete.formats.text;

import static java.nio.charset.StandardCharsets.UTF_16;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.accrete.core.rows.InputError;
import org.accrete.formats.common.FileErrors;
import org.accrete.formats.common.InputVersions;

/**
 * A file of lines, gzipped or not. Offsets count the bytes of the text as UTF-8, not of the file.
 *
 * @param encoding that of the text, after gzip
 */
record TextFile(Path path, long size, boolean gzipped, TextEncoding encoding) {
  private static final int BUFFER_BYTES = 64 << 10;

  /** Something done with a file's lines. */
  interface Reading<T> {
    T from(LineBuffer lines) throws IOException;
  }

  static TextFile of(Path path) {
    try (FileChannel file = InputVersions.open(path)) {
      InputStream raw = Channels.newInputStream(file);
      boolean gzipped = encodingOf(raw) == TextEncoding.GZIP;
      long size = file.size();
      file.position(0);
      try (InputStream in = gzipped ? new GzipMembers(raw) : raw) {
        TextEncoding encoding = encodingOf(in);
        if (encoding == TextEncoding.UNMARKED_WIDE) {
          throw new InputError(
              path.toString(),
              "it begins with zero bytes, like binary data or UTF-16 with no byte order mark",
              "Save it as UTF-8, or give its format.");
        }
        return new TextFile(path, size, gzipped, encoding);
      }
    } catch (IOException e) {
      throw FileErrors.unreadable(path, e);
    }
  }

  private static TextEncoding encodingOf(InputStream in) throws IOException {
    return TextEncoding.of(in.readNBytes(TextEncoding.SIGNATURE_BYTES));
  }

  /** Where the text begins, after UTF-8's byte order mark if there is one. */
  long firstLineOffset() {
    return encoding == TextEncoding.UTF_8 ? 3 : 0;
  }

  /** Whether an offset can be reached without reading all that precedes it. */
  boolean isSeekable() {
    return !gzipped && encoding != TextEncoding.UTF_16 && encoding != TextEncoding.UTF_32;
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

  /** Whether the byte is among so many from an offset on. */
  boolean holds(byte wanted, long offset, int bytes) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try (InputStream in = open(offset)) {
      for (int count; (count = in.readNBytes(buffer, 0, Math.min(bytes, BUFFER_BYTES))) > 0; ) {
        for (int at = 0; at < count; at++) {
          if (buffer[at] == wanted) {
            return true;
          }
        }
        bytes -= count;
      }
      return false;
    } catch (IOException e) {
      throw FileErrors.unreadable(path, e);
    }
  }

  /** A split does not know how many lines precede it, so they are counted only for an error. */
  private long lineAt(long offset) throws IOException {
    long line = 1;
    byte previous = 0;
    byte[] buffer = new byte[BUFFER_BYTES];
    try (InputStream in = open(0)) {
      for (int count;
          (count = in.readNBytes(buffer, 0, (int) Math.min(offset, BUFFER_BYTES))) > 0; ) {
        for (int at = 0; at < count; at++) {
          line += buffer[at] == '\r' || (buffer[at] == '\n' && previous != '\r') ? 1 : 0;
          previous = buffer[at];
        }
        offset -= count;
      }
    }
    return line;
  }

  private InputStream open(long offset) throws IOException {
    InputStream raw = Channels.newInputStream(InputVersions.open(path));
    try {
      InputStream bytes = gzipped ? new GzipMembers(raw) : raw;
      InputStream in =
          switch (encoding) {
            case UTF_16 -> new Utf8Transcoder(bytes, StandardCharsets.UTF_16);
            case UTF_32 -> new Utf8Transcoder(bytes, StandardCharsets.UTF_32);
            default -> bytes;
          };
      in.skipNBytes(offset);
      return in;
    } catch (IOException e) {
      raw.close();
      throw e;
    }
  }
}
