package org.accrete.formats.common;

import java.io.IOException;
import org.accrete.core.columns.RowBlock;

/** Writes rows to a stream in some format. */
public interface RowEncoder {
  /** Safe for any thread. */
  void write(RowBlock block) throws IOException;

  /** Writes whatever follows the last row, and leaves the stream open. */
  void finish() throws IOException;
}
