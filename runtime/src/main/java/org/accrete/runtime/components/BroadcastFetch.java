package org.accrete.runtime.components;

import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Function;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.table.Part;
import org.accrete.core.table.TableFile;

/**
 * Gets all the parts of a table that every node reads. Each node begins at its own place in the
 * table, or all would ask the same few holders at once.
 */
final class BroadcastFetch {
  /** Enough to keep the links busy past a few slow holders. Each is a request to look after. */
  static final int MOST_ASKED = 128;

  private final Queue<Part> missing;

  /** They are held, since storage soon deletes its spare copies. */
  private final List<TableFile> files = new ArrayList<>();

  /** The {@code start} is a fraction of the table. */
  BroadcastFetch(List<Part> parts, double start) {
    List<Part> inTurn = new ArrayList<>(parts);
    Collections.rotate(inTurn, -(int) (start * parts.size()));
    missing = new ArrayDeque<>(inTurn);
  }

  /** Asks for the next parts, and says whether all have arrived. */
  boolean advance(Function<Part, Optional<MemorySegment>> open) {
    int asked = 0;
    for (Iterator<Part> next = missing.iterator(); next.hasNext() && asked < MOST_ASKED; ) {
      Part part = next.next();
      Optional<MemorySegment> bytes = open.apply(part);
      if (bytes.isPresent()) {
        files.add(TableFile.open(part, bytes.get(), new SymbolDictionary()));
        next.remove();
      } else {
        asked++;
      }
    }
    return missing.isEmpty();
  }

  /** Those that have come since the last call, in any order. */
  List<TableFile> takeArrived() {
    List<TableFile> taken = List.copyOf(files);
    files.clear();
    return taken;
  }
}
