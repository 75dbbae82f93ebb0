package org.accrete.server.process;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.logging.ConsoleHandler;
import java.util.logging.Formatter;
import java.util.logging.Level;
import java.util.logging.LogManager;
import java.util.logging.LogRecord;
import java.util.logging.Logger;

/** A node's log: one line an event on standard error, with the libraries kept quiet. */
public final class Logs {
  /** Held because the log manager forgets the level of a logger that nobody holds. */
  private static final Logger OURS = Logger.getLogger("org.accrete");

  private Logs() {}

  /** {@code ACCRETE_LOG=debug} shows everything that the libraries have to say, too. */
  public static void configure(Level level) {
    // Off by default because the libraries' lines bury ours; its cost was not measured. Turn it on
    // to trace an election or a stall of the log, as in journal/decisions/coordinators.md.
    boolean debug = "debug".equals(System.getenv("ACCRETE_LOG"));
    LogManager.getLogManager().reset();
    ConsoleHandler handler = new ConsoleHandler();
    handler.setLevel(Level.ALL);
    handler.setFormatter(new Line());
    Logger root = Logger.getLogger("");
    root.addHandler(new AsyncLogHandler(handler));
    root.setLevel(debug ? Level.INFO : Level.OFF);
    OURS.setLevel(debug ? Level.FINE : level);
  }

  private static final class Line extends Formatter {
    @Override
    public String format(LogRecord event) {
      StringWriter line = new StringWriter();
      PrintWriter out = new PrintWriter(line);
      Instant when = event.getInstant().truncatedTo(ChronoUnit.MILLIS);
      // A message may quote a client's text or a garbled file, which must not forge a line.
      String message = formatMessage(event).replaceAll("[\\p{Cc}\\uFFFD]+", " ");
      out.println(when + " " + event.getLevel() + " " + message);
      if (event.getThrown() != null) {
        event.getThrown().printStackTrace(out);
      }
      return line.toString();
    }
  }
}
