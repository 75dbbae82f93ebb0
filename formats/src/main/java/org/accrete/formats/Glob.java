package org.accrete.formats;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.accrete.core.rows.InputError;
import org.accrete.formats.common.FileErrors;

/**
 * Expands {@code *}, {@code ?}, {@code [0-9]} and <code>{a,b}</code> in a path, as a shell does.
 * Whatever matches and cannot be read is an error, since leaving it out would lose rows.
 */
final class Glob {
  private static final Pattern CHOICE = Pattern.compile("(?<![\\\\\\[])\\{([^{}]*)}");
  private static final int MOST_CHOICES = 10_000;

  private Glob() {}

  static List<Path> expand(Path folder, String pattern) {
    try {
      if (Files.exists(folder.resolve(pattern), NOFOLLOW_LINKS)) {
        return List.of(folder.resolve(pattern));
      }
      if (pattern.contains("**")) {
        throw new InputError(
            FileErrors.excerpt(pattern),
            "** would match only one level of folders, and miss the files at other depths",
            "Write one * for each level, and one .input for each depth.");
      }
      Path steps = Path.of(pattern);
      List<Path> found = List.of(steps.isAbsolute() ? steps.getRoot() : folder);
      for (Path step : steps) {
        found =
            found.stream().flatMap(parent -> matches(parent, step.toString()).stream()).toList();
      }
      List<Path> files = found.stream().filter(Glob::exists).sorted().toList();
      if (!files.isEmpty()) {
        requireEveryChoice(steps, files);
      }
      return files;
    } catch (InvalidPathException | PatternSyntaxException e) {
      throw new InputError(
          FileErrors.excerpt(pattern),
          "this is neither a file's name nor a pattern",
          "Write something like filename=\"trees/tree_*.dat\".");
    }
  }

  private static List<Path> matches(Path parent, String step) {
    if (!exists(parent) || !Files.isDirectory(parent)) {
      return List.of();
    }
    if (!step.matches(".*[*?\\[{].*")) {
      return List.of(parent.resolve(step));
    }
    List<Path> matches = new ArrayList<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(parent, step)) {
      for (Path entry : entries) {
        if (step.startsWith(".") || !entry.getFileName().toString().startsWith(".")) {
          matches.add(entry);
        }
      }
    } catch (IOException e) {
      throw FileErrors.unreadable(parent, e);
    } catch (DirectoryIteratorException e) {
      throw FileErrors.unreadable(parent, Objects.requireNonNull(e.getCause()));
    }
    return matches;
  }

  /** False only if nothing has the name. A broken link, or a folder that is closed, is an error. */
  static boolean exists(Path path) {
    try {
      Files.readAttributes(path, BasicFileAttributes.class);
      return true;
    } catch (NoSuchFileException e) {
      if (Files.isSymbolicLink(path)) {
        throw FileErrors.brokenLink(path);
      }
      return false;
    } catch (IOException e) {
      throw FileErrors.unreadable(path, e);
    }
  }

  /** Each name that braces spell out, in all of the steps together, must lead to a file. */
  private static void requireEveryChoice(Path steps, List<Path> files) {
    Map<List<Path>, String> spellings = Map.of(files, steps.isAbsolute() ? "/" : "");
    for (int step = 0; step < steps.getNameCount(); step++) {
      int fromEnd = steps.getNameCount() - step;
      List<String> choices = choices(steps.getName(step).toString());
      Map<List<Path>, String> longer = new LinkedHashMap<>();
      spellings.forEach((candidates, prefix) -> {
        for (String choice : choices) {
          List<Path> matching =
              choices.size() == 1 ? candidates : matching(candidates, fromEnd, choice);
          if (matching.isEmpty()) {
            throw new InputError(
                FileErrors.excerpt(steps.toString()),
                "no file matches "
                    + FileErrors.excerpt(choice)
                    + (prefix.isEmpty() ? "" : " in " + prefix),
                "Correct the name, or take it out of the braces.");
          }
          longer.putIfAbsent(matching, prefix + choice + "/");
        }
      });
      spellings = longer;
    }
  }

  private static List<Path> matching(List<Path> files, int fromEnd, String step) {
    PathMatcher matcher = files.getFirst().getFileSystem().getPathMatcher("glob:" + step);
    return files.stream()
        .filter(file -> matcher.matches(file.getName(file.getNameCount() - fromEnd)))
        .toList();
  }

  private static List<String> choices(String step) {
    Matcher braces = CHOICE.matcher(step);
    List<String> prefixes = List.of("");
    int end = 0;
    for (; braces.find(); end = braces.end()) {
      String between = step.substring(end, braces.start());
      List<String> words = List.of(braces.group(1).split(",", -1));
      if ((long) prefixes.size() * words.size() > MOST_CHOICES) {
        throw new InputError(
            FileErrors.excerpt(step),
            "the braces spell out more than " + MOST_CHOICES + " names",
            "Use * or [0-9].");
      }
      prefixes =
          prefixes.stream()
              .flatMap(prefix -> words.stream().map(word -> prefix + between + word))
              .toList();
    }
    String rest = step.substring(end);
    return prefixes.stream().map(prefix -> prefix + rest).toList();
  }
}
