package org.accrete.verification;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Keeps the documents whole. {@code ExamplesTest} runs their commands. */
class DocumentsTest {
  private static final Path ROOT = Path.of("..");

  @Test
  void everyLinkLeadsToAFileAndAHeading() throws IOException {
    assertEquals(List.of(), MarkdownLinks.broken(ROOT));
  }

  @ParameterizedTest
  @CsvSource({"docs, docs/README.md", "docs, mkdocs.yml", "journal, journal/README.md"})
  void everyPageIsListed(String folder, String contents) throws IOException {
    String listed = Files.readString(ROOT.resolve(contents));
    assertEquals(
        List.of(),
        pagesIn(folder).stream()
            .map(page -> ROOT.resolve(folder).relativize(page).toString())
            .filter(name -> !name.equals("README.md"))
            .filter(name -> !listed.contains("(" + name) && !listed.contains("docs/" + name))
            .toList(),
        "missing from " + contents);
  }

  @Test
  void everyExampleIsRunOrMarkedAsNotRun() throws IOException {
    for (Path page : PageExamples.pages(ROOT)) {
      assertEquals(
          List.of(),
          PageExamples.of(page).untested(),
          page
              + " has examples that no test runs; see 'Examples in the documents' in"
              + " CONTRIBUTING.md");
    }
  }

  @Test
  void anUnmarkedBlockOfNoKnownKindIsNoticed() {
    String block = "```ruby\nputs 1\n```\n";
    assertEquals(List.of("puts 1\n"), PageExamples.parse(block).untested());
    assertEquals(List.of("puts 1"), PageExamples.parse("Try:\n\n    puts 1\n").untested());
    assertEquals(List.of(), PageExamples.parse("<!-- not run: no Ruby -->\n" + block).untested());
  }

  @Test
  void commitsAreNamedOnlyInTheJournal() throws IOException {
    Pattern hash = Pattern.compile("`(?=\\w*\\d)(?=\\w*[a-f])[0-9a-f]{7,10}`");
    for (Path page : PageExamples.pages(ROOT)) {
      assertEquals(
          List.of(),
          hash.matcher(Files.readString(page)).results().map(each -> each.group()).toList(),
          page::toString);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "ARCHITECTURE.md, [A-Z]\\w+",
    "docs/internals/mechanisms.md, [A-Z]\\w+",
    "verification/README.md, \\w+Test"
  })
  void theClassesThatAreNamedExist(String page, String className) throws IOException {
    Set<String> files;
    try (Stream<Path> modules = Files.list(ROOT)) {
      files =
          modules
              .map(module -> module.resolve("src"))
              .filter(Files::isDirectory)
              .flatMap(DocumentsTest::fileNames)
              .collect(Collectors.toSet());
    }
    assertEquals(
        List.of(),
        Pattern.compile("`(" + className + ")`")
            .matcher(Files.readString(ROOT.resolve(page)))
            .results()
            .map(name -> name.group(1))
            .filter(name -> !files.contains(name + ".java"))
            .toList());
  }

  @Test
  void thePagesAndSectionsThatTheSourcesNameExist() throws IOException {
    Pattern reference = Pattern.compile("(?:'([A-Z][\\w ]+)' in )?(docs/[\\w/-]+\\.md)");
    List<String> missing = new ArrayList<>();
    int sections = 0;
    for (Path source : mainSources()) {
      // The formatter splits a long message into several literals.
      String text = Files.readString(source).replaceAll("\"\\s+\\+ \"", "");
      for (MatchResult named : reference.matcher(text).results().toList()) {
        Path page = ROOT.resolve(named.group(2));
        String heading = named.group(1) == null ? "" : "# " + named.group(1) + "\n";
        sections += heading.isEmpty() ? 0 : 1;
        if (!Files.exists(page) || !Files.readString(page).contains(heading)) {
          missing.add(source.getFileName() + " names " + named.group());
        }
      }
    }
    assertEquals(List.of(), missing);
    assertTrue(sections > 0, "no message names a section: has their form changed?");
  }

  @Test
  void theSiteBuildsWithASearchIndex() throws Exception {
    Process site = new ProcessBuilder("../bin/site").redirectErrorStream(true).start();
    String output = site.inputReader().readAllAsString();
    assumeTrue(site.waitFor() != 2, "the site is not built: install mkdocs and mkdocs-material");
    assertEquals(0, site.exitValue(), output);
    assertTrue(
        Files.readString(ROOT.resolve("target/site/search/search_index.json"))
            .contains("docs/guide/tutorial.html"));
  }

  private static List<Path> pagesIn(String folder) throws IOException {
    return MarkdownLinks.pages(ROOT).stream()
        .filter(page -> page.startsWith(ROOT.resolve(folder)))
        .toList();
  }

  private static List<Path> mainSources() throws IOException {
    List<Path> sources = new ArrayList<>();
    try (Stream<Path> modules = Files.list(ROOT)) {
      for (Path main : modules.map(module -> module.resolve("src/main/java")).toList()) {
        if (Files.isDirectory(main)) {
          try (Stream<Path> files = Files.walk(main)) {
            files.filter(Files::isRegularFile).forEach(sources::add);
          }
        }
      }
    }
    return sources;
  }

  private static Stream<String> fileNames(Path folder) {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.map(file -> file.getFileName().toString()).toList().stream();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
