package org.accrete.core.testing;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.fail;

import org.junit.jupiter.api.Test;

final class ExpectedFailureTest {
  @Test
  void onlyTheNamedFailureIsAccepted() {
    ExpectedFailure.of("bug.md", "too slow", () -> fail("it was too slow"));
    assertThrows(AssertionError.class, () -> ExpectedFailure.of("bug.md", "too slow", () -> {}));
    assertThrows(
        AssertionError.class, () -> ExpectedFailure.of("bug.md", "too slow", () -> fail("wrong")));
  }
}
