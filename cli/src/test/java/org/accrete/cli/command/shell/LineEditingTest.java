package org.accrete.cli.command.shell;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.accrete.client.api.Schema;
import org.accrete.core.rows.RelationSchema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LineEditingTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "halo",
        "a(1).",
        ".decl a(x: number)",
        ".include \"lineage\"",
        "\\use a",
        ".comp A { a(x) :- b(x). }",
        "a(x) :- b(x)\n",
        "a(\"never closed"
      })
  void enterEndsThese(String entry) {
    assertTrue(EntryParser.isComplete(entry + "\n", true));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a(1)",
        "a(x) :-",
        "a(x) :- b(x), x > 0.5",
        "?- a(x)",
        ".decl a(x: number,",
        ".comp A { a(1).",
        ".error \"no\"",
        "/* more",
        "/* more\n"
      })
  void enterContinuesThese(String entry) {
    assertFalse(EntryParser.isComplete(entry + "\n", true));
  }

  @Test
  void completionFollowsThePlace() {
    assertEquals(List.of("halo"), words("?- ha"));
    assertEquals(List.of("id:", "mass:"), words("?- halo(id: h, m"));
    assertEquals(List.of("sky"), words("\\use s"));
    assertTrue(words("?- halo(h, m), x = lo").contains("log10"));
    assertTrue(words(".include \"lin").contains("lineage"));
    assertTrue(words("\\s").contains("\\save"));
  }

  private static List<String> words(String before) {
    return NameCompleter.words(
        before, List.of(Schema.of(RelationSchema.ofNumbers("halo", "id", "mass"))), List.of("sky"));
  }
}
