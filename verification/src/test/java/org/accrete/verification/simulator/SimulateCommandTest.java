package org.accrete.verification.simulator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class SimulateCommandTest {
  @ParameterizedTest
  @CsvSource({
    "--calm --ambush, mutually exclusive",
    "--tasks --small, mutually exclusive",
    "--wide --drill THIN_RECURSION, mutually exclusive",
    "--grouped, --grouped needs --wide",
    "--wide --nodes 3, leave out --nodes",
    "--drill THIN_RECURSION --nodes 3, leave out --nodes"
  })
  void anOptionThatWouldBeIgnoredIsRefused(String arguments, String reason) {
    StringWriter errors = new StringWriter();
    CommandLine command = new CommandLine(new SimulateCommand()).setErr(new PrintWriter(errors));
    assertEquals(2, command.execute(arguments.split(" ", -1)));
    assertTrue(errors.toString().contains(reason), errors::toString);
  }
}
