package org.accrete.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.QueryStatus;
import org.accrete.client.api.SubmissionInfo;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the cluster remembers of the options that a query was given. */
@Timeout(180)
class SubmissionInfoTest {
  private static final ProgramText PROGRAM =
      new ProgramText(
          "q.dl",
          """
          .param least: number = 1
          .decl given(x: number, u: unsigned, f: float, s: symbol) .input given
          ?- given(x, _, _, s), x >= $least.
          """);

  @TempDir static Path root;

  private static InProcessCluster nodes;

  @BeforeAll
  static void start() throws Exception {
    nodes = new InProcessCluster(root, 1, ServerSettings.Encryption.OFF_LOOPBACK);
  }

  @AfterAll
  static void stop() {
    nodes.close();
  }

  @Test
  void anEndedQueryStillHasItsParametersAndFacts() throws Exception {
    List<String> facts = List.of("given(-1, 18446744073709551615, 0.5, \"a \\\"b\\\"\")");
    SubmissionInfo info = submit(facts);

    assertEquals(Map.of("least", "-3"), info.parameters());
    assertEquals(facts, info.facts());
    assertTrue(info.allFacts());
    assertEquals(PROGRAM.text(), info.source());
    assertNull(info.library());
  }

  @Test
  void manyFactsAreOnlyCounted() throws Exception {
    SubmissionInfo info =
        submit(IntStream.range(0, 2000).mapToObj("given(%d, 0, 0.5, \"\")"::formatted).toList());

    assertEquals(List.of(), info.facts());
    assertEquals(Map.of("given", 2000L), info.factRows());
    assertFalse(info.allFacts());
  }

  private static SubmissionInfo submit(List<String> facts) throws Exception {
    Map<String, Object> body =
        Map.of("program", PROGRAM, "facts", facts, "parameters", Map.of("least", "-3"));
    String id = nodes.post(0, "/api/v1/queries", body, QueryStatus.class).id();
    nodes.client().await(id, _ -> {});
    return nodes.get(0, "/api/v1/queries/" + id + "/submission", SubmissionInfo.class);
  }
}
