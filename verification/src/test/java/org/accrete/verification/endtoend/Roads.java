package org.accrete.verification.endtoend;

import java.io.IOException;
import java.util.List;

/** A graph small enough to solve by eye, with ids at both extremes, for {@code shortest-paths}. */
final class Roads {
  static final String EDGES =
      """
      1\t2\t7
      1\t3\t2
      3\t2\t1
      3\t2\t1
      2\t9223372036854775807\t4
      -9223372036854775808\t1\t1
      """;
  static final List<String> FROM_1 = List.of("1\t0", "2\t3", "3\t2", "9223372036854775807\t7");
  static final List<String> FROM_2 = List.of("2\t0", "9223372036854775807\t4");

  private Roads() {}

  /** Writes {@code roads/edge.facts}, and {@code roads/source.facts} with vertex 1. */
  static void write(Shell shell) throws IOException {
    shell.write("roads/edge.facts", EDGES);
    shell.write("roads/source.facts", "1\n");
  }
}
