package org.accrete.storage.download;

import java.io.IOException;
import java.lang.foreign.MemorySegment;

/** Where a {@link Download} puts its bytes. Its calls never overlap. */
interface DownloadSink {
  /** Off the agent's thread, in order of position, perhaps starting over. */
  void write(long position, MemorySegment bytes) throws IOException;

  /** Off the agent's thread, once everything is written and has matched its checksum. */
  void seal() throws IOException;

  /** The last call, after a seal. */
  void arrived();

  /** The last call otherwise. */
  void failed(IOException cause);
}
