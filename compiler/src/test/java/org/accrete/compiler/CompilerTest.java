package org.accrete.compiler;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.compiler.planner.Planner;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.passes.Optimizer;
import org.accrete.compiler.program.Diagnostic;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.program.Term;
import org.accrete.core.columns.Type;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/**
 * Each program file lies beside what the compiler must make of it: its diagnostics, its checked
 * form or its plan. {@code -Daccrete.rewrite=true} rewrites the expected files, for review with
 * git.
 */
final class CompilerTest {
  @TestFactory
  Stream<DynamicTest> refusedProgramsGetTheirDiagnostics() {
    return expect(
        "refused",
        (name, text) ->
            assertThrows(ProgramError.class, () -> Compiler.compile(name, text), text)
                .getMessage());
  }

  @TestFactory
  Stream<DynamicTest> acceptedProgramsGetTheirCheckedForm() {
    return expect("accepted", (name, text) -> ProgramListing.of(Compiler.compile(name, text)));
  }

  @TestFactory
  Stream<DynamicTest> probableMistakesGetTheirWarnings() {
    return expect(
        "warned",
        (name, text) ->
            Compiler.compile(name, text).warnings().stream()
                .map(Diagnostic::render)
                .collect(Collectors.joining("\n")));
  }

  @Test
  void theLibraryGetsNoWarnings() throws IOException {
    List<Path> files;
    try (Stream<Path> all = Files.list(Path.of("../rules"))) {
      files = all.filter(file -> file.toString().endsWith(".dl")).toList();
    }
    for (Path file : files) {
      List<Diagnostic> warnings =
          Compiler.compile(file.toString(), Files.readString(file)).warnings();
      assertEquals(List.of(), warnings.stream().map(Diagnostic::render).toList());
    }
  }

  @TestFactory
  Stream<DynamicTest> plannedProgramsGetTheirStages() {
    return expect(
        "planned",
        (name, text) ->
            Planner.explain(Compiler.compile(name, text), PlanningContext.withoutData(24, 4)));
  }

  @TestFactory
  Stream<DynamicTest> eachPassRewritesItsPrograms() {
    return expect("passes", (name, text) -> PassListing.of(name.replace(".dl", ""), text));
  }

  @Test
  void everyPassHasPrograms() {
    assertEquals(
        Optimizer.PASSES.stream().map(pass -> pass.name() + ".dl").distinct().sorted().toList(),
        SamplePrograms.files("passes").stream()
            .map(file -> file.getFileName().toString())
            .toList());
  }

  @Test
  void aFactTakesItsColumnsTypes() {
    Program program =
        Compiler.compile("p.dl", ".decl a(n: number, u: unsigned, f: float, s: symbol)");
    assertEquals(
        List.of(
            new Term.Constant(-42, Type.NUMBER),
            new Term.Constant(-1, Type.UNSIGNED),
            new Term.Constant(Double.doubleToRawLongBits(3), Type.FLOAT),
            new Term.Text("x y")),
        Compiler.fact(program, "a(-42, 18446744073709551615, 3, \"x y\").").values());
  }

  @Test
  void aBadFactSaysWhy() {
    Program program = Compiler.compile("p.dl", ".decl galaxy(id: number)");
    Map.of(
            "galaxi(1)", "did you mean `galaxy`",
            "galaxy(1, 2)", "arity 1, not 2",
            "galaxy(\"1\")", "is not a number",
            "galaxy(x)", "is not a constant",
            "galaxy(1) galaxy(2)", "one fact at a time",
            "", "found the end")
        .forEach((text, expected) -> {
          String message =
              assertThrows(ProgramError.class, () -> Compiler.fact(program, text)).getMessage();
          assertTrue(message.contains(expected), message);
        });
  }

  private static Stream<DynamicTest> expect(String folder, BinaryOperator<String> outcome) {
    return SamplePrograms.files(folder).stream()
        .map(file ->
            DynamicTest.dynamicTest(file.getFileName().toString(), () -> compare(file, outcome)));
  }

  private static void compare(Path file, BinaryOperator<String> outcome) throws IOException {
    String name = file.getFileName().toString();
    String actual =
        SamplePrograms.programs(file).stream()
            .map(text -> outcome.apply(name, text))
            .collect(Collectors.joining("\n\n", "", "\n"));
    Path expected = file.resolveSibling(name.replace(".dl", ".expected"));
    if (Boolean.getBoolean("accrete.rewrite")) {
      Files.writeString(expected, actual);
    }
    String remedy = "; to record the new output, run with -Daccrete.rewrite=true";
    assertTrue(Files.exists(expected), expected + " is missing" + remedy);
    assertEquals(Files.readString(expected), actual, expected + " differs" + remedy);
  }
}
