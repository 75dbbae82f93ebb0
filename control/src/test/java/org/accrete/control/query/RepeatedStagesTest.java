package org.accrete.control.query;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Store;
import org.junit.jupiter.api.Test;

class RepeatedStagesTest {
  private final RepeatedStages repeats = new RepeatedStages();

  @Test
  void twoPlansThatDropEachOthersTablesAreNoticed() {
    for (int turn = 0; turn < 6; turn++) {
      run("a", "b");
    }
    assertTrue(repeats.isGoingInCircles(sealing("a")));
    assertFalse(repeats.isGoingInCircles(sealing("c")));
  }

  @Test
  void aTableMayBeDerivedAnyNumberOfTimesBetweenNewTablesOrLosses() {
    for (int turn = 0; turn < 100; turn++) {
      run("a", "b", "new" + turn);
    }
    for (int turn = 0; turn < 100; turn++) {
      run("a", "b");
      repeats.excuse();
    }
  }

  private void run(String... names) {
    for (String name : names) {
      assertFalse(repeats.isGoingInCircles(sealing(name)), name);
      repeats.sealed(sealing(name));
    }
  }

  private static StagePlan sealing(String name) {
    Seal seal = new Seal(name, List.of(), new Seal.Temporary(), Optional.empty());
    Store store =
        new Store(
            name,
            List.of(Type.NUMBER),
            Store.Merge.SET,
            new Route.Anywhere(),
            List.of(),
            Optional.of(seal));
    return new StagePlan(
        name,
        List.of(),
        List.of(store),
        List.of(),
        StagePlan.Depth.SHALLOW,
        StagePlan.Recovery.RECOMPUTE);
  }
}
