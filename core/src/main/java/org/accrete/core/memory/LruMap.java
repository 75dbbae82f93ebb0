package org.accrete.core.memory;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * Keeps the values that were used last, within so many bytes. The very last is kept whatever its
 * size. Safe for any thread.
 */
public final class LruMap<K, V> {
  private record Sized<V>(V value, long bytes) {}

  private final SequencedMap<K, Sized<V>> entries = new LinkedHashMap<>(16, 0.75f, true);
  private final long mostBytes;
  private long bytes;

  public LruMap(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  public synchronized Optional<V> find(K key) {
    return Optional.ofNullable(entries.get(key)).map(Sized::value);
  }

  /** {@code entryBytes} is about what the key and the value take together. */
  public synchronized void put(K key, V value, long entryBytes) {
    remove(key);
    entries.put(key, new Sized<>(value, entryBytes));
    bytes += entryBytes;
    while (bytes > mostBytes && entries.size() > 1) {
      bytes -= entries.pollFirstEntry().getValue().bytes;
    }
  }

  public synchronized void remove(K key) {
    Sized<V> old = entries.remove(key);
    bytes -= old == null ? 0 : old.bytes;
  }
}
