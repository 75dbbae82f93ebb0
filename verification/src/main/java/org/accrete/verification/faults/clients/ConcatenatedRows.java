package org.accrete.verification.faults.clients;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;

/** The rows that several loads gave one relation. */
record ConcatenatedRows(List<RowSource> parts) implements RowSource {
  /** One source for each relation. */
  static List<RowSource> byRelation(List<RowSource> sources) {
    return sources.stream()
        .collect(Collectors.groupingBy(source -> source.schema().relation()))
        .values()
        .stream()
        .<RowSource>map(ConcatenatedRows::new)
        .toList();
  }

  @Override
  public RelationSchema schema() {
    return parts.getFirst().schema();
  }

  @Override
  public int splits() {
    return parts.stream().mapToInt(RowSource::splits).sum();
  }

  @Override
  public void read(int split, Consumer<RowBlock> blocks) {
    int rest = split;
    for (RowSource part : parts) {
      if (rest < part.splits()) {
        part.read(rest, blocks);
        return;
      }
      rest -= part.splits();
    }
  }
}
