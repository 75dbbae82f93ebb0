package org.accrete.cli.terminal;

import java.io.PrintStream;
import java.time.Duration;
import org.accrete.client.ProgressListener;
import org.accrete.client.api.Json;

/**
 * A command's two output streams. On a terminal, progress is one line that is redrawn; in a log it
 * is a new line now and then. Safe for any thread.
 */
public final class Terminal {
  private static final String ERASE_LINE = "\r\033[K";
  private static final String NO_WRAP = "\033[?7l";
  private static final String WRAP = "\033[?7h";
  private static final Duration BETWEEN_REDRAWS = Duration.ofMillis(100);
  private static final Duration BETWEEN_LOG_LINES = Duration.ofSeconds(3);

  private final PrintStream out;
  private final PrintStream err;
  private final boolean json;
  private final boolean quiet;

  /** The launcher sets this, since Java cannot tell where standard error goes. */
  private final boolean interactive = Boolean.getBoolean("accrete.interactive");

  private boolean progressShown;
  private long lastProgressNanos = System.nanoTime();

  public Terminal(PrintStream out, PrintStream err, boolean json, boolean quiet) {
    this.out = out;
    this.err = err;
    this.json = json;
    this.quiet = quiet;
  }

  /** Whether standard output is reserved for one JSON object. */
  public boolean json() {
    return json;
  }

  /** Standard output, for rows. */
  public PrintStream out() {
    return out;
  }

  /** A {@link PrintStream} hides its errors until it is asked. */
  public void requireWritten() {
    if (out.checkError()) {
      throw new CommandFailure(
          CommandFailure.FAILED,
          "standard output did not take all that was printed. Its disk is full, or its reader has"
              + " gone.");
    }
  }

  /** Prints the command's result, in the form that was asked for. */
  public void result(Object asJson, String asText) {
    print(json ? Json.text(asJson) : asText);
  }

  /** Prints lines, if there are any, on standard output. */
  public synchronized void print(String text) {
    if (!text.isEmpty()) {
      eraseProgress();
      out.print(text.endsWith("\n") ? text : text + "\n");
      out.flush();
    }
  }

  /** Says something that {@code --quiet} may hide. */
  public void note(String text) {
    if (!quiet) {
      warn(text);
    }
  }

  public synchronized void warn(String text) {
    eraseProgress();
    err.println(text.stripTrailing());
  }

  /** Says how long work is going. Most calls are dropped. */
  public synchronized void progress(String line) {
    Duration gap = interactive ? BETWEEN_REDRAWS : BETWEEN_LOG_LINES;
    if (quiet || System.nanoTime() - lastProgressNanos < gap.toNanos()) {
      return;
    }
    lastProgressNanos = System.nanoTime();
    progressShown = interactive;
    err.print(interactive ? ERASE_LINE + NO_WRAP + line + WRAP : line + "\n");
    err.flush();
  }

  /** Shows the progress of something that moves rows. */
  public ProgressListener progressListener(String activity) {
    return new ProgressListener() {
      @Override
      public void update(long rows, double fraction) {
        progress(activity + ": " + (int) (100 * fraction) + "%, " + Units.count(rows) + " rows");
      }

      @Override
      public void clustered(double fraction) {
        progress(
            activity
                + (fraction < 1 ? ": clustering, " + (int) (100 * fraction) + "%" : ": copying"));
      }
    };
  }

  public synchronized void eraseProgress() {
    if (progressShown) {
      err.print(ERASE_LINE);
      err.flush();
      progressShown = false;
    }
  }
}
