package org.accrete.core.memory;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.Stream;
import org.accrete.core.columns.SymbolDictionary;
import org.junit.jupiter.api.Test;

class HeapBudgetTest {
  @Test
  void theAnalystWhoHoldsMostLosesAStageAndTheOthersGoOn() {
    HeapBudget budget = new HeapBudget(2000);
    HeapBudget.Account modest = budget.open("ada");
    List<HeapBudget.Account> greedy = Stream.generate(() -> budget.open("eve")).limit(3).toList();

    greedy.get(0).charge(200);
    greedy.get(1).charge(250);
    greedy.get(2).charge(200);
    modest.charge(400);
    assertThrows(LimitExceeded.class, greedy.get(1)::check);
    modest.charge(10);

    greedy.forEach(HeapBudget.Account::close);
    modest.charge(590);
    assertThrows(LimitExceeded.class, () -> modest.charge(1));
  }

  @Test
  void stagesKeepAQuarterAndMessagesGetThroughWhateverRequestsHold() {
    HeapBudget budget = new HeapBudget(1600);
    HeapBudget.Account stage = budget.open("ada");

    assertFalse(budget.lease().tryResize(1201));
    assertTrue(budget.lease().tryResize(1200));
    stage.charge(400);
    assertTrue(budget.mayQueue(true));
    budget.addQueued(100);
    assertFalse(budget.mayQueue(true));
    assertTrue(budget.mayQueue(false));
    budget.addQueued(100);
    assertFalse(budget.mayQueue(false));
    stage.check();
    assertThrows(LimitExceeded.class, () -> stage.charge(1));
  }

  @Test
  void theLargestLeaseFitsAnIdleNodeWhateverTheCatalogueTakes() {
    HeapBudget budget = new HeapBudget(1600);
    budget.setCatalogueBytes(1000);
    assertTrue(budget.lease().tryResize(budget.leasableBytes()));
  }

  @Test
  void aLeaseGetsOnlyWhatStagesMessagesAndALargeCatalogueLeave() {
    HeapBudget budget = new HeapBudget(1600);
    HeapBudget.Account stage = budget.open("ada");

    stage.charge(800);
    budget.addQueued(200);
    budget.setCatalogueBytes(300);

    try (Reservation lease = budget.lease()) {
      lease.grow(500);
      assertThrows(LimitExceeded.class, () -> lease.grow(1));
    }
    assertTrue(budget.lease().tryResize(500));
  }

  @Test
  void leasesMakeWayForArrivedRowsButKeepAQuarter() {
    HeapBudget budget = new HeapBudget(1600);
    budget.arrivals().add(5000);

    assertFalse(budget.lease().tryResize(401));
    assertTrue(budget.lease().tryResize(400));
  }

  @Test
  void aDictionaryAsksBeforeItGrowsAndSurvivesARefusal() {
    SymbolDictionary symbols = new SymbolDictionary(new HeapBudget(1 << 20).open("ada")::charge);
    long kept = symbols.intern("kept");
    assertThrows(LimitExceeded.class, () -> symbols.intern(new byte[2 << 20]));
    assertEquals(kept, symbols.intern("kept"));
    assertEquals(4, symbols.longest());
  }
}
