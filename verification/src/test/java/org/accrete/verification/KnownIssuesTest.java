package org.accrete.verification;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The known issues and the tests that are expected to fail name the same journal entries. The
 * README names those of the page's first sections, which hold the losses, wrong answers and broken
 * promises.
 */
class KnownIssuesTest {
  private static final Path ROOT = Path.of("..");
  private static final Path PAGE = ROOT.resolve("docs/known-issues.md");
  private static final Pattern EXPECTS_FAILURE =
      Pattern.compile("ExpectedFailure\\.of|mark\\.xfail");
  private static final Pattern JOURNAL_LINK = Pattern.compile("journal/[^)]+");
  private static final Pattern ENTRY = Pattern.compile("([\\w-]+\\.md)\"");

  @Test
  void everyExpectedFailureIsAKnownIssue() throws IOException {
    String page = Files.readString(PAGE);
    assertEquals(List.of(), testedEntries().stream().filter(each -> !links(page, each)).toList());
  }

  @Test
  void everyDefectHasAnExpectedFailureOrSaysThatItHasNone() throws IOException {
    Set<String> tested = testedEntries();
    assertEquals(
        List.of(),
        Files.readAllLines(PAGE).stream()
            .takeWhile(line -> !line.equals("## Shapes of query that are slow"))
            .filter(line -> isRow(line) && !line.contains("†"))
            .filter(row -> tested.stream().noneMatch(entry -> links(row, entry)))
            .toList());
  }

  @Test
  void theReadmeListsExactlyTheDefectsThatBreakAPromise() throws IOException {
    Stream<String> grave =
        Files.readAllLines(PAGE).stream()
            .takeWhile(line -> !line.equals("## A node exits, or the cluster waits"))
            .filter(KnownIssuesTest::isRow);
    Stream<String> listed =
        Files.readAllLines(ROOT.resolve("README.md")).stream()
            .dropWhile(line -> !line.equals("## Known issues"))
            .skip(1)
            .takeWhile(line -> !line.startsWith("#"))
            .filter(line -> line.startsWith("- "));
    assertEquals(firstLinks(grave), firstLinks(listed));
  }

  private static boolean isRow(String line) {
    return line.matches("\\| (?!symptom|---).*");
  }

  private static List<String> firstLinks(Stream<String> lines) {
    return lines
        .map(line -> JOURNAL_LINK.matcher(line).results().findFirst().orElseThrow().group())
        .toList();
  }

  private static boolean links(String text, String entry) {
    return text.contains("journal/bugs/" + entry);
  }

  private static Set<String> testedEntries() throws IOException {
    Set<String> entries = new TreeSet<>();
    for (Path folder : testFolders()) {
      try (Stream<Path> files = Files.walk(folder)) {
        for (Path file : files.filter(each -> each.toString().matches(".*\\.(java|py)")).toList()) {
          String source = Files.readString(file);
          if (EXPECTS_FAILURE.matcher(source).find()) {
            ENTRY.matcher(source).results().forEach(named -> entries.add(named.group(1)));
          }
        }
      }
    }
    entries.removeIf(entry -> Files.notExists(ROOT.resolve("journal/bugs").resolve(entry)));
    return entries;
  }

  private static List<Path> testFolders() throws IOException {
    try (Stream<Path> modules = Files.list(ROOT)) {
      return Stream.concat(
              modules.map(module -> module.resolve("src/test/java")),
              Stream.of(ROOT.resolve("clients/python/tests")))
          .filter(Files::isDirectory)
          .toList();
    }
  }
}
