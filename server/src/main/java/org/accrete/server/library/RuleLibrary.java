package org.accrete.server.library;

import java.io.IOException;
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
import org.accrete.client.api.ProgramSignature;
import org.accrete.client.api.ProgramText;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.link.LibrarySources;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;

/** The programs of {@code rules/}, which travel inside the jar and go by their bare names. */
public final class RuleLibrary {
  private RuleLibrary() {}

  public static Optional<ProgramText> find(String name) {
    return LibrarySources.text(name).map(text -> new ProgramText(name + ".dl", text));
  }

  /**
   * The programs, without the subfolders' files that they include. Synchronized, because a jar can
   * be open as a file system only once at a time.
   */
  public static synchronized List<String> names() {
    URI folder =
        URI.create(
            Objects.requireNonNull(LibrarySources.class.getResource(LibrarySources.FOLDER))
                .toString());
    try (FileSystem _ =
            folder.getScheme().equals("jar") ? FileSystems.newFileSystem(folder, Map.of()) : null;
        Stream<Path> files = Files.list(Path.of(folder))) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.endsWith(LibrarySources.ENDING))
          .map(name -> name.replace(LibrarySources.ENDING, ""))
          .sorted()
          .toList();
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
        program.outputs().stream().map(Relation::name).toList(),
        parameters(program));
  }

  public static List<ProgramSignature.Parameter> parameters(Program program) {
    return program.parameters().stream()
        .map(each -> new ProgramSignature.Parameter(each.name(), each.type(), each.value()))
        .toList();
  }

  /** The opening paragraph of a program's first comment. */
  private static String summary(ProgramText program) {
    Stream<String> opening = program.text().lines().takeWhile(line -> line.startsWith("// "));
    return String.join(" ", opening.map(line -> line.substring(3)).toList());
  }
}
