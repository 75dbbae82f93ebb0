package org.accrete.compiler;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.accrete.compiler.program.ProgramError;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole numerals that no float holds, in places that need a float. */
final class RoundedNumeralsTest {
  private static final String DECLARATIONS = ".decl f, g(x: float) .input g .output f\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "f(%s).",
        "f(-%s).",
        "f(%s) :- g(_).",
        "f(1) :- g(%s).",
        "f(x) :- g(x), !g(%s).",
        "f(x) :- g(x), x = %s.",
        "f(x) :- g(x), %s != x.",
        ".param p: float = %s f(x) :- g(x), x < $p.",
        ".param p: float = 0 .param p = %s f($p).",
        ".param p: number = %s f($p)."
      })
  void aValueThatIsStoredOrMatchedMustBeExact(String text) {
    assertDoesNotThrow(() -> compile(text, "9007199254740992"));
    for (String numeral : new String[] {"9007199254740993", "0x20000000000001"}) {
      String message = assertThrows(ProgramError.class, () -> compile(text, numeral)).getMessage();
      assertTrue(String.valueOf(message).contains("too many digits"), message);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "f(%s.0).",
        "f(%s000000).",
        "f(x * %s) :- g(x).",
        "f(x) :- g(x), x < %s.",
        ".param p: float = %s.0 f($p)."
      })
  void anyOtherIsTheNearestFloat(String text) {
    assertDoesNotThrow(() -> compile(text, "9007199254740993"));
  }

  private static void compile(String text, String numeral) {
    Compiler.compile("p.dl", DECLARATIONS + text.formatted(numeral));
  }
}
