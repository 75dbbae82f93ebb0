package org.accrete.server.routes;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.function.Supplier;

/** A cache of the few values that were used last. Safe for any thread. */
final class LruCache<K, V> {
  private static final int CAPACITY = 32;

  private final LinkedHashMap<K, V> values = new LinkedHashMap<>();

  /** Two threads that miss at once may both compute. */
  V get(K key, Supplier<V> compute) {
    V value = find(key).orElseGet(compute);
    put(key, value);
    return value;
  }

  synchronized void put(K key, V value) {
    values.putLast(key, value);
    if (values.size() > CAPACITY) {
      values.pollFirstEntry();
    }
  }

  private synchronized Optional<V> find(K key) {
    return Optional.ofNullable(values.get(key));
  }
}
