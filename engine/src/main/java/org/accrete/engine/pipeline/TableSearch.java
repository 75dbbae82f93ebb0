package org.accrete.engine.pipeline;

import java.util.Arrays;
import java.util.List;
import org.accrete.base.columns.Type;
import org.accrete.base.table.Key;
import org.accrete.base.table.TableFile;
import org.jspecify.annotations.Nullable;

/** Looks up a vector's keys in a partition's part of a table. */
final class TableSearch {
  /** For each row, the group with its key, or {@link TableFile#ABSENT}. */
  final int[] groups;

  private final long table;
  private final Vector vector;
  private final Key key;
  private final long[][] keys;
  private final long[] hashes;

  TableSearch(long table, List<Integer> keyRegisters, List<Type> registerTypes, Vector vector) {
    this.table = table;
    this.vector = vector;
    key = new Key(registerTypes, keyRegisters);
    keys = vector.select(keyRegisters);
    hashes = new long[vector.capacity];
    groups = new int[vector.capacity];
  }

  /** Fills {@link #groups}, and returns the file that they are in. */
  @Nullable TableFile run(Site site) {
    TableFile file = site.index(table);
    if (file == null) {
      Arrays.fill(groups, 0, vector.rows, TableFile.ABSENT);
    } else {
      key.hashAll(vector.registers, vector.rows, hashes);
      file.find(keys, hashes, vector.rows, groups);
    }
    return file;
  }
}
