package org.accrete.formats.common;

import java.util.function.Consumer;
import org.accrete.base.columns.RowBlock;

/** A piece of one file. It holds nothing open, and can be read any number of times. */
public interface Split {
  void read(Consumer<RowBlock> blocks);
}
