package org.accrete.cli.command.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class LimitsCommandTest {
  @ParameterizedTest
  @CsvSource({"0, 0", "2K, 2048"})
  void theCeilingOnQuotasIsASizeOrZero(String given, long bytes) {
    CommandLine.ParseResult parsed =
        new CommandLine(new LimitsCommand()).parseArgs("--max-quota", given);
    assertEquals(bytes, parsed.matchedOptionValue("--max-quota", -1L));
  }
}
