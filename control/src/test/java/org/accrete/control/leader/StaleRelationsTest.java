package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import org.accrete.control.api.Recipe;
import org.accrete.control.message.LeaderRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Saved relations whose inputs change. */
class StaleRelationsTest extends SavingScenario {

  @Test
  void anAppendStopsQueriesThatReadWhatWasSavedBesideIt() {
    save("sky", REACH);
    assertEquals(List.of(), notesOnReading("sky.reach"));
    append(10);
    cluster.replaceLeader();

    assertEquals(List.of("sky.reach: edge in data set sky has gained rows"), stale());
    assertTrue(refusalOfReading("sky.reach").endsWith("--save-as sky --replace"));
    save("sky", REACH);
    assertEquals(List.of(), stale());
    assertEquals(List.of(), notesOnReading("sky.reach"));
  }

  @Test
  void aResultThatWasSavedElsewhereCanStillBeRead() {
    save("results", REACH);
    save("results", copy("results.reach", "again"));
    drop("sky", Optional.empty());
    cluster.load("sky", 10);

    assertEquals(2, stale().size());
    assertTrue(
        notesOnReading("results.again")
            .getFirst()
            .contains("edge in data set sky has been replaced"));
  }

  @Test
  void stalenessIsInheritedAndRenewedInOrder() {
    save("sky", REACH);
    save("results", copy("sky.reach", "kept"));
    save("sky", copy("results.kept", "back"));
    append(10);

    List<String> targets =
        refusalOfReading("sky.back")
            .lines()
            .filter(line -> line.contains("accrete query"))
            .map(line -> line.replaceAll(".* --save-as (\\w+) .*", "$1"))
            .toList();
    assertEquals(List.of("sky", "results", "sky"), targets);
    save("sky", REACH);
    save("results", copy("sky.reach", "kept"));
    assertTrue(refusalOfReading("sky.back").contains("back in data set sky is stale"));
  }

  @Test
  void whatWasMadeFromADroppedInputCanBeReadUntilThatIsLoadedAgain() {
    save("sky", REACH);
    drop("sky", Optional.of("edge"));

    assertTrue(
        notesOnReading("sky.reach").getFirst().contains("First load or save edge in data set sky"));
    cluster.load("sky", 10);
    assertTrue(refusalOfReading("sky.reach").contains("edge in data set sky has been replaced"));
  }

  @Test
  void anInputThatIsDroppedAfterAnAppendMayHaveGrown() {
    save("sky", ".decl one(x: number) .output one one(1).");
    save("sky", copy("sky.one", "two"));
    append(10);
    drop("sky", Optional.of("one"));

    assertTrue(refusalOfReading("sky.two").contains("one in data set sky has been dropped"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"sky", "scratch"})
  void droppingTheStepsBetweenHidesNoChange(String place) {
    save("sky", REACH);
    save(place, copy("sky.reach", "first"));
    save(place, copy(place + ".first", "second"));
    save("sky", copy(place + ".second", "trees"));
    drop(place, Optional.of("first"));
    drop(place, Optional.of("second"));
    drop("sky", Optional.of("reach"));
    assertTrue(notesOnReading("sky.trees").getFirst().contains("has been dropped"));

    drop("sky", Optional.of("edge"));
    cluster.load("sky", 10);
    assertTrue(refusalOfReading("sky.trees").contains("edge in data set sky has been replaced"));
  }

  @Test
  void droppingADataSetOfStepsHidesNoAppend() {
    save("scratch", REACH);
    save("sky", copy("scratch.reach", "trees"));
    drop("scratch", Optional.empty());
    append(10);

    assertTrue(refusalOfReading("sky.trees").contains("edge in data set sky has gained rows"));
  }

  @Test
  void renewingTheStepsElsewhereHidesNoChange() {
    save("first", REACH);
    save("second", copy("first.reach", "step"));
    save("sky", copy("second.step", "trees"));
    append(10);
    save("first", REACH);
    save("second", copy("first.reach", "step"));

    assertTrue(refusalOfReading("sky.trees").contains("edge in data set sky has gained rows"));
  }

  @Test
  void theAdviceSaysThatRenewingDeletesAppendedRows() {
    String one = ".decl one(x: number) .output one one(1).";
    save("sky", one);
    save(
        "sky",
        ".decl one(x: number) .input one .decl edge(x: number, y: number) .output edge"
            + " edge(x, x) :- one(x).");
    append(10);
    save("sky", one);

    String refusal = cluster.refusal(new LeaderRequest.Submit(ADA, request(REACH))).message();
    assertTrue(refusal.contains("Rows were appended to edge in data set sky"), refusal);
  }

  @Test
  void anAppendWhileTheQueryRunsCounts() {
    long slow = submit(ADA, saving("slow", "sky", REACH));
    append(10);

    assertTrue(finish(slow).notes().getLast().contains("stale already"));
    assertEquals(1, stale().size());
  }

  @Test
  void anAppendOfNoRowsDoesNotCount() {
    save("sky", REACH);
    append(0);

    assertEquals(List.of(), stale());
  }

  @Test
  void inputsThatNoOutputNeedsDoNotCount() {
    save(
        "sky",
        ".decl edge(x: number, y: number) .input edge .decl one(x: number) .output one one(1).");
    save("sky", REACH);
    append(10);

    assertEquals(1, stale().size());
    finish(submit(ADA, request(".decl reach(x: number) .input reach " + copy("sky.one", "out"))));
  }

  @Test
  void aQueryThatReplacesWhatItReadsIsNotMadeStaleByItself() {
    save("sky", REACH);
    save("sky", copy("sky.reach", "reach"));
    assertEquals(List.of(), stale());

    save("sky", copy("sky.reach", "step"));
    save("sky", copy("sky.step", "reach"));
    assertEquals(List.of("sky.step: reach in data set sky has been replaced"), stale());

    append(10);
    assertTrue(refusalOfReading("sky.reach").contains("Repeat the queries that made reach"));
  }

  @Test
  void itStillFollowsAnInputThatItMadeStale() {
    save("sky", REACH);
    save("sky", copy("sky.reach", "step"));
    save("sky", copy("sky.step", "reach"));
    save("sky", REACH.replace("reach", "step"));
    assertEquals(List.of("sky.reach: step in data set sky has been replaced"), stale());

    drop("sky", Optional.of("step"));
    assertTrue(refusalOfReading("sky.reach").contains("step in data set sky has been replaced"));
  }

  @Test
  void butNotOnceThatIsMadeFromItsOwnRows() {
    save("sky", REACH);
    for (int round = 0; round < 2; round++) {
      save("sky", copy("sky.reach", "between"));
      save("sky", copy("sky.between", "step"));
      assertEquals(List.of(), stale());
      save("sky", copy("sky.step", "reach"));
    }
    save("sky", copy("sky.reach", "between"));
    save("sky", copy("sky.between", "step"));
    drop("sky", Optional.of("between"));
    assertEquals(List.of(), notesOnReading("sky.reach"));
  }

  @Test
  void aVersionTellsGainedRowsFromAReplacement() {
    save("sky", REACH);
    Recipe.Input read = cluster.state().recipes().getFirst().inputs().getFirst();
    append(10);
    assertTrue(edge().created() <= read.version() && read.version() < edge().version());

    drop("sky", Optional.of("edge"));
    cluster.load("sky", 10);
    assertTrue(read.version() < edge().created());
  }

  @Test
  void aLongChainIsJudgedWholeAndRenewedInSteps() {
    save("sky", REACH.replace("reach", "step0"));
    for (int step = 1; step < 300; step++) {
      save("sky", copy("sky.step" + (step - 1), "step" + step));
    }
    append(10);

    assertEquals(300, stale().size());
    String refusal = refusalOfReading("sky.step299");
    assertTrue(refusal.contains("First renew step279"), refusal);
    assertEquals(20, refusal.lines().filter(line -> line.contains("accrete query")).count());
  }

  @Test
  void droppingAnInputThatHasChangedLiftsNoRefusal() {
    save("sky", REACH);
    append(10);
    drop("sky", Optional.of("edge"));
    cluster.replaceLeader();

    assertTrue(refusalOfReading("sky.reach").contains("edge in data set sky has gained rows"));
  }

  @Test
  void norDoesDroppingTheStepsAfterOneThatWasReplaced() {
    save("sky", REACH);
    save("sky", copy("sky.reach", "step"));
    save("sky", copy("sky.step", "last"));
    save("sky", REACH);
    drop("sky", Optional.of("step"));

    assertTrue(refusalOfReading("sky.last").contains("reach in data set sky has been replaced"));
  }

  @Test
  void aRecipeGoesWithItsLastRelation() {
    save("sky", REACH);
    save("sky", REACH);
    cluster.pass(1000);
    assertEquals(1, cluster.state().recipes().size());

    drop("sky", Optional.of("reach"));
    cluster.pass(1000);
    assertEquals(0, cluster.state().recipes().size());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void anInputThatGrowsAndIsDroppedWhileASaveRunsHasChanged(int rows) {
    save("sky", ".decl one(x: number) .output one one(1).");
    long query = submit(ADA, saving("slow", "sky", REACH));
    append(rows);
    drop("sky", Optional.of("edge"));
    cluster.replaceLeader();
    finish(query);

    if (rows == 0) {
      assertTrue(notesOnReading("sky.reach").getFirst().contains("has been dropped"));
    } else {
      assertTrue(refusalOfReading("sky.reach").contains("edge in data set sky has changed"));
    }
  }
}
