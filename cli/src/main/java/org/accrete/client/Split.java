package org.accrete.client;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.accrete.base.columns.RowBlock;
import org.accrete.base.rows.RowSource;

/** One of a source's splits: the unit in which files are shared out among threads. */
public record Split(RowSource source, int number) {
  public static List<Split> allOf(List<RowSource> sources) {
    return sources.stream()
        .flatMap(source -> IntStream.range(0, source.splits()).mapToObj(n -> new Split(source, n)))
        .toList();
  }

  public String relation() {
    return source.heading().relation();
  }

  public void read(Consumer<RowBlock> blocks) {
    source.read(number, blocks);
  }
}
