package org.accrete.cli.terminal;

import static org.accrete.cli.terminal.CommandFailure.BAD_INPUT;
import static org.accrete.cli.terminal.CommandFailure.FAILED;
import static org.accrete.cli.terminal.CommandFailure.UNAVAILABLE;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.regex.Pattern;
import org.accrete.client.ClusterError;
import org.accrete.client.api.ErrorResponse;
import org.accrete.compiler.program.ProgramError;
import org.accrete.core.rows.InputError;
import org.accrete.server.StartFailure;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns whatever went wrong into a message and an exit code. */
public final class ErrorReporter {
  /** What {@code --json} prints instead of a result. */
  record Report(String error, int exitCode) {}

  /** The same, for a query that cannot go on because the coordinators have no quorum. */
  record Stall(String state, String reason, String error, int exitCode) {}

  private static final Pattern LABELLED = Pattern.compile("(?:.*: )?error: ");

  private ErrorReporter() {}

  /** Tells the user, and returns the exit code. */
  public static int report(Throwable failure, Terminal terminal) {
    Report report = describe(failure);
    // A cluster passes errors in programs and files on as text.
    boolean labelled =
        failure instanceof ProgramError
            || failure instanceof InputError
            || LABELLED.matcher(report.error()).lookingAt();
    terminal.warn((labelled ? "" : "error: ") + report.error());
    boolean stalled =
        failure instanceof ClusterError error && error.kind() == ErrorResponse.Kind.STALLED;
    terminal.result(
        stalled ? new Stall("stalled", report.error(), report.error(), report.exitCode()) : report,
        "");
    // Shows where an error arose, which gains nothing to measure. Off by default because a message
    // should be enough for users. Turn it on to report a bug. The command's journal entry,
    // journal/decisions/client.md, has no figure for it.
    if (System.getenv("ACCRETE_DEBUG") != null) {
      StringWriter trace = new StringWriter();
      failure.printStackTrace(new PrintWriter(trace));
      terminal.warn(trace.toString());
    }
    return report.exitCode();
  }

  private static Report describe(Throwable failure) {
    String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    return switch (failure) {
      case CommandFailure known -> new Report(message, known.exitCode());
      case ProgramError _, InputError _, StartFailure _, InvalidPathException _ ->
          new Report(message, BAD_INPUT);
      case ParameterException mistake ->
          new Report(message.replaceFirst("^Error: ", "") + usageHint(mistake), BAD_INPUT);
      case ClusterError refusal -> new Report(message, exitCode(refusal));
      case UncheckedIOException wrapped -> describe(Objects.requireNonNull(wrapped.getCause()));
      case NoSuchFileException _ -> new Report(message + ": no such file or folder", BAD_INPUT);
      case AccessDeniedException _ -> new Report(message + ": permission denied", BAD_INPUT);
      case FileAlreadyExistsException _ ->
          new Report(message + ": this is a file, and a folder is needed", BAD_INPUT);
      case FileSystemException _ when message.endsWith("Not a directory") ->
          new Report(message, BAD_INPUT);
      case IOException _ -> new Report(message, FAILED);
      case OutOfMemoryError _ ->
          new Report(
              "this command ran out of memory. Give it more, as in ACCRETE_JAVA_OPTIONS=-Xmx8g",
              FAILED);
      default ->
          new Report(
              "Accrete has a bug: " + failure + "\nSet ACCRETE_DEBUG=1 for the details to report.",
              FAILED);
    };
  }

  private static int exitCode(ClusterError refusal) {
    return switch (refusal.kind()) {
      case INVALID, NOT_FOUND, UNAUTHENTICATED, FORBIDDEN -> BAD_INPUT;
      case FAILED, CONFLICT, GONE, PRECONDITION_FAILED, PRECONDITION_REQUIRED -> FAILED;
      case UNAVAILABLE, STALLED, NO_QUORUM, SICK -> UNAVAILABLE;
    };
  }

  private static String usageHint(ParameterException mistake) {
    String guess =
        mistake instanceof UnmatchedArgumentException unmatched
                && !unmatched.getSuggestions().isEmpty()
            ? "\nDid you mean " + unmatched.getSuggestions().getFirst() + "?"
            : "";
    return guess
        + "\nSee `"
        + mistake.getCommandLine().getCommandSpec().qualifiedName()
        + " --help`.";
  }
}
