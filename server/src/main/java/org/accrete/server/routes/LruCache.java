package org.accrete.server.routes;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;

/** A cache of the few values that were used last. Safe for any thread. */
final class LruCache<K, V> {
  private static final int CAPACITY = 32;

  private record Weighed<V>(V value, long bytes) {}

  private final LinkedHashMap<K, Weighed<V>> values = new LinkedHashMap<>();
  private final ToLongBiFunction<K, V> bytesOf;
  private final long mostBytes;

  LruCache() {
    this((_, _) -> 0, 0);
  }

  /** One that also keeps within so many bytes, unless its latest value alone takes more. */
  LruCache(ToLongBiFunction<K, V> bytesOf, long mostBytes) {
    this.bytesOf = bytesOf;
    this.mostBytes = mostBytes;
  }

  /** Two threads that miss at once may both compute. */
  V get(K key, Supplier<V> compute) {
    Weighed<V> found = find(key).orElseGet(() -> weigh(key, compute.get()));
    keep(key, found);
    return found.value();
  }

  void put(K key, V value) {
    keep(key, weigh(key, value));
  }

  private Weighed<V> weigh(K key, V value) {
    return new Weighed<>(value, bytesOf.applyAsLong(key, value));
  }

  private synchronized void keep(K key, Weighed<V> value) {
    values.putLast(key, value);
    while (values.size() > CAPACITY
        || (values.size() > 1
            && values.values().stream().mapToLong(Weighed::bytes).sum() > mostBytes)) {
      values.pollFirstEntry();
    }
  }

  synchronized void removeIf(Predicate<K> unwanted) {
    values.keySet().removeIf(unwanted);
  }

  private synchronized Optional<Weighed<V>> find(K key) {
    return Optional.ofNullable(values.get(key));
  }
}
