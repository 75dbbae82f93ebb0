package org.accrete.verification.faults.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.client.api.Json;

/** Writes a record: a line for each event, with its type and then its JSON. Safe for any thread. */
public final class Recorder implements Closeable {
  private static final Map<String, Class<?>> TYPES =
      Stream.of(Event.class.getPermittedSubclasses())
          .collect(Collectors.toMap(Class::getSimpleName, type -> type));

  private final BufferedWriter out;
  private boolean closed;

  public Recorder(Path file) throws IOException {
    out = Files.newBufferedWriter(file);
  }

  /** The clock that every event and fault is timed by. */
  public static long now() {
    return System.currentTimeMillis();
  }

  public static List<Event> read(Path file) throws IOException {
    try (Stream<String> lines = Files.lines(file)) {
      return lines.parallel().map(Recorder::parse).toList();
    }
  }

  /** Requests that were given up may still report after the end, and are then left out. */
  public void write(Event event) {
    String line = event.getClass().getSimpleName() + " " + Json.text(event) + "\n";
    synchronized (this) {
      try {
        if (!closed) {
          out.write(line);
          out.flush();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    out.close();
  }

  private static Event parse(String line) {
    String[] halves = line.split(" ", 2);
    Class<?> type = TYPES.get(halves[0]);
    if (type == null || halves.length < 2) {
      throw new IllegalArgumentException("this is not a line of a record: " + halves[0]);
    }
    return (Event) Json.decode(type, halves[1].getBytes(UTF_8));
  }
}
