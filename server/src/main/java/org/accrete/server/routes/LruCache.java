package org.accrete.server.routes;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** A cache of the few values that were used last. Safe for any thread. */
final class LruCache<K, V> {
  private static final int CAPACITY = 32;

  private final LinkedHashMap<K, V> values = new LinkedHashMap<>();
  private final ToLongFunction<K> bytesOf;
  private final long mostBytes;

  LruCache() {
    this(_ -> 0, 0);
  }

  /** One that also keeps within so many bytes, unless its latest value alone takes more. */
  LruCache(ToLongFunction<K> bytesOf, long mostBytes) {
    this.bytesOf = bytesOf;
    this.mostBytes = mostBytes;
  }

  /** Two threads that miss at once may both compute. */
  V get(K key, Supplier<V> compute) {
    V value = find(key).orElseGet(compute);
    put(key, value);
    return value;
  }

  synchronized void put(K key, V value) {
    values.putLast(key, value);
    while (values.size() > CAPACITY
        || (values.size() > 1 && values.keySet().stream().mapToLong(bytesOf).sum() > mostBytes)) {
      values.pollFirstEntry();
    }
  }

  synchronized void removeIf(Predicate<K> unwanted) {
    values.keySet().removeIf(unwanted);
  }

  private synchronized Optional<V> find(K key) {
    return Optional.ofNullable(values.get(key));
  }
}
