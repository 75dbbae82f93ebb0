package org.accrete.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.accrete.core.rows.InputError;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.FileErrors;
import org.accrete.formats.common.InputVersions;

/** Knows binary files by their first bytes, so that none is parsed as text. */
final class BinarySignatures {
  private static final int SIGNATURE_BYTES = 16;

  /** Parquet's mark is a word, so the byte that begins its first page is taken with it. */
  private static final Map<String, FileFormat> READABLE =
      Map.of("\211HDF\r\n\032\n", FileFormat.HDF5, "PAR1\025", FileFormat.PARQUET);

  private static final Map<String, String> UNREADABLE =
      Map.of(
          "\223NUMPY", "a numpy array",
          "PK\003\004", "a zip archive, such as a workbook or numpy's .npz",
          "\320\317\021\340", "an old Excel workbook",
          "SIMPLE  =  ", "a FITS file",
          "ARROW1\0\0", "an Arrow or Feather file",
          "(\265/\375", "compressed with Zstandard",
          "\3757zXZ\0", "compressed with xz",
          "BZh91AY&SY", "compressed with bzip2");

  private BinarySignatures() {}

  /** Empty for text. Refuses a file that no reader takes, or that the directive calls text. */
  static Optional<FileFormat> formatOf(Path file, FileDirective directive) {
    String start;
    try (InputStream in = Channels.newInputStream(InputVersions.open(file))) {
      start = new String(in.readNBytes(SIGNATURE_BYTES), ISO_8859_1);
    } catch (IOException e) {
      throw FileErrors.unreadable(file, e);
    }
    Optional<String> kind = find(UNREADABLE, start);
    if (kind.isPresent()) {
      throw new InputError(
          file.toString(),
          "it is " + kind.get(),
          "Save it as text, gzipped text, Parquet or HDF5.");
    }
    Optional<FileFormat> format = find(READABLE, start);
    if (format.isPresent() && directive.option("format").isPresent()) {
      throw new InputError(
          file.toString(), "it is not text", "Say format=\"" + format.get().label() + "\".");
    }
    return format;
  }

  private static <T> Optional<T> find(Map<String, T> signatures, String start) {
    return signatures.keySet().stream().filter(start::startsWith).findAny().map(signatures::get);
  }
}
