package org.accrete.compiler;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import org.accrete.compiler.expand.SupersededSettings;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.syntax.SourceText;
import org.junit.jupiter.api.Test;

/** Which of several settings a parameter takes. */
final class ParameterSettingsTest {
  private static final String DECLARATION = ".param k: number = 1\n\n";

  @Test
  void settingsOfEqualRankMustAgree() {
    String components =
        ".comp A { .param k = 2 } .comp B { .param k = %d } .init a = A .init b = B\n";
    assertEquals("2", value(components.formatted(2)));
    assertThrows(ProgramError.class, () -> value(components.formatted(3)));
    assertThrows(ProgramError.class, () -> value(setIn("a.dl", 2) + setIn("b.dl", 3)));
    assertEquals("4", value(components.formatted(3) + setIn(SourceText.PARAMETERS, 4)));
  }

  @Test
  void theMainFileOverridesAnIncludedOneInEitherOrder() {
    assertEquals("3", value(setIn("main.dl", 3) + setIn("a.dl", 2)));
    assertEquals("3", value(setIn("a.dl", 2) + setIn("main.dl", 3)));
  }

  @Test
  void theShellTakesTheLatest() {
    assertEquals(
        "3", value(setIn(SourceText.SHELL_SESSION, 2) + setIn(SourceText.SHELL_SESSION, 3)));
  }

  @Test
  void aLaterOptionOverridesTheOneThatARecordedProgramHas() {
    assertEquals("3", value(setIn(SourceText.PARAMETERS, 2) + setIn(SourceText.PARAMETERS, 3)));
  }

  @Test
  void aSessionIsWrittenWithItsLastSettings() {
    assertEquals("3", value(SupersededSettings.remove(".param k = -2 .param k = 7\n.param k = 3")));
  }

  private static String setIn(String file, int value) {
    return SourceText.lineMarker(file, 1) + ".param k = " + value + "\n";
  }

  private static String value(String settings) {
    return Compiler.compile("main.dl", DECLARATION + settings).parameters().getFirst().value();
  }
}
