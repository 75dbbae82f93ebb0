package org.accrete.control.state;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.accrete.base.table.Part;
import org.accrete.language.plan.Table;
import org.jspecify.annotations.Nullable;

/** Entries by kind, in the order of their keys. For one thread. */
public final class Catalogue {
  private final Map<Kind, NavigableMap<Key, Entry>> shelves = new EnumMap<>(Kind.class);
  private @Nullable Roster roster;

  public void apply(Edits edits) {
    edits.removals().forEach(this::remove);
    edits.puts().forEach(this::put);
  }

  public void put(Entry entry) {
    Key key = entry.key();
    changing(key).put(key, entry);
  }

  public void remove(Key key) {
    changing(key).remove(key);
  }

  public Edits everything() {
    return new Edits(
        shelves.values().stream().flatMap(shelf -> shelf.values().stream()).toList(), List.of());
  }

  public <T extends Entry> Optional<T> find(Class<T> type, long number) {
    return find(type, Key.of(Kind.of(type), number));
  }

  public <T extends Entry> Optional<T> find(Class<T> type, String name) {
    return find(type, Key.of(Kind.of(type), name));
  }

  private <T extends Entry> Optional<T> find(Class<T> type, Key key) {
    return Optional.ofNullable(type.cast(shelf(key.kind()).get(key)));
  }

  /** An entry that is known to exist. */
  public <T extends Entry> T get(Class<T> type, long number) {
    return find(type, number)
        .orElseThrow(() -> new IllegalStateException("no " + type.getSimpleName() + " " + number));
  }

  /** A copy, so the catalogue may change while it is read. */
  public <T extends Entry> List<T> all(Class<T> type) {
    return shelf(Kind.of(type)).values().stream().map(type::cast).toList();
  }

  /** The entries whose keys have this number, whatever their names. */
  public <T extends Entry> List<T> all(Class<T> type, long number) {
    Kind kind = Kind.of(type);
    return shelf(kind).subMap(Key.of(kind, number), Key.of(kind, number + 1)).values().stream()
        .map(type::cast)
        .toList();
  }

  public int count(Class<? extends Entry> type) {
    return shelf(Kind.of(type)).size();
  }

  public Epoch epoch() {
    return find(Epoch.class, 0).orElse(Epoch.NONE);
  }

  public Counters counters() {
    return find(Counters.class, 0).orElse(Counters.FIRST);
  }

  public boolean hasTable(long table) {
    return find(Contents.class, table).isPresent();
  }

  public List<Part> parts(long table) {
    return get(Contents.class, table).parts();
  }

  public Table table(long table) {
    return get(Description.class, table).table();
  }

  /** The same object until the epoch, a member or the placement changes. */
  public Roster roster() {
    if (roster == null) {
      roster = new Roster(epoch(), all(Member.class), all(Seats.class));
    }
    return roster;
  }

  private NavigableMap<Key, Entry> changing(Key key) {
    if (key.kind() == Kind.EPOCH || key.kind() == Kind.MEMBER || key.kind() == Kind.SEATS) {
      roster = null;
    }
    return shelf(key.kind());
  }

  private NavigableMap<Key, Entry> shelf(Kind kind) {
    return shelves.computeIfAbsent(kind, _ -> new TreeMap<>());
  }
}
