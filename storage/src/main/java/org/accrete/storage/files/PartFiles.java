package org.accrete.storage.files;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.accrete.core.env.Disk;
import org.accrete.core.storage.TemporaryRuns;
import org.accrete.core.table.BlockMender;
import org.accrete.core.table.Part;
import org.accrete.storage.manifest.Protection;
import org.accrete.storage.message.Chunking;

/**
 * Parts as files. Every method waits for the disk.
 *
 * <p>A file's name spells out its whole {@link Part}, length and checksum included, and nothing is
 * trusted until it has been checked against that name. A part is written as a <i>draft</i> under
 * another name, so a write that fails, or is given up, never harms the file that was there before.
 * Each file has a {@link ParityFile} of the same name in another folder.
 */
public final class PartFiles {
  private static final String FOLDER = "parts";
  private static final String PARITY_FOLDER = "parity";
  private static final Pattern NAME =
      Pattern.compile(FOLDER + "/(\\d+)-(\\d+)-(\\d+)-(\\d+)-(\\d+)-(\\p{XDigit}{8})");

  private static final String DRAFT = ".new";
  private static final String RENEWED = ".renewed";
  private static final long UNKNOWN_REVISION = Long.MIN_VALUE;
  private static final int CHECK_BYTES = Chunking.DEFAULT.chunkBytes();
  private static final int SECTOR_BYTES = 4096;

  /** A read or a write. */
  interface Access {
    void at(String name, long position, MemorySegment bytes) throws IOException;
  }

  private final Disk disk;
  private final DiskMonitor monitor;
  private final BackgroundSync backgroundSync;
  private final String unnamedPrefix;
  private final AtomicLong unnamedDrafts = new AtomicLong();

  /** The {@code process} tells this process's drafts from those that an earlier one left. */
  public PartFiles(Disk disk, DiskMonitor monitor, BackgroundSync backgroundSync, long process) {
    unnamedPrefix = FOLDER + "/unnamed-" + Long.toHexString(process) + "-";
    this.backgroundSync = backgroundSync;
    this.monitor = monitor;
    this.disk = disk;
  }

  /** What one copy takes, with its parity. */
  public static long bytesOnDisk(Part part) {
    return part.bytes() + ParityFile.bytes(part);
  }

  /** What the folder claims to hold. Files that are not ours are left alone. */
  List<Part> list() throws IOException {
    return disk.list(FOLDER).stream().flatMap(name -> partNamed(name).stream()).toList();
  }

  /** Deletes the drafts that an earlier process left, and the parity of files that are gone. */
  void deleteLeftovers() throws IOException {
    Set<String> parities = new TreeSet<>(disk.list(PARITY_FOLDER));
    for (String name : disk.list(FOLDER)) {
      if (name.endsWith(DRAFT) && !name.startsWith(unnamedPrefix)) {
        deleteLeftover(name);
      } else {
        parities.remove(parityOf(name));
      }
    }
    parities.forEach(this::deleteLeftover);
  }

  /** Deletes a file that nothing needs, if the disk allows. */
  public void deleteLeftover(String name) {
    try {
      disk.delete(name);
    } catch (IOException refused) {
      // It only takes room, and the next process will find it.
    }
  }

  /** A name for the draft of a part whose length and checksum are not known yet. */
  public String newUnnamed() {
    return unnamedPrefix + unnamedDrafts.getAndIncrement() + DRAFT;
  }

  public boolean tryWriteUnnamed(String name, long position, MemorySegment bytes) {
    try {
      monitor.writePart(name, position, bytes);
      return true;
    } catch (IOException refused) {
      return false;
    }
  }

  /** Maps the first so many bytes. A write that was refused may have left more. */
  public MemorySegment mapUnnamed(String name, long length) throws IOException {
    MemorySegment bytes = disk.map(name);
    expect(bytes.byteSize() >= length);
    return bytes.asSlice(0, length);
  }

  /** Makes an unnamed draft the part's draft. */
  public void adopt(String unnamed, Part part) throws IOException {
    deleteDraft(part);
    monitor.rename(unnamed, draft(part));
  }

  /** Writes to the part's draft. Writing at the start begins a new one. */
  public void write(Part part, long position, MemorySegment bytes) throws IOException {
    if (position == 0) {
      deleteDraft(part);
    }
    if (TemporaryRuns.contains(part)) {
      // It is only a checkpoint, so others should not give way to it.
      monitor.write(draft(part), position, bytes);
    } else {
      monitor.writePart(draft(part), position, bytes);
    }
  }

  /**
   * Refuses to go on with a copy that nobody waits for, if its rest would leave under a twentieth
   * of the disk. The disk itself must not refuse, since the leader would then fail queries.
   */
  public void requireRoomToSpare(Part part, long writtenBytes) throws IOException {
    long freeBytes = disk.freeBytes();
    if (freeBytes - (bytesOnDisk(part) - writtenBytes) < freeBytes / 20 + disk.usedBytes() / 20) {
      throw new IOException("the disk has no room to spare");
    }
  }

  /**
   * Makes the draft the part's file. If nobody is to wait for its fsync, that comes later. Nobody
   * waits for that of its parity, which is made again after a power cut.
   */
  public void finish(Part part, Protection protection) throws IOException {
    if (protection == Protection.FSYNC_AND_PARITY) {
      expect(writeParity(part, draft(part), parityOf(draft(part)), monitor::writePart));
    }
    install(part, protection);
  }

  /**
   * Begins a draft that will be written in whole chunks, unless the part is small or needs no
   * parity. It keeps out of the page cache as far as {@code reading} allows.
   */
  public Optional<StreamedDraft> stream(
      Part part, Protection protection, Chunking chunking, StreamedDraft.Reading reading)
      throws IOException {
    if (protection != Protection.FSYNC_AND_PARITY || !StreamedDraft.suits(part, chunking)) {
      return Optional.empty();
    }
    deleteDraft(part);
    return Optional.of(new StreamedDraft(this, monitor, part, reading.staysOutOfCache(disk)));
  }

  /** As {@link #finish}, for a draft that has any parity that it needs. */
  void install(Part part, Protection protection) throws IOException {
    // The files that these replace may be all that a power cut would leave of the part.
    boolean replaces = revision(part) != UNKNOWN_REVISION;
    if (replaces) {
      monitor.sync(draft(part));
    }
    if (protection == Protection.FSYNC_AND_PARITY) {
      if (replaces) {
        monitor.sync(parityOf(draft(part)));
      }
      monitor.rename(parityOf(draft(part)), parityOf(name(part)));
      backgroundSync.syncLater(parityOf(name(part)));
    }
    monitor.rename(draft(part), name(part));
    if (protection == Protection.NONE) {
      backgroundSync.syncLater(name(part));
    } else {
      sync(part);
    }
  }

  /**
   * Gives a good file its parity, if that is missing or damaged. The next check tries again. It is
   * a new file, since writing into a page that cannot be read gives an error that stops the node.
   */
  private void renewParity(Part part) {
    String parity = parityOf(name(part));
    String renewed = parity + RENEWED;
    try {
      if (!hasSoundParity(part) && disk.freeBytes() >= ParityFile.bytes(part)) {
        expect(writeParity(part, name(part), renewed, disk::write));
        disk.rename(renewed, parity);
        backgroundSync.syncLater(parity);
      }
    } catch (IOException refused) {
      // The file is a copy all the same.
      deleteLeftover(renewed);
    }
  }

  private boolean hasSoundParity(Part part) {
    try {
      return ParityFile.isSound(
          part, (at, into) -> disk.readUncached(parityOf(name(part)), at, into));
    } catch (IOException missingOrUnreadable) {
      return false;
    }
  }

  private boolean writeParity(Part part, String name, String parity, Access writer)
      throws IOException {
    return ParityFile.write(
        part, (at, into) -> disk.read(name, at, into), (at, bytes) -> writer.at(parity, at, bytes));
  }

  /**
   * Tries to make a good draft from the part's damaged file, its parity and whatever the draft
   * holds now. Says whether it did.
   */
  public boolean mend(Part part) throws IOException {
    BlockMender.Copy draft = (at, into) -> salvage(draft(part), at, into);
    BlockMender.Copy file = (at, into) -> salvage(name(part), at, into);
    BlockMender.Copy parity = (at, into) -> salvage(parityOf(name(part)), at, into);
    BlockMender.Output output = (at, bytes) -> monitor.writePart(draft(part), at, bytes);
    ParityFile.mend(part, draft, file, parity, output);
    boolean mended = matches(part, draft(part), disk::read);
    if (!mended && BlockMender.mend(part, List.of(draft, file), output)) {
      // Fewer pages are bad now, so their parity may be enough for the rest.
      ParityFile.mend(part, draft, file, parity, output);
      mended = matches(part, draft(part), disk::read);
    }
    mended = mended && BlockMender.confirm(part, draft);
    if (!mended) {
      deleteDraft(part);
    }
    return mended;
  }

  /** Reads what is left of a damaged file, with zeros for the rest. */
  public void salvage(Part part, long position, MemorySegment into) {
    salvage(name(part), position, into);
  }

  private void salvage(String name, long position, MemorySegment into) {
    into.fill((byte) 0);
    try {
      long end = Math.min(disk.size(name), position + into.byteSize());
      if (position < end && !tryRead(name, position, into.asSlice(0, end - position))) {
        for (long at = position, next; at < end; at = next) {
          next = Math.min(end, (at / SECTOR_BYTES + 1) * SECTOR_BYTES);
          tryRead(name, at, into.asSlice(at - position, next - at));
        }
      }
    } catch (IOException gone) {
      // Nothing is left of it.
    }
  }

  private boolean tryRead(String name, long position, MemorySegment into) {
    try {
      disk.read(name, position, into);
      return true;
    } catch (IOException unreadable) {
      return false;
    }
  }

  long draftBytes(Part part) throws IOException {
    return disk.size(draft(part));
  }

  void deleteDraft(Part part) throws IOException {
    monitor.delete(draft(part));
    monitor.delete(parityOf(draft(part)));
  }

  void sync(Part part) throws IOException {
    monitor.sync(name(part));
  }

  public void read(Part part, long position, MemorySegment into) throws IOException {
    disk.read(name(part), position, into);
  }

  public void readUncached(Part part, long position, MemorySegment into) throws IOException {
    disk.readUncached(name(part), position, into);
  }

  void delete(Part part) throws IOException {
    deleteParity(part);
    disk.delete(name(part));
  }

  void deleteParity(Part part) throws IOException {
    disk.delete(parityOf(name(part)));
  }

  /** As {@link Disk#revision}, with one number for all files that cannot be looked at. */
  public long revision(Part part) {
    try {
      return disk.revision(name(part));
    } catch (IOException gone) {
      return UNKNOWN_REVISION;
    }
  }

  /** Checks what the device holds of the file, and of its parity. */
  void verify(Part part) throws IOException {
    expect(matches(part, name(part), disk::readUncached));
    renewParity(part);
  }

  /** Checks the file as its readers see it. */
  void verifyCached(Part part) throws IOException {
    expect(matches(part, name(part), disk::read));
  }

  /** Reads nothing: each reader verifies the blocks that it uses. */
  MemorySegment map(Part part) throws IOException {
    MemorySegment bytes = disk.map(name(part));
    expect(bytes.byteSize() == part.bytes());
    return bytes;
  }

  private boolean matches(Part part, String name, Access reader) throws IOException {
    if (disk.size(name) != part.bytes()) {
      return false;
    }
    CRC32C checksum = new CRC32C();
    byte[] buffer = new byte[(int) Math.min(CHECK_BYTES, part.bytes())];
    for (long at = 0; at < part.bytes(); at += buffer.length) {
      int length = (int) Math.min(buffer.length, part.bytes() - at);
      reader.at(name, at, MemorySegment.ofArray(buffer).asSlice(0, length));
      checksum.update(buffer, 0, length);
    }
    return (int) checksum.getValue() == part.checksum();
  }

  static void expect(boolean matches) throws Damaged {
    if (!matches) {
      throw new Damaged("it does not match its length and checksum");
    }
  }

  public static long bytesWithParity(Part part) {
    return part.bytes() + ParityFile.bytes(part);
  }

  public static String parityOf(String name) {
    return PARITY_FOLDER + name.substring(FOLDER.length());
  }

  static String draft(Part part) {
    return name(part) + DRAFT;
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

  public static Optional<Part> partNamed(String file) {
    return Optional.of(NAME.matcher(file)).filter(Matcher::matches).flatMap(PartFiles::parse);
  }

  private static Optional<Part> parse(Matcher name) {
    try {
      return Optional.of(
          new Part(
              Long.parseLong(name.group(1)),
              Integer.parseInt(name.group(2)),
              Integer.parseInt(name.group(3)),
              Long.parseLong(name.group(4)),
              Long.parseLong(name.group(5)),
              HexFormat.fromHexDigits(name.group(6))));
    } catch (NumberFormatException tooLargeToBeOurs) {
      return Optional.empty();
    }
  }

  /** The file was read, and is not the part. Other failures may pass. */
  static final class Damaged extends IOException {
    private static final long serialVersionUID = 1L;

    Damaged(String reason) {
      super(reason);
    }
  }
}
