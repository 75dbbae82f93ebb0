package org.accrete.verification;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DocumentsTest {
  private static final Pattern LOCAL_LINK = Pattern.compile("]\\(([\\w./-]+)(#[\\w-]+)?\\)");

  @ParameterizedTest
  @ValueSource(strings = {"..", "../docs", "../journal", "../benchmarks"})
  void everyLinkLeadsToAFile(String folder) throws IOException {
    List<String> broken = new ArrayList<>();
    try (DirectoryStream<Path> pages = Files.newDirectoryStream(Path.of(folder), "*.md")) {
      for (Path page : pages) {
        LOCAL_LINK
            .matcher(Files.readString(page))
            .results()
            .filter(link -> !Files.exists(page.resolveSibling(link.group(1))))
            .forEach(link -> broken.add(page + " links to " + link.group(1)));
      }
    }
    assertEquals(List.of(), broken);
  }
}
