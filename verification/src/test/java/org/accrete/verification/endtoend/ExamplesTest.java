package org.accrete.verification.endtoend;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static org.junit.jupiter.api.parallel.ExecutionMode.SAME_THREAD;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.accrete.verification.PageExamples;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Follows every page as a reader would: its commands must succeed, and print what it shows. */
class ExamplesTest {
  private static final Path ROOT = Path.of("..");

  /** Puts first on the path a python3 that has what the examples import. */
  private static final String FIND_PYTHON =
      """
      for python in $(type -ap python3); do
        "$python" -c 'import h5py, matplotlib, pandas' 2>/dev/null && dirname "$python" && break
      done
      """;

  @TempDir static Path shared;

  @BeforeAll
  static void startTheSharedCluster() throws Exception {
    new Shell(shared).json("cluster start --dir cluster --nodes 1 --threads 2 --memory 1G");
  }

  @AfterAll
  static void stopTheSharedCluster() throws Exception {
    new Shell(shared).run("cluster stop");
  }

  static List<Path> pagesThatStartACluster() throws IOException {
    return pages(true);
  }

  static List<Path> otherPages() throws IOException {
    return pages(false);
  }

  @ParameterizedTest
  @MethodSource("pagesThatStartACluster")
  @Execution(CONCURRENT)
  void onItsOwnCluster(Path page, @TempDir Path folder) throws Exception {
    Shell shell = new Shell(folder);
    try {
      follow(page, shell);
    } finally {
      shell.run("cluster stop");
    }
  }

  @ParameterizedTest
  @MethodSource("otherPages")
  @Execution(SAME_THREAD)
  void onTheSharedCluster(Path page, @TempDir Path folder) throws Exception {
    Shell shell = new Shell(folder).with("ACCRETE_CLUSTER", shared.resolve("cluster").toString());
    try {
      follow(page, shell);
    } finally {
      for (JsonNode dataset : shell.json("datasets").get("datasets")) {
        shell.json("drop " + dataset.get("name").asText());
      }
    }
  }

  private static List<Path> pages(boolean startACluster) throws IOException {
    List<Path> pages = new ArrayList<>();
    for (Path page : PageExamples.pages(ROOT)) {
      String script = PageExamples.of(page).script();
      if (!script.isEmpty() && script.contains("accrete cluster start") == startACluster) {
        pages.add(page);
      }
    }
    return pages;
  }

  private static void follow(Path page, Shell shell) throws Exception {
    PageExamples examples = PageExamples.of(page);
    for (Map.Entry<String, String> file : examples.files().entrySet()) {
      shell.write(file.getKey(), file.getValue());
    }
    String script = examples.script();
    if (script.contains("python3")) {
      String folder = shell.script(FIND_PYTHON).out().strip();
      assumeTrue(
          !folder.isEmpty(),
          "the examples that use Python are not run: install h5py, matplotlib and pandas");
      script = "PATH=" + folder + ":$PATH\n" + script;
    }
    Path sources = ROOT.toRealPath();
    Shell.Result run =
        shell
            .with("SOURCES", sources.toString())
            .with("PYTHONPATH", sources.resolve("clients/python").toString())
            .script(script);

    String[] printed = run.expect(0).out().split(PageExamples.OUTPUT_SHOWN, -1);
    List<String> shown = examples.outputs();
    assertEquals(shown.size() + 1, printed.length);
    for (int i = 0; i < shown.size(); i++) {
      assertTrue(
          matches(shown.get(i), printed[i]),
          "%s shows%n%sbut the commands print%n%s".formatted(page, shown.get(i), printed[i]));
    }
  }

  /** A page shows the last lines that were printed; or, if it has any "...", some pieces. */
  private static boolean matches(String shown, String printed) {
    if (!shown.contains("...")) {
      return ("\n" + printed).endsWith("\n" + shown);
    }
    String pieces =
        Stream.of(shown.split("\\.\\.\\.|\n", -1))
            .map(piece -> Pattern.quote(piece.strip()))
            .collect(joining(")(?>.*?", "(?s)(?>.*?", ")"));
    return Pattern.compile(pieces).matcher(printed).lookingAt();
  }
}
