package org.accrete.core.table;

import java.util.Set;
import java.util.stream.Collectors;

/** Columns of a table that a reader promises not to touch, so that nobody need check them. */
public record Unread(Set<Integer> columns) {
  public static final Unread NONE = new Unread(Set.of());

  /** What neither of two readers touches. */
  public Unread and(Unread other) {
    return new Unread(columns.stream().filter(other::has).collect(Collectors.toSet()));
  }

  public boolean has(int column) {
    return columns.contains(column);
  }

  public boolean hasAll(Unread other) {
    return columns.containsAll(other.columns);
  }
}
