package org.accrete.core.testing;

import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.abort;

import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Tests that go wrong in every way, which only {@code bin/lib/testing/selftest.py} runs. */
final class TestJobSamples {
  private TestJobSamples() {}

  @TestMethodOrder(MethodOrderer.MethodName.class)
  static final class Unlucky {
    @Test
    void crashes() {
      Runtime.getRuntime().halt(0);
    }

    @Test
    void fails() {
      fail("on purpose");
    }

    @Test
    void hangs() throws InterruptedException {
      new CountDownLatch(1).await();
    }

    @Test
    void passes() {}

    @Test
    void skips() {
      abort("no tool");
    }
  }

  static final class NeverSetUp {
    @BeforeAll
    static void setUp() {
      Runtime.getRuntime().halt(1);
    }

    @Test
    void isNotReached() {}
  }

  static final class Many {
    static IntStream numbers() {
      return IntStream.range(0, 100);
    }

    @ParameterizedTest(name = "number {0}")
    @MethodSource("numbers")
    void takesAMoment(int number) throws InterruptedException {
      Thread.sleep(number / 2);
    }
  }
}
