package org.accrete.compiler.link;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Map;
import java.util.Optional;
import org.accrete.compiler.Compiler;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A user's copy of the library, or of a few of its files, in which one has been edited. */
final class CopiedLibraryTest {
  private static final String EDIT = "// edited\n";

  @ParameterizedTest
  @CsvSource({
    "forests, parts/catalogue, parts/catalogue",
    "infall, parts/main-branches, parts/catalogue",
    "infall, parts/main-branches, parts/main-progenitors",
    "sublink-trees, descendants, descendants",
    "sublink-trees, descendants, parts/ranks"
  })
  void theEditedFileIsIncludedOnce(String program, String copied, String edited) {
    String name = "copy/" + program + ".dl";
    IncludedFiles files =
        path ->
            path.equals("copy/" + edited + ".dl")
                ? LibrarySources.text(edited).map(text -> EDIT + text)
                : path.equals("copy/" + copied + ".dl")
                    ? LibrarySources.text(copied)
                    : LibrarySources.text(program).filter(_ -> path.equals(name));
    for (String whole :
        new String[] {
          Linker.include(name, LibrarySources.text(program).orElseThrow(), files),
          Linker.include("main.dl", ".include \"" + name + "\"", files)
        }) {
      assertEquals(2, whole.split(EDIT, -1).length);
      assertFalse(whole.contains(IncludeExpansion.LIBRARY + edited));
      Compiler.compile(name, whole);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "main.dl, progenitors, progenitors.dl",
    "main.dl, forests, parts/catalogue.dl",
    "parts/catalogue.dl, parts/catalogue, parts/catalogue.dl"
  })
  void aProgramOfTheLibraryStaysWholeAndAPartMayExtendItsOriginal(
      String name, String included, String own) {
    Map<String, String> files = Map.of(own, EDIT);
    String whole =
        Linker.include(
            name, ".include \"" + included + "\"", path -> Optional.ofNullable(files.get(path)));
    assertFalse(whole.contains(EDIT));
    assertTrue(whole.contains(IncludeExpansion.LIBRARY + included));
  }
}
