package org.accrete.cli.job;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlurmJobTimeTest {
  @ParameterizedTest
  @CsvSource({
    "0:07, PT7S",
    "59:08, PT59M8S",
    "8:00:09, PT8H9S",
    "2-03:04:05, P2DT3H4M5S",
    "INVALID, PT0S",
    "UNLIMITED,",
    "NOT_SET,"
  })
  void theTimeLeftIsReadAsSqueuePrintsIt(String printed, @Nullable Duration left)
      throws IOException {
    assertEquals(Optional.ofNullable(left), SlurmJob.parseTimeLeft(printed));
  }
}
