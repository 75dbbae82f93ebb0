package org.accrete.core.env;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;

/**
 * The seam to one node's files, named {@code folder/file}. Safe for any thread; calls may block.
 *
 * <p>A power cut may undo, in whole or in part, whatever was done to a file since its last {@link
 * #sync}: its creation, any write, its deletion.
 */
public interface Disk {
  /** Creates the file and its folder if need be. Bytes that were skipped read as zeros. */
  void write(String name, long position, MemorySegment bytes) throws IOException;

  /** As {@link #write}, but past the system's cache where it can. It still needs a sync. */
  default void writeUncached(String name, long position, MemorySegment bytes) throws IOException {
    write(name, position, bytes);
  }

  /** Whether this node's files will soon be too many for the system's cache. */
  default boolean isCacheShort() {
    return false;
  }

  /** Makes the file's name and contents survive a power cut. */
  void sync(String name) throws IOException;

  /** Fills the whole of {@code into}, or throws. */
  void read(String name, long position, MemorySegment into) throws IOException;

  /**
   * As {@link #read}, but from the device. The system's cache may hold good bytes that have rotted
   * there, or that never got there.
   */
  void readUncached(String name, long position, MemorySegment into) throws IOException;

  /**
   * Renames a file, and replaces any other of that name in the same step. Until the new name is
   * synced, a power cut may undo that.
   */
  void rename(String from, String to) throws IOException;

  /**
   * The whole file, which must not be written again, as native memory. That stays valid while it is
   * reachable, even if the file is deleted.
   */
  MemorySegment map(String name) throws IOException;

  long size(String name) throws IOException;

  /** How much more may be written. It never waits for the disk. */
  long freeBytes() throws IOException;

  /** How much this node's files take. It never waits for the disk. */
  long usedBytes();

  /** Whether the files take more than the operator's limit leaves them, since the log has grown. */
  default boolean isOverLimit() {
    return false;
  }

  /** A number that changes when any program writes to the file. It never waits for the disk. */
  long revision(String name) throws IOException;

  /** Does nothing if there is no such file. */
  void delete(String name) throws IOException;

  /** The full names of a folder's files, sorted; none if there is no such folder. */
  List<String> list(String folder) throws IOException;
}
