package org.accrete.verification;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the links between a tree's Markdown pages that lead nowhere. */
public final class MarkdownLinks {
  private static final Pattern LOCAL_LINK = Pattern.compile("]\\(([\\w./-]*)(?:#([\\w-]+))?\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");

  private MarkdownLinks() {}

  /** The pages at the top of the tree, and in the folders that hold documents. */
  public static List<Path> pages(Path root) throws IOException {
    List<Path> pages = new ArrayList<>();
    for (String folder : List.of(".", "benchmarks", "verification")) {
      pages.addAll(pagesIn(root.resolve(folder), 1));
    }
    for (String folder : List.of("docs", "journal", "deploy")) {
      pages.addAll(pagesIn(root.resolve(folder), 2));
    }
    return pages;
  }

  /** A release lacks some of the folders. */
  private static List<Path> pagesIn(Path folder, int depth) throws IOException {
    if (!Files.exists(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.walk(folder, depth)) {
      return files.filter(file -> file.toString().endsWith(".md")).sorted().toList();
    }
  }

  public static List<String> broken(Path root) throws IOException {
    List<String> broken = new ArrayList<>();
    for (Path page : pages(root)) {
      for (MatchResult link : LOCAL_LINK.matcher(Files.readString(page)).results().toList()) {
        Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
        if (!Files.exists(target)
            || (link.group(2) != null && !anchors(target).contains(link.group(2)))) {
          broken.add(root.relativize(page) + " has " + link.group());
        }
      }
    }
    return broken;
  }

  private static List<String> anchors(Path page) throws IOException {
    return HEADING
        .matcher(Files.readString(page))
        .results()
        .map(heading -> heading.group(1).toLowerCase(Locale.ROOT))
        .map(title -> title.replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }
}
