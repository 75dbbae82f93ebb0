package org.accrete.cli.terminal;

/** Ends a command. The message names the cause and the remedy, and is all that the user sees. */
public final class CommandFailure extends RuntimeException {
  /** The exit code when a query or a load failed, or was cancelled. */
  public static final int FAILED = 1;

  /** The exit code for bad usage, a bad program or bad input. */
  public static final int BAD_INPUT = 2;

  /** The exit code when no node gives an answer in time. */
  public static final int UNAVAILABLE = 3;

  private final int exitCode;

  public CommandFailure(int exitCode, String message) {
    super(message);
    this.exitCode = exitCode;
  }

  public static CommandFailure badInput(String message) {
    return new CommandFailure(BAD_INPUT, message);
  }

  public int exitCode() {
    return exitCode;
  }
}
