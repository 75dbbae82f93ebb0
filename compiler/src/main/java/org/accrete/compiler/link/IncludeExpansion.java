package org.accrete.compiler.link;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.program.ProgramLimits;
import org.accrete.compiler.program.SourcePosition;
import org.accrete.compiler.syntax.Lexer;
import org.accrete.compiler.syntax.SourceText;
import org.accrete.compiler.syntax.Token;
import org.accrete.core.query.Cancellation;

/**
 * Replaces each {@code .include} by the file's text, between line markers. A file is included once
 * at the top level, and once in each component that asks for it, so cycles and diamonds are
 * harmless.
 */
final class IncludeExpansion {
  static final String LIBRARY = "<library>/";

  private static final String PARTS = "parts/";

  private final IncludedFiles files;
  private final StringBuilder expanded = new StringBuilder();

  /** For each open brace, and lastly for the top level, the files included there. */
  private final Deque<Set<String>> included = new ArrayDeque<>();

  /** Those that say {@code .once}, and so are not included again even in another component. */
  private final Set<String> finished = new HashSet<>();

  private IncludeExpansion(IncludedFiles files) {
    this.files = files;
  }

  /** Returns the text itself if it includes nothing. */
  static String expand(String name, String text, IncludedFiles files) {
    SourceText main = new SourceText(name, text);
    if (!text.contains(".include")
        || Lexer.tokens(main).stream().noneMatch(token -> token.is(".include"))) {
      return text;
    }
    IncludeExpansion expansion = new IncludeExpansion(files);
    expansion.included.push(new HashSet<>(Set.of(expansion.beside("", name))));
    expansion.append(main, Optional.of(name), 0);
    return expansion.expanded.toString();
  }

  /** {@code own} is the user's file that has led here, unless through a program of the library. */
  private void append(SourceText source, Optional<String> own, int depth) {
    List<Token> tokens = Lexer.tokens(source);
    int copied = 0;
    for (int index = 0; index + 1 < tokens.size(); index++) {
      Token token = tokens.get(index);
      Token path = tokens.get(index + 1);
      if (token.is("{")) {
        included.push(new HashSet<>());
      } else if (token.is("}") && included.size() > 1) {
        included.pop();
      } else if (token.is(".once")) {
        finished.add(token.span().position().file());
      } else if (token.is(".include") && path.kind() == Token.Kind.STRING) {
        copy(source, copied, token.span().start());
        include(path, own, depth + 1);
        copied = path.span().end();
      }
    }
    copy(source, copied, source.text().length());
  }

  /** The text keeps its column as well as its line. */
  private void copy(SourceText source, int from, int to) {
    SourcePosition start = source.position(from);
    expanded
        .append(SourceText.lineMarker(start.file(), start.line()))
        .repeat(' ', start.column() - 1);
    expanded.append(source.text(), from, to).append('\n');
  }

  private void include(Token path, Optional<String> own, int depth) {
    Cancellation.check();
    SourceText source = find(path, own);
    if (depth > ProgramLimits.MAX_DEPTH
        || expanded.length() > ProgramLimits.MAX_EXPANDED_CHARACTERS) {
      throw path.span()
          .error(
              "the included files are nested too deeply, or come to more than 8 MiB",
              "include fewer, and move facts to `.input` files");
    }
    String name = source.position(0).file();
    if (!finished.contains(name) && included.element().add(name)) {
      append(
          source,
          name.startsWith(LIBRARY)
              ? own.filter(_ -> name.startsWith(LIBRARY + PARTS))
              : Optional.of(name),
          depth);
    }
  }

  /**
   * A file beside the including one comes before the library, except for the library's own files.
   */
  private SourceText find(Token path, Optional<String> own) {
    String includer = path.span().position().file();
    String sibling = beside(includer, path.text());
    return (includer.startsWith(LIBRARY)
            ? inLibrary(sibling.replace(LIBRARY, ""))
            : files.read(sibling).map(text -> new SourceText(sibling, text)))
        .or(() -> own.flatMap(file -> copyOfPart(path.text(), file)))
        .or(() -> inLibrary(path.text()))
        .orElseThrow(() -> notFound(path, sibling));
  }

  /** In the folder {@code parts} that is beside the user's file, or holds it. */
  private Optional<SourceText> copyOfPart(String path, String own) {
    String part = LibrarySources.withoutEnding(path) + LibrarySources.ENDING;
    String copy = beside(own.replaceFirst("(^|/)" + PARTS + "[^/]*$", "$1"), part);
    return path.startsWith(PARTS) && !copy.equals(beside("", own))
        ? files.read(copy).map(text -> new SourceText(copy, text))
        : Optional.empty();
  }

  private static Optional<SourceText> inLibrary(String path) {
    String name = LibrarySources.withoutEnding(path);
    return LibrarySources.text(name).map(text -> new SourceText(LIBRARY + name + ".dl", text));
  }

  private static ProgramError notFound(Token path, String sibling) {
    return path.span()
        .error(
            "cannot include %s: there is no file %s, and no such program in the library"
                .formatted(path.span().text(), sibling),
            "give the path from the including file's folder, or a name that `accrete rules` lists");
  }

  /** A server works on the text alone, so that it agrees with a client on any file system. */
  private String beside(String file, String path) {
    String whole =
        path.startsWith("/") ? path : file.substring(0, file.lastIndexOf('/') + 1) + path;
    List<String> steps = new ArrayList<>();
    for (String step : whole.split("/", -1)) {
      if (step.equals("..") && !steps.isEmpty() && !steps.getLast().equals("..")) {
        steps.removeLast();
      } else if (!step.isEmpty() && !step.equals(".")) {
        steps.add(step);
      }
    }
    String normalised = (whole.startsWith("/") ? "/" : "") + String.join("/", steps);
    return whole.contains("..") ? files.nameOf(whole, normalised) : normalised;
  }
}
