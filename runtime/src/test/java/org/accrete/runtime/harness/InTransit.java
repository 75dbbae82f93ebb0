package org.accrete.runtime.harness;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Everything that is on its way: frames, orders and writes of parts. Each has labels, by which a
 * test holds it back. Whatever is not held arrives in the order in which it was sent.
 */
final class InTransit {
  private record Item(Set<String> labels, Runnable arrival) {}

  private final List<Item> items = new ArrayList<>();
  private final Set<String> held = new HashSet<>();

  void add(Collection<String> labels, Runnable arrival) {
    items.add(new Item(Set.copyOf(labels), arrival));
  }

  void hold(String label) {
    held.add(label);
  }

  void release(String label) {
    if (!held.remove(label)) {
      throw new IllegalArgumentException("`" + label + "` is not being held");
    }
  }

  /** Lets the oldest item with this label arrive, although it is held. */
  void deliverOldest(String label) {
    Item oldest =
        items.stream().filter(item -> item.labels.contains(label)).findFirst().orElseThrow();
    items.remove(oldest);
    oldest.arrival.run();
  }

  void drop(String label) {
    items.removeIf(item -> item.labels.contains(label));
  }

  /** Delivers all that is not held, and says whether that was anything. */
  boolean deliver() {
    List<Item> due = items.stream().filter(this::isDue).toList();
    items.removeIf(this::isDue);
    due.forEach(item -> item.arrival.run());
    return !due.isEmpty();
  }

  private boolean isDue(Item item) {
    return Collections.disjoint(item.labels, held);
  }
}
