package org.accrete.core.table;

import java.util.List;
import java.util.stream.IntStream;
import org.accrete.core.columns.Type;

/**
 * The columns of a run, and those by which it is ordered and can be probed.
 *
 * @param key if it is empty, all rows are one group
 */
public record RunSchema(List<Type> types, List<Integer> key) {
  public int width() {
    return types.size();
  }

  /** The columns that are not in the key, from left to right. */
  List<Integer> values() {
    return IntStream.range(0, width()).filter(column -> !key.contains(column)).boxed().toList();
  }

  /** Whether the key is one column that can be computed back from its hash. */
  boolean hashIdentifiesKey() {
    return key.size() == 1 && types.get(key.getFirst()) != Type.SYMBOL;
  }

  /** The key's columns alone, in the key's order. */
  RunSchema ofKey() {
    return new RunSchema(
        key.stream().map(types::get).toList(), IntStream.range(0, key.size()).boxed().toList());
  }
}
