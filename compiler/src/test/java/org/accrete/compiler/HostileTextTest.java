package org.accrete.compiler;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.ProgramError;
import org.accrete.core.query.Cancellation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Whatever the text, the compiler returns a program or throws a {@link ProgramError}. */
final class HostileTextTest {
  private static final Pattern PIECE = Pattern.compile("\\.?\\w+|\"[^\"\n]*\"|:-|<:|[<>!]=|\\s+|.");
  private static final String DECLARED = ".decl a(x: number)\n";
  private static final int MUTANTS = 40_000;

  @Test
  void mutatedSamplesNeverCrashTheCompiler() {
    List<List<String>> samples =
        Stream.of("accepted", "refused", "warned")
            .flatMap(folder -> SamplePrograms.files(folder).stream())
            .flatMap(file -> SamplePrograms.programs(file).stream())
            .map(text -> PIECE.matcher(text.strip()).results().map(MatchResult::group).toList())
            .toList();
    Random random = new Random(1);
    int accepted = 0;
    for (int mutant = 0; mutant < MUTANTS; mutant++) {
      List<String> pieces = new ArrayList<>(pick(samples, random));
      for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
        int at = random.nextInt(pieces.size());
        switch (random.nextInt(5)) {
          case 0 -> pieces.set(at, "");
          case 1 -> pieces.set(at, pick(pieces, random));
          case 2 -> pieces.add(at, pick(pick(samples, random), random));
          case 3 -> pieces.add(at, Character.toString(random.nextInt(300)));
          default -> pieces.subList(at + 1, pieces.size()).clear();
        }
      }
      accepted += survives(String.join("", pieces)) ? 1 : 0;
    }
    assertTrue(accepted > MUTANTS / 1000, "the mutants must get past the parser too: " + accepted);
  }

  @Test
  void depthIsRefusedBeforeTheStackOverflows() {
    for (String opener :
        List.of(
            "(",
            "!",
            "-",
            "bnot ",
            "1 + ",
            "2 ^ ",
            "min(1, ",
            "as(",
            "range(0, ",
            "sum ",
            "0 = count : { ")) {
      assertFalse(survives(DECLARED + "a(1) :- " + opener.repeat(50_000) + "1 = 1."), opener);
    }
    assertFalse(survives(DECLARED + "a(max(1" + ", 1".repeat(50_000) + "))."));
  }

  @Test
  void expansionIsRefusedBeforeMemoryRunsOut() {
    assertFalse(survives(DECLARED + "a(x) :- a(x)" + ", (a(1); a(2))".repeat(60) + "."));
    assertFalse(survives(DECLARED + "a(x) :- a(x)" + ", a(x)".repeat(50_000) + "."));
    assertFalse(survives(DECLARED + "a(1) :- match(\"((a{999}){999}){999}\", \"a\")."));
  }

  @Test
  void aBraceInAPatternIsARepeatOrIsQuoted() {
    String rule = DECLARED + "a(1) :- match(\"%s\", \"a\").";
    for (String pattern :
        List.of("a{2}b{1,}c{0,3}", "a[{]", "a\\{x}", "\\p{Greek}\\x{41}", "\\Q{\\E")) {
      assertTrue(survives(rule.formatted(pattern)), pattern);
    }
    for (String pattern : List.of("a{,3}", "a{2", "a{ 2}", "[a]{x}", "a{3,1}")) {
      assertFalse(survives(rule.formatted(pattern)), pattern);
    }
  }

  @Test
  void componentsThatMultiplyAreRefusedBeforeMemoryRunsOut() {
    for (String level :
        List.of(".comp C%d { .init a = C%d .init b = C%<d }", ".comp C%d : C%d, C%<d { }")) {
      StringBuilder text = new StringBuilder(".comp C0 { } .init top = C45");
      IntStream.range(0, 45)
          .forEach(below -> text.append('\n').append(level.formatted(below + 1, below)));
      assertFalse(survives(text.toString()), level);
    }
    assertFalse(survives(".comp C { ".repeat(50_000)));
  }

  /** A time limit works only if the compiler looks at it, here at every costly step. */
  @Test
  void costlyTypesAndPatternsCanBeCancelled() {
    String types = ".type A <: number .type B <: number .type U = A | B .decl b(x: %s) ";
    String atoms = "b(x) :- b(x)" + ", b(x)".repeat(100) + ".";
    assertTrue(
        checks(types.formatted("U") + atoms)
            >= checks(types.formatted("U") + atoms.replace(", b(x)", ", b(1)")) + 100);
    String tests = DECLARED + "a(1) :- true" + ", %1$s(\"a\", \"b\")".repeat(100) + ".";
    assertTrue(checks(tests.formatted("match")) >= checks(tests.formatted("contains")) + 100);
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aLargeUnionTakesLinearTimeAtEachUse() {
    List<String> names = IntStream.range(0, 20_000).mapToObj(at -> "T" + at).toList();
    StringBuilder text = new StringBuilder(".type U = " + String.join("|", names));
    names.forEach(name -> text.append("\n.type ").append(name).append(" <: number"));
    assertTrue(survives(text + "\n.decl a, b(x: U) a(x) :- b(x)" + ", b(x)".repeat(100) + "."));
    IntStream.range(0, 100).forEach(at -> text.append("\n.type V").append(at).append(" = U"));
    assertFalse(survives(text.toString()));
  }

  private static int checks(String text) {
    AtomicInteger checks = new AtomicInteger();
    Cancellation.run(checks::incrementAndGet, () -> Compiler.compile("hostile.dl", text));
    return checks.get();
  }

  @Test
  void programsAreAcceptedUpToTheLimitOnTokens() {
    StringBuilder text = new StringBuilder(".decl r0(x: number)\n");
    for (int link = 0; link < 9_000; link++) {
      text.append(
          ".decl r%d(x: number) r%d(x) :- r%d(x). r0(%d).\n"
              .formatted(link + 1, link, link + 1, link));
    }
    Program program = Compiler.compile("chain.dl", text.toString());
    assertEquals(9_000, program.facts().size());
    assertEquals(List.of("r0"), program.strata().getLast().relations());
    assertFalse(survives(text + "r0(1).".repeat(1000)));
  }

  private static boolean survives(String text) {
    try {
      Compiler.compile("hostile.dl", text);
      return true;
    } catch (ProgramError error) {
      assertTrue(
          error.getMessage().matches("(?s)(hostile|<library>/[\\w/-]+)\\.dl:.*"),
          error.getMessage());
      return false;
    } catch (RuntimeException e) {
      throw new AssertionError("the compiler crashed on:\n" + text, e);
    }
  }

  private static <T> T pick(List<T> items, Random random) {
    return items.get(random.nextInt(items.size()));
  }
}
