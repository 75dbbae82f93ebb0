package org.accrete.verification.simulator.flaws;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Says in seconds whether a change to the product has left a {@link Flaw} behind. */
final class FlawsApplyTest {
  @ParameterizedTest
  @MethodSource("org.accrete.verification.simulator.flaws.Flaw#all")
  void stillAppliesAndCompiles(Flaw flaw, @TempDir Path scratch) throws IOException {
    new FlawedBuild(flaw, scratch).close();
  }
}
