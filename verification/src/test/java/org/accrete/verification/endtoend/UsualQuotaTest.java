package org.accrete.verification.endtoend;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One command spills 270 million facts, on three cores, before {@link Shell} takes it for hung. So
 * {@code bin/test} gives it cores of its own.
 */
@Tag("alone")
class UsualQuotaTest {
  @Test
  void anEndlessRecursionStopsAtTheUsualQuotaAndHarmsNoNode(@TempDir Path folder) throws Exception {
    Shell shell = new Shell(folder);
    Roads.write(shell);
    try {
      shell.json("cluster start --dir cluster --nodes 1 --threads 2 --memory 256M");
      shell.write(
          "endless.dl",
          """
          .decl tree(node: number)
          .output tree
          tree(1).
          tree((x * 8 + i) % 1000000000039) :- tree(x), i = range(0, 8).
          """);
      shell.run("query endless.dl").expect(1, "relation tree grew", "quota");
      shell.json("load roads --schema shortest-paths -F roads");
      shell.json("query shortest-paths --dataset roads -D out");
      assertEquals(Roads.FROM_1, shell.sortedLines("out/distance.csv"));
    } finally {
      shell.run("cluster stop");
    }
  }
}
