package org.accrete.control.message;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.accrete.core.wire.Footprint;

/**
 * As much of a listing as the asker has room for, which may be nothing.
 *
 * @param nextBytes what the first item that was left out takes on the heap; 0 if there is none
 */
public record Page<T>(List<T> items, long nextBytes) {
  /** A first page, for which the asker has reserved nothing. */
  public static final long FIRST_BYTES = 128 << 10;

  /** Takes no more from the listing than it needs. */
  public static <T> Page<T> of(Stream<T> listing, long mostBytes) {
    List<T> items = new ArrayList<>();
    long bytes = 0;
    for (Iterator<T> rest = listing.iterator(); rest.hasNext(); ) {
      T next = rest.next();
      long nextBytes = Footprint.of(next);
      bytes += nextBytes;
      if (bytes > mostBytes) {
        return new Page<>(items, nextBytes);
      }
      items.add(next);
    }
    return new Page<>(items, 0);
  }
}
