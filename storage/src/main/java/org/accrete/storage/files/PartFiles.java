package org.accrete.storage.files;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.accrete.core.env.Disk;
import org.accrete.core.table.Part;
import org.accrete.storage.message.Chunking;

/**
 * Parts as files. Every method waits for the disk.
 *
 * <p>A file's name spells out its whole {@link Part}, length and checksum included, and nothing is
 * trusted until it has been checked against that name. So a write is atomic without a rename: a
 * torn file is no part at all.
 */
public final class PartFiles {
  private static final String FOLDER = "parts";
  private static final Pattern NAME =
      Pattern.compile(
          FOLDER + "/(\\d{1,18})-(\\d{1,9})-(\\d{1,9})-(\\d{1,18})-(\\d{1,18})-(\\p{XDigit}{8})");

  private final Disk disk;
  private final DiskMonitor monitor;
  private final BackgroundSync backgroundSync;

  public PartFiles(Disk disk, DiskMonitor monitor, BackgroundSync backgroundSync) {
    this.backgroundSync = backgroundSync;
    this.monitor = monitor;
    this.disk = disk;
  }

  /** What the folder claims to hold. Files that are not ours are left alone. */
  List<Part> list() throws IOException {
    return disk.list(FOLDER).stream()
        .map(NAME::matcher)
        .filter(Matcher::matches)
        .map(PartFiles::parse)
        .toList();
  }

  /** Writing at the start begins a new file, since an old one may still be mapped. */
  public void write(Part part, long position, MemorySegment bytes) throws IOException {
    if (position == 0) {
      delete(part);
    }
    monitor.writePart(name(part), position, bytes);
  }

  /** Ends the writing of a part. If nobody is to wait for its fsync, that comes later. */
  public void finish(Part part, boolean needsFsync) throws IOException {
    if (needsFsync) {
      sync(part);
    } else {
      backgroundSync.syncLater(name(part));
    }
  }

  void sync(Part part) throws IOException {
    disk.sync(name(part));
  }

  public void read(Part part, long position, MemorySegment into) throws IOException {
    disk.read(name(part), position, into);
  }

  void delete(Part part) throws IOException {
    disk.delete(name(part));
  }

  /** As {@link Disk#revision}, with one number for all files that cannot be looked at. */
  long revision(Part part) {
    try {
      return disk.revision(name(part));
    } catch (IOException gone) {
      return Long.MIN_VALUE;
    }
  }

  /** Checks the file without mapping it. */
  void verify(Part part) throws IOException {
    CRC32C checksum = new CRC32C();
    expect(part, disk.size(name(part)), part.checksum());
    byte[] buffer = new byte[Chunking.DEFAULT.length(part, 0)];
    for (int chunk = 0; chunk < Chunking.DEFAULT.count(part); chunk++) {
      int length = Chunking.DEFAULT.length(part, chunk);
      read(part, Chunking.DEFAULT.start(chunk), MemorySegment.ofArray(buffer).asSlice(0, length));
      checksum.update(buffer, 0, length);
    }
    expect(part, part.bytes(), (int) checksum.getValue());
  }

  /** Reads nothing: each reader verifies the blocks that it uses. */
  MemorySegment map(Part part) throws IOException {
    MemorySegment bytes = disk.map(name(part));
    expect(part, bytes.byteSize(), part.checksum());
    return bytes;
  }

  private static void expect(Part part, long bytes, int checksum) throws Damaged {
    if (bytes != part.bytes() || checksum != part.checksum()) {
      throw new Damaged("it does not match its length and checksum");
    }
  }

  public static String name(Part part) {
    return FOLDER
        + "/"
        + part.table()
        + "-"
        + part.partition()
        + "-"
        + part.ordinal()
        + "-"
        + part.rows()
        + "-"
        + part.bytes()
        + "-"
        + HexFormat.of().toHexDigits(part.checksum());
  }

  private static Part parse(Matcher name) {
    return new Part(
        Long.parseLong(name.group(1)),
        Integer.parseInt(name.group(2)),
        Integer.parseInt(name.group(3)),
        Long.parseLong(name.group(4)),
        Long.parseLong(name.group(5)),
        HexFormat.fromHexDigits(name.group(6)));
  }

  /** The file was read, and is not the part. Other failures may pass, so they delete nothing. */
  static final class Damaged extends IOException {
    private static final long serialVersionUID = 1L;

    Damaged(String reason) {
      super(reason);
    }
  }
}
