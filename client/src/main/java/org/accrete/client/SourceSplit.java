package org.accrete.client;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.RowSource;

/** One of a source's splits: the unit in which files are shared out among threads. */
public record SourceSplit(RowSource source, int number) {
  public static List<SourceSplit> allOf(List<RowSource> sources) {
    return sources.stream()
        .flatMap(
            source -> IntStream.range(0, source.splits()).mapToObj(n -> new SourceSplit(source, n)))
        .toList();
  }

  public String relation() {
    return source.schema().relation();
  }

  public void read(Consumer<RowBlock> blocks) {
    source.read(number, blocks);
  }
}
