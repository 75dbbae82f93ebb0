package org.accrete.storage.download;

import java.io.IOException;
import java.lang.foreign.MemorySegment;

/** Where a {@link Download} puts its bytes. Its calls never overlap. */
interface DownloadSink {
  /** Off the agent's thread, in order of position, perhaps starting over. */
  void write(long position, MemorySegment bytes) throws IOException;

  /** Off the agent's thread, once everything is written and has matched its checksum. */
  void seal() throws IOException;

  /** Whether there is a damaged file of the part here, which other damaged bytes could mend. */
  default boolean hasDamagedFile() {
    return false;
  }

  /**
   * Off the agent's thread. Tries to make the part from that file and what has been written, and
   * says whether it is now ready for its seal.
   */
  default boolean mend() throws IOException {
    return false;
  }

  /** The last call, after a seal. */
  void arrived();

  /** The last call otherwise. */
  void failed(IOException cause);
}
