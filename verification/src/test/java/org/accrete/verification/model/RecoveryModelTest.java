package org.accrete.verification.model;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Has Spin search every interleaving of the models in {@code model/}. */
class RecoveryModelTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {"recovery.pml", "elimination.pml", "parents.pml", "flood.pml", "links.pml"})
  void noInterleavingFinishesWithAFactMissing(String model) throws Exception {
    String verdict = search(model, "INTACT");
    assertTrue(verdict.contains("errors: 0"), verdict);
    assertFalse(verdict.contains("not completed") || verdict.contains("too small"), verdict);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ONE_WAVE",
        "NO_HISTORY",
        "NO_REFIRE",
        "NO_DRAIN",
        "MARKS_STAY",
        "SWEEPS_ALL",
        "BEHIND_FOR_ONE"
      })
  void eachSafeguardIsNeeded(String flaw) throws Exception {
    String verdict = search("recovery.pml", flaw);
    assertTrue(verdict.contains("assertion violated (((fact"), verdict);
  }

  @Test
  void aPlannedMoveLosesNoFactAndUndoesNoFiring() throws Exception {
    String verdict = search("recovery.pml", "PLANNED_MOVES");
    assertTrue(verdict.contains("errors: 0"), verdict);
    assertFalse(verdict.contains("not completed") || verdict.contains("too small"), verdict);
  }

  @ParameterizedTest
  @ValueSource(strings = {"MOVES_UNSAVED", "FIRES_ON"})
  void eachWaitOfAPlannedMoveIsNeeded(String flaw) throws Exception {
    String verdict = search("recovery.pml", flaw);
    assertTrue(verdict.contains("assertion violated") && verdict.contains("!(planned)"), verdict);
  }

  @Test
  void theStageCanFinishAfterTheLastFault() throws Exception {
    String verdict = search("recovery.pml", "NEVER_FINISHES");
    assertTrue(verdict.contains("assertion violated (epoch"), verdict);
  }

  @Test
  void aSealedPartitionMustTakeNewLinks() throws Exception {
    String verdict = search("elimination.pml", "DROPS_ROWS");
    assertTrue(
        verdict.contains("assertion violated (((") && verdict.contains("sealedParent"), verdict);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROPS_ROWS", "COUNTED_CELLS", "OFFERS_ONCE"})
  void eachSafeguardOfTheFloodIsNeeded(String flaw) throws Exception {
    String verdict = search("flood.pml", flaw);
    assertTrue(verdict.contains("assertion violated  !(wrong)"), verdict);
  }

  @ParameterizedTest
  @ValueSource(strings = {"elimination.pml", "flood.pml"})
  void componentsCanFinishAfterAFault(String model) throws Exception {
    String verdict = search(model, "NEVER_FINISHES");
    assertTrue(verdict.contains("assertion violated (faults"), verdict);
  }

  @ParameterizedTest
  @ValueSource(strings = {"REPLACES_AT_ONCE", "PAIRS_CUT_EARLY"})
  void aRestoredParentMustWaitForItsPairs(String flaw) throws Exception {
    String verdict = search("parents.pml", flaw);
    assertTrue(verdict.contains("assertion violated ((covered"), verdict);
  }

  @ParameterizedTest
  @CsvSource({
    "NO_FENCE, duplicated",
    "FROM_RECEIPT, duplicated",
    "ANY_STREAM, duplicated",
    "TRUSTS_WRITES, missing",
    "IGNORES_GAPS, missing",
    "OUTLIVES_EVICTION, barred",
    "NEVER_RESUMES, repeated"
  })
  void eachSafeguardOfAResumedLinkIsNeeded(String flaw, String claim) throws Exception {
    String verdict = search("links.pml", flaw);
    assertTrue(
        verdict
            .lines()
            .anyMatch(line -> line.contains("assertion violated") && line.contains(claim)),
        verdict);
  }

  private String search(String model, String variant) throws IOException, InterruptedException {
    boolean installed =
        Pattern.compile(File.pathSeparator)
            .splitAsStream(System.getenv().getOrDefault("PATH", ""))
            .anyMatch(place -> Files.isExecutable(Path.of(place, "spin")));
    assumeTrue(installed, "the model is not checked: install spin and a C compiler");
    Files.copy(Path.of("model", model), folder.resolve(model));
    Process spin =
        new ProcessBuilder("spin", "-D" + variant, "-run", "-O2", "-DSAFETY", "-m100000", model)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(spin.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    spin.waitFor();
    return output;
  }
}
