package org.accrete.control.query;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.compiler.link.IncludedFiles;
import org.accrete.compiler.link.LibrarySources;
import org.accrete.compiler.link.LinkOptions;
import org.accrete.compiler.link.Linker;
import org.accrete.control.api.Invocation;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Recipe;
import org.accrete.core.rows.RelationSchema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recipe that was stored without its lookups gets them from its text. */
class RecipeLookupsTest {
  private static final String ALLOWED =
      " .decl p(x: number) .output p p(x) :- e(id: x), !banned(x).";
  private static final Recipe.Lookup FOUND = new Recipe.Lookup("box", "e", true, List.of("id"));

  @ParameterizedTest
  @ValueSource(strings = {"", ".input banned banned(0)."})
  void anInputThatWasDoneWithoutIsAwaitedInEveryDataSet(String input) {
    String text = ".decl banned(x: number) " + input + ALLOWED;
    assertEquals(Set.of(FOUND, missing("box")), lookups(text, "box"));
    assertEquals(Set.of(FOUND, missing("box"), missing("more")), lookups(text, "box", "more"));
  }

  @Test
  void whatIsDerivedOrNotNeededIsNotAwaited() {
    String text = ".decl banned, idle, unread(x: number) banned(0). idle(x) :- unread(x).";
    assertEquals(Set.of(FOUND), lookups(text + ALLOWED, "box"));
  }

  @Test
  void aProgramThatNoLongerCompilesAwaitsNothing() {
    assertEquals(Set.of(), lookups(".decl p(x: number) .output p p(x) :- e(y).", "box"));
  }

  @Test
  void whatAnEarlierReleaseMisreadIsDoubted() {
    String head = ".decl p(x: number) .output p p(x) :- ";
    String component =
        " .comp C { .decl e, s(x: number) .input e .input s(snapshots_of=\"e\") } .init c = C";
    assertEquals(Optional.empty(), completed(head + "e(x).", "box").doubt());
    String only = "s(x). .decl e, s(x: number) .input e .input s(snapshots_of=\"e\") .only p";
    for (String body : List.of("e(y).", "c.s(x)." + component, only)) {
      assertEquals(Optional.of(EarlierFaults.REASON), completed(head + body, "box").doubt());
    }
  }

  @Test
  void soIsATextThatNowMeansSomethingElse() {
    String rule = ".decl p(x: number) .output p p(1). ";
    assertEquals(Optional.empty(), completed(rule + "// one\r\np(2).", "box").doubt());
    Optional<String> doubt = Optional.of(EarlierFaults.REASON);
    assertEquals(doubt, completed(rule + "// one\rp(2).", "box").doubt());
    String prefixed = rule + ".decl a_b.e(x: number) p(x) :- a_b.e(x).";
    assertEquals(Optional.empty(), completed(prefixed, "box", "a_b").doubt());
    assertEquals(doubt, completed(prefixed, "a@b", "a_b").doubt());
  }

  @Test
  void aTextThatIsItselfFaultyIsNeverRunAgain() {
    String rule = ".decl p(x: symbol) .output p ";
    assertFalse(completed(rule + "p(\"a\"). // \uFFFD", "box").hasFaultyText());
    assertTrue(completed(rule + "p(\"\uFFFD\").", "box").hasFaultyText());
    assertFalse(completed(".include \"lineage\"", "box").hasFaultyText());
    assertTrue(completed(".include \"mergers\"", "box").hasFaultyText());
    String named = ".decl e(id: number) .input e(dataset=\"box\") .output e";
    assertFalse(completed("", named, Map.of("e", "box"), "box", "more").hasFaultyText());
    assertTrue(completed("", named, Map.of("e", "more"), "box", "more").hasFaultyText());
  }

  @Test
  void anEditedPartIsNotReplacedByTheLibrarys() {
    String part = "parts/merger-classes";
    String edited = LibrarySources.text(part).orElseThrow().replace("0.25", "0.5");
    for (boolean isEdited : List.of(false, true)) {
      String text =
          Linker.include(
              "mergers.dl",
              LibrarySources.text("mergers").orElseThrow(),
              path -> Optional.of(edited).filter(_ -> isEdited && path.startsWith(part)));
      Recipe recipe = completed("mergers", text, Map.of(), "box");
      assertEquals(isEdited, recipe.hasFaultyText());
      assertEquals(isEdited, recipe.request().program().contains("major_ratio: float = 0.5"));
    }
  }

  private static Recipe.Lookup missing(String dataset) {
    return new Recipe.Lookup(dataset, "banned", false, List.of());
  }

  private static Set<Recipe.Lookup> lookups(String text, String... names) {
    return Set.copyOf(completed(text, names).lookups());
  }

  private static Recipe completed(String text, String... names) {
    return completed("", text, Map.of(), names);
  }

  private static Recipe completed(
      String library, String text, Map<String, String> use, String... names) {
    List<String> datasets = List.of(names);
    String linked =
        Linker.link(
            "p.dl",
            text,
            IncludedFiles.NONE,
            new LinkOptions(Map.of(), List.of(), Set.of(), datasets, Map.of()),
            name -> name.equals("box") ? List.of(RelationSchema.ofNumbers("e", "id")) : List.of());
    Optional<String> box = Optional.of("box");
    var options =
        new Invocation(library, "", datasets, use, Map.of(), List.of(), List.of(), Map.of(), 0);
    var request =
        new QueryRequest("", "p.dl", linked, box, Map.of(), box, 0, 0, false, Map.of(), options);
    var stored =
        new Recipe(2, request, List.of(new Recipe.Input("box", "e", 1)), List.of("p"), List.of());
    return RecipeLookups.completed(stored);
  }
}
