package org.accrete.server.library;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.client.api.LibraryEntry;
import org.accrete.client.api.ProgramText;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;

/** The programs of {@code rules/}, which travel inside the jar and go by their bare names. */
public final class RuleLibrary {
  private static final String FOLDER = "/org/accrete/rules";
  private static final String ENDING = ".dl";

  private RuleLibrary() {}

  public static Optional<ProgramText> find(String name) {
    if (!name.matches("[a-z0-9-]+")) {
      return Optional.empty();
    }
    try (InputStream in = RuleLibrary.class.getResourceAsStream(FOLDER + "/" + name + ENDING)) {
      return in == null
          ? Optional.empty()
          : Optional.of(new ProgramText(name + ENDING, new String(in.readAllBytes(), UTF_8)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Synchronized, because a jar can be open as a file system only once at a time. */
  public static synchronized List<String> names() {
    URI folder =
        URI.create(Objects.requireNonNull(RuleLibrary.class.getResource(FOLDER)).toString());
    try (FileSystem _ =
            folder.getScheme().equals("jar") ? FileSystems.newFileSystem(folder, Map.of()) : null;
        Stream<Path> files = Files.list(Path.of(folder))) {
      return files.map(file -> file.getFileName().toString().replace(ENDING, "")).sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static LibraryEntry.Listing listing() {
    return new LibraryEntry.Listing(names().stream().map(RuleLibrary::entry).toList());
  }

  private static LibraryEntry entry(String name) {
    ProgramText source = find(name).orElseThrow();
    Program program = Compiler.compile(source.name(), source.text());
    return new LibraryEntry(
        name,
        summary(source),
        program.inputs().stream().map(Relation::name).toList(),
        program.outputs().stream().map(Relation::name).toList());
  }

  /** The opening paragraph of a program's first comment. */
  private static String summary(ProgramText program) {
    Stream<String> opening = program.text().lines().takeWhile(line -> line.startsWith("// "));
    return String.join(" ", opening.map(line -> line.substring(3)).toList());
  }
}
