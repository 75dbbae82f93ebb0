package org.accrete.compiler.link;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DatasetMentionsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        ".input edge(dataset=\"box-1\")",
        ".input edge(dataset=/* \"test\" */ \"box-1\")",
        ".input edge(dataset // now\n = \"box-1@paper\")",
        "far(x) :- box_1.edge /* all */ (x, _).",
        "far(x) :- box_1_paper.edge(x, _).",
        "\"unclosed"
      })
  void theseMayReadIt(String program) {
    assertTrue(DatasetMentions.mayName(program, "box-1"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "// .input edge(dataset=\"box-1\")\n.input edge",
        ".input edge(dataset=\"box-10\")",
        "far(x) :- sandbox_1.edge(x, _)."
      })
  void theseDoNot(String program) {
    assertFalse(DatasetMentions.mayName(program, "box-1"));
  }
}
