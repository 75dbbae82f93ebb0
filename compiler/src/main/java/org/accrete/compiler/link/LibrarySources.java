package org.accrete.compiler.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The files of {@code rules/}, which travel inside the jar. */
public final class LibrarySources {
  public static final String FOLDER = "/org/accrete/rules";
  public static final String ENDING = ".dl";

  /** Of the files that exist and have been read. */
  private static final Map<String, String> TEXTS = new ConcurrentHashMap<>();

  private LibrarySources() {}

  /** The text of a program such as {@code lineage}, or of a file in a subfolder. */
  public static Optional<String> text(String name) {
    return Optional.ofNullable(TEXTS.computeIfAbsent(name, _ -> read(name).orElse(null)));
  }

  private static Optional<String> read(String name) {
    if (!name.matches("(?:[a-z0-9_-]{1,64}/){0,2}[a-z0-9_-]{1,64}")) {
      return Optional.empty();
    }
    try (InputStream in = LibrarySources.class.getResourceAsStream(FOLDER + "/" + name + ENDING)) {
      return in == null ? Optional.empty() : Optional.of(new String(in.readAllBytes(), UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static String withoutEnding(String name) {
    return name.endsWith(ENDING) ? name.substring(0, name.length() - ENDING.length()) : name;
  }
}
