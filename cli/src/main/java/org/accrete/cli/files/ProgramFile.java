package org.accrete.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.client.api.ProgramText;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.link.IncludedFiles;
import org.accrete.compiler.link.LinkOptions;
import org.accrete.compiler.link.Linker;
import org.accrete.compiler.program.Program;
import org.accrete.core.rows.RelationSchema;
import org.accrete.server.library.RuleLibrary;
import org.jspecify.annotations.Nullable;

/**
 * A program's text, with its included files in place, and what the command line says about it. It
 * is compiled only if need be, since a cluster checks it anyway.
 */
public final class ProgramFile {
  private static final Pattern STRING_OR_COMMENT =
      Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"|//.*|(?s:/\\*.*?(?:\\*/|\\z))");

  /** What help says about an argument that {@link #read} takes. */
  public static final String HELP =
      "A file of rules, or the name of one that `accrete rules` lists.";

  /** What help says about the option that stands in for such an argument. */
  public static final String TEXT_HELP =
      "The program itself, in place of PROGRAM. May be repeated, a line each.";

  private final ProgramText source;
  private final LinkOptions options;
  private final Function<String, List<RelationSchema>> catalogue;
  private @Nullable Program program;

  public ProgramFile(ProgramText source) {
    this(source, new LocalIncludes());
  }

  private ProgramFile(ProgramText source, IncludedFiles files) {
    this(
        new ProgramText(source.name(), Linker.include(source.name(), source.text(), files)),
        LinkOptions.NONE,
        _ -> List.of());
  }

  private ProgramFile(
      ProgramText source, LinkOptions options, Function<String, List<RelationSchema>> catalogue) {
    this.source = source;
    this.options = options;
    this.catalogue = catalogue;
  }

  /** The program that was named, or else the lines that were given with {@code -e}. */
  public static ProgramFile read(@Nullable String name, List<String> lines) {
    if ((name == null) == lines.isEmpty()) {
      throw CommandFailure.badInput(
          "give one PROGRAM: a file, a name that `accrete rules` lists, or -e TEXT.");
    }
    return name == null
        ? new ProgramFile(new ProgramText("-e", String.join("\n", lines)))
        : read(name);
  }

  /** A file of that name comes before the library's program. */
  public static ProgramFile read(String name) {
    String problem = ": there is no such file, and no such program in the library.";
    String remedy = "\n  Check the path, or see `accrete rules`.";
    return contents(name)
        .map(text -> new ProgramFile(new ProgramText(name, text)))
        .or(() -> inLibrary(name))
        .orElseThrow(() -> CommandFailure.badInput(name + problem + remedy));
  }

  /** A program of the library, which includes no file of the user's. */
  public static Optional<ProgramFile> inLibrary(String name) {
    return RuleLibrary.find(name).map(source -> new ProgramFile(source, IncludedFiles.NONE));
  }

  /**
   * The same text with these options.
   *
   * @param catalogue gives a data set's relations, should the program be compiled here
   */
  public ProgramFile with(LinkOptions options, Function<String, List<RelationSchema>> catalogue) {
    return new ProgramFile(source, options, catalogue);
  }

  /** The same, for submitting to a cluster in which this data set has the inputs. */
  public ProgramFile over(String dataset) {
    return with(
        new LinkOptions(
            options.parameters(), options.only(), options.supplied(), List.of(dataset), Map.of()),
        catalogue);
  }

  public ProgramText source() {
    return source;
  }

  public LinkOptions options() {
    return options;
  }

  /** Throws {@code ProgramError} if the text has errors. */
  public Program program() {
    if (program == null) {
      program =
          Compiler.compile(
              source.name(),
              Linker.link(source.name(), source.text(), IncludedFiles.NONE, options, catalogue));
    }
    return program;
  }

  /** A file's text, if there is such a file. */
  public static Optional<String> contents(String path) {
    Path file = Path.of(path);
    try {
      return Files.exists(file) && !Files.isDirectory(file)
          ? Optional.of(decode(path, Files.readAllBytes(file)))
          : Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * A comment may be in any encoding. In a string, bytes that are replaced would change a symbol.
   */
  private static String decode(String path, byte[] bytes) {
    String text = new String(bytes, UTF_8);
    if (Arrays.equals(bytes, text.getBytes(UTF_8))) {
      return text;
    }
    for (Matcher token = STRING_OR_COMMENT.matcher(text); token.find(); ) {
      if (token.group().startsWith("\"")
          && token.group().contains(UTF_8.newDecoder().replacement())) {
        throw CommandFailure.badInput(
            "%s:%d: this string is not UTF-8.\n  Save the program and its data as UTF-8."
                .formatted(path, text.substring(0, token.end()).lines().count()));
      }
    }
    return text;
  }
}
