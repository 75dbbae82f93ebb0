package org.accrete.compiler.link;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Term;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.RelationSchema;
import org.junit.jupiter.api.Test;

final class LinkerTest {
  private static final Map<String, String> FILES =
      Map.of(
          "lib/edges.dl", ".include \"../types.dl\"\n.decl edge(a: Id, b: Id) edge(1, 2).",
          "lib/reach.dl",
              """
              .include "../types.dl" .decl edge(a: Id, b: Id) .input edge
              reach(b) :- edge(_, b). .decl reach(b: Id) .output reach
              """,
          "types.dl", ".type Id = number .include \"main.dl\"",
          "more.dl", "edge(3, 4).",
          "roots.dl", ".decl tree(halo: number) tree(1).",
          "row.dl", ".decl row(x: number)",
          "bad.dl", "\n\n  oops(1).");

  private static final Map<String, List<RelationSchema>> DATASETS =
      Map.of(
          "sky",
          List.of(
              RelationSchema.ofNumbers("halo", "id", "Mass [Msun]"),
              RelationSchema.ofNumbers("member", "particle", "halo")),
          "run_2",
          List.of(RelationSchema.ofNumbers("halo", "id")),
          "run@2",
          List.of(RelationSchema.ofNumbers("halo", "id")),
          "run-2",
          List.of(
              RelationSchema.ofNumbers("halo", "id"), RelationSchema.ofNumbers("galaxy", "halo")));

  @Test
  void oneFilesRulesFeedAnotherFilesInput() {
    Program piped =
        compile(".include \"lib/edges.dl\" .include \"lib/reach.dl\"", LinkOptions.NONE);
    assertEquals(List.of(), piped.inputs());
    assertEquals("lib/reach.dl:2:1", piped.rules().getFirst().position().toString());
  }

  @Test
  void aFileThatOnlyAddsRowsLeavesTheInputInForce() {
    assertEquals(
        List.of("edge"),
        names(
            compile(".include \"lib/reach.dl\" .include \"more.dl\"", LinkOptions.NONE).inputs()));
  }

  @Test
  void twoFilesMayNotEachDefineARelation() {
    for (String text :
        List.of(
            ".include \"lib/reach.dl\" .decl reach(b: Id) reach(7). ?- reach(b).",
            ".include \"breadth-first\" .decl depth(vertex: number, min hops: number)"
                + " depth(1, 7). .output depth",
            ".decl visited(halo: number) visited(1). ?- visited(h). .include \"forests\"",
            ".include \"descendants\" .include \"overlap-trees\"",
            ".include \"gadget4-trees\" .include \"overlap-trees\"",
            ".include \"gadget4-trees\" .include \"sublink-trees\"",
            ".include \"from-galacticus\" .include \"sublink-trees\" .include \"mergers\"")) {
      assertTrue(refusal(text, LinkOptions.NONE).contains("by other rules"), text);
    }
  }

  @Test
  void aRelationIsNotMergedWithALibrarysHelperWhereverItIsUsed() {
    String both = ".include \"main-branch\" .include \"roots.dl\" ";
    assertTrue(refusal(both + ".output tree", LinkOptions.NONE).contains("by other rules"));
    assertTrue(refusal(both + "?- tree(h).", LinkOptions.NONE).contains("by other rules"));
    assertTrue(refusal(both, only("tree")).contains("by other rules"));
    String added =
        ".include \"shortest-paths\" .decl distance(vertex: number, min length: number)"
            + " distance(1, 0).";
    assertDoesNotThrow(() -> compile(added, only("distance")));
  }

  @Test
  void rulesMayBeAddedToAnotherFilesRelation() {
    String distance = ".include \"shortest-paths\" ";
    String declared = distance + ".decl distance(vertex: number, min length: number) ";
    String backwards = "distance(x, d + w) :- distance(y, d), edge(x, y, w). ";
    for (String text :
        List.of(
            distance + backwards + "?- distance(1, d).",
            declared + backwards,
            declared + ".input distance distance(1, 0). ?- distance(1, d).",
            distance + ".include \"shortest-routes\"",
            ".include \"lib/edges.dl\" .decl edge(a: Id, b: Id) edge(3, 4). ?- edge(a, b).",
            ".include \"sublink-trees\" descendant(1, 2). ?- descendant(a, b).",
            ".include \"mergers\" .decl galaxy(halo: number) galaxy(1). ?- galaxy(g).")) {
      assertDoesNotThrow(() -> compile(text, LinkOptions.NONE), text);
    }
  }

  @Test
  void eachComponentGetsItsOwnCopyOfAFile() {
    String text =
        ".comp A { .include \"row.dl\" } .comp B { .include \"row.dl\" } .init a = A .init b = B";
    assertEquals(List.of("a.row", "b.row"), names(compile(text, LinkOptions.NONE).relations()));
  }

  @Test
  void errorsCiteTheFileLineAndColumnAsWritten() {
    String message = refusal("\n.include \"bad.dl\" wrong(2).", LinkOptions.NONE);
    assertTrue(
        message.contains("bad.dl:3:3: error") && message.contains("main.dl:2:19: error"), message);
  }

  @Test
  void parametersAreSetByNameAndCannotInjectStatements() {
    String text =
        ".param n: float = 1 .param s: symbol = \"\" .decl a(n: float, s: symbol) a($n, $s).";
    String hostile = "7\" .output a\n\\";
    assertEquals(
        List.of(new Term.Constant(Double.doubleToLongBits(-2), Type.FLOAT), new Term.Text(hostile)),
        compile(text, parameters(Map.of("n", "-2", "s", hostile))).facts().getFirst().values());
    assertEquals(
        new Term.Text("5"),
        compile(text, parameters(Map.of("s", "5"))).facts().getFirst().values().getLast());
    assertTrue(refusal(text, parameters(Map.of("n", "1 .output a"))).contains("type mismatch"));
    assertTrue(refusal(text, parameters(Map.of("m", "1"))).contains("parameters are: n, s"));
    assertTrue(refusal(text, parameters(Map.of("n = 1 .param n", "1"))).contains("not a name"));
  }

  @Test
  void storedRelationsNeedNoDeclarationOrInput() {
    Program program =
        compile(
            ".decl member(p: number, h: number) ?- halo(id: h, Mass__Msun_: m), member(_, h).",
            datasets(Map.of(), "sky"));
    assertEquals(List.of("member", "halo"), names(program.inputs()));
    assertEquals(List.of(), program.warnings());
  }

  @Test
  void aRelationThatTheProgramDerivesIsNotTakenFromADataSet() {
    assertEquals(
        List.of(),
        compile(".decl halo(id: number) .output halo halo(1).", datasets(Map.of(), "run-2"))
            .inputs());
    assertTrue(refusal("halo(1).", datasets(Map.of(), "run-2")).contains("not declared"));
  }

  @Test
  void choosingOutputsDropsTheOtherInputsAndTheChecksOnThem() {
    String text =
        """
        .decl a, b, small(x: number) .input a, b .output b
        small(x) :- a(x), x < 9.
        .error "kept" :- a(0).
        .error "dropped" :- b(x), !a(x).
        """;
    Program program = compile(text, only("small"));
    assertEquals(List.of("a"), names(program.inputs()));
    assertEquals(
        List.of("small", "error#1"),
        names(program.relations().stream().filter(Relation::isRequired).toList()));
  }

  @Test
  void choosingOutputsKeepsThePartOfACheckThatNeedsNoOtherInput() {
    String text =
        """
        .decl a, b, seen, grown, unmatched(x: number) .input a, b
        .decl least(min x: number)
        seen(x), least(x) :- a(x); b(x).
        grown(x) :- b(x); grown(y), a(x), x > y.
        unmatched(x) :- a(x), !b(x).
        .error "through a shared relation" :- seen(0).
        .error "one alternative" :- a(1); a(2), !b(2).
        .error "negated" :- a(x), !seen(x + 1).
        .error "counted" :- a(x), x = count : seen(_).
        .error "merged" :- least(3).
        .error "negated earlier" :- unmatched(_).
        .error "never started" :- grown(4).
        """;
    Program program = compile(text, only("a"));
    assertEquals(List.of("a"), names(program.inputs()));
    assertEquals(
        List.of("a", "error#1", "error#2"),
        names(program.relations().stream().filter(Relation::isRequired).toList()));
    assertEquals(
        List.of(1L, 0L),
        Stream.of("error#2", "unmatched")
            .map(head ->
                program.rules().stream()
                    .filter(rule -> rule.head().relation().equals(head))
                    .count())
            .toList());
    program.rules().forEach(rule -> assertEquals(rule, program.rules().get(rule.number())));
  }

  @Test
  void chosenOutputsTakeThePlaceOfThoseThatTheProgramChose() {
    String text =
        """
        .comp C { .decl r, only(x: number) .only r } .init c = C
        .decl a, b(x: number) .only a, // and
          c.only a(1). b(2). c.only(3).
        """;
    assertEquals(List.of("b"), names(compile(text, only("b")).outputs()));
    assertEquals(1, compile(text, only("a")).factsOf("a").size());
    assertEquals(3, compile(text, parameters(Map.of())).outputs().size());
  }

  @Test
  void aMisspeltStoredRelationGetsASuggestion() {
    assertTrue(
        refusal("?- membr(p, h).", datasets(Map.of(), "sky")).contains("did you mean `member`"));
  }

  @Test
  void aNameInTwoDataSetsMustBeChosen() {
    String message = refusal("?- halo(id: h), galaxy(h).", datasets(Map.of(), "sky", "run-2"));
    assertTrue(message.contains("ambiguous") && message.contains("--use halo=sky"), message);
    assertEquals(
        List.of("run-2", "run-2"),
        sources(
            compile(
                "?- halo(id: h), galaxy(h).", datasets(Map.of("halo", "run-2"), "sky", "run-2"))));
    assertEquals(
        List.of("sky", "run-2"),
        sources(compile("?- sky.halo(id: h), run_2.halo(h).", datasets(Map.of(), "sky", "run-2"))));
    assertEquals(
        List.of("run-2"),
        sources(
            compile(
                ".input h(dataset=\"run-2\", relation=halo) ?- h(x).",
                datasets(Map.of(), "sky", "run-2"))));
    assertTrue(
        refusal("?- galaxy(h).", datasets(Map.of("galaxy", "sky"), "sky", "run-2"))
            .contains("no data set sky with"));
  }

  @Test
  void aPrefixMeansTheDataSetOfThatVeryNameOrElseTheOnlyOneLikeIt() {
    LinkOptions exact = datasets(Map.of(), "run-2", "run_2");
    assertEquals(List.of("run_2"), sources(compile("?- run_2.halo(h).", exact)));
    assertTrue(refusal("?- run_2.galaxy(h).", exact).contains("not stored"));
    assertTrue(
        refusal("?- run_2.halo(h).", datasets(Map.of(), "run-2", "run@2"))
            .contains("it is in the data sets run-2 and run@2"));
  }

  @Test
  void anInstancesInputCanBeRedirectedInItsComponentsFile() {
    String text =
        """
        .comp Run { .decl halo(id: number) .input halo .output halo }
        .init old = Run .input old.halo(dataset="run-2", relation="halo")
        """;
    assertTrue(
        compile(text, LinkOptions.NONE).relation("old.halo").inputs().getLast().namesDataset());
  }

  @Test
  void aProgramThatDeclaresItsInputsIsLeftAloneAndAsksForNothing() {
    String text = ".decl halo(id: number) .input halo .output halo";
    assertEquals(
        text,
        Linker.link(
            "main.dl",
            text,
            IncludedFiles.NONE,
            datasets(Map.of(), "sky"),
            _ -> {
              throw new AssertionError("the data set was listed");
            }));
  }

  @Test
  void noProgramDisablesTheChecksForErrors() {
    String pragma = ".pragma \"disable-passes\" \"normalize, error-checks\"";
    for (String text : List.of(pragma, ".comp C { " + pragma + " } .init c = C")) {
      assertTrue(refusal(text, LinkOptions.NONE).contains("cannot be disabled"));
    }
  }

  private static LinkOptions parameters(Map<String, String> values) {
    return new LinkOptions(values, List.of(), Set.of(), List.of(), Map.of());
  }

  private static LinkOptions only(String relation) {
    return new LinkOptions(Map.of(), List.of(relation), Set.of(), List.of(), Map.of());
  }

  private static LinkOptions datasets(Map<String, String> use, String... names) {
    return new LinkOptions(Map.of(), List.of(), Set.of(), List.of(names), use);
  }

  @Test
  void aUseThatCouldHaveNoEffectIsRefused() {
    String located = ".input halo(dataset=\"sky\") .output halo";
    String derived = ".decl halo(id: number) halo(1). .output halo";
    for (String text : List.of(located, derived, ".input halo(dataset=\"run-2\") " + located)) {
      String message = refusal(text, using("run-2"));
      assertTrue(message.contains("halo=run-2") && message.contains("no effect"), message);
    }
    assertEquals(2, compile(located, using("sky")).relation("halo").arity());
  }

  @Test
  void aLineMayEndWithACarriageReturn() {
    for (String end : List.of("\n", "\r\n", "\r")) {
      String text =
          String.join(
              end,
              ".include \"row.dl\" // the rows",
              "row(1). // the first",
              "#line 7 \"other.dl\"",
              "",
              "row(x + 1) :- row(x), x < 3.");
      Program program = compile(text, LinkOptions.NONE);
      assertEquals(1, program.facts().size());
      assertEquals("other.dl:8:1", program.rules().getFirst().position().toString());
    }
  }

  private static LinkOptions using(String dataset) {
    return new LinkOptions(
        Map.of(), List.of(), Set.of(), List.of("sky", "run-2"), Map.of("halo", dataset));
  }

  private static Program compile(String text, LinkOptions options) {
    IncludedFiles files =
        path -> Optional.ofNullable(path.equals("main.dl") ? text : FILES.get(path));
    return Compiler.compile(
        "main.dl",
        Linker.link(
            "main.dl", text, files, options, name -> DATASETS.getOrDefault(name, List.of())));
  }

  private static String refusal(String text, LinkOptions options) {
    return assertThrows(ProgramError.class, () -> compile(text, options)).getMessage();
  }

  private static List<String> names(List<Relation> relations) {
    return relations.stream().map(Relation::name).toList();
  }

  private static List<String> sources(Program program) {
    return program.inputs().stream()
        .map(input -> input.inputs().getLast().parameters().getOrDefault("dataset", ""))
        .toList();
  }
}
