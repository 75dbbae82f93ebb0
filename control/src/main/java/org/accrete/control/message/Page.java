package org.accrete.control.message;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.accrete.core.wire.Footprint;

/** As much of a listing as goes into one reply, and at least one item. */
public record Page<T>(List<T> items, boolean more) {
  private static final long BYTES = 2 << 20;

  /** Takes no more from the listing than it needs. */
  public static <T> Page<T> firstOf(Stream<T> listing) {
    List<T> items = new ArrayList<>();
    Iterator<T> rest = listing.iterator();
    for (long bytes = 0; bytes < BYTES && rest.hasNext(); ) {
      items.add(rest.next());
      bytes += Footprint.upTo(BYTES, items.getLast());
    }
    return new Page<>(items, rest.hasNext());
  }
}
