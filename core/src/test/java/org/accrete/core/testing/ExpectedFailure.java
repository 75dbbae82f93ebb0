package org.accrete.core.testing;

import static org.junit.jupiter.api.Assertions.fail;

import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

/** Runs a test that shows an open bug. The build fails once it passes, or fails in another way. */
public final class ExpectedFailure {
  private ExpectedFailure() {}

  /**
   * Runs a test that must fail.
   *
   * @param bug the bug's file in the journal
   * @param symptom a part of the message with which the test fails
   */
  public static void of(String bug, String symptom, Executable test) {
    try {
      test.execute();
    } catch (TestAbortedException skipped) {
      throw skipped;
    } catch (Throwable failure) {
      if (!failure.toString().contains(symptom)) {
        fail("the test of " + bug + " should have failed with '" + symptom + "'", failure);
      }
      return;
    }
    fail("the test of " + bug + " passes: make it an ordinary test, and update the known defects");
  }
}
