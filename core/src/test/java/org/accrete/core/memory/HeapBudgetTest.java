package org.accrete.core.memory;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import org.accrete.core.columns.SymbolDictionary;
import org.junit.jupiter.api.Test;

class HeapBudgetTest {
  @Test
  void theStageThatHoldsMostFailsAndSmallOnesGoOn() {
    HeapBudget budget = new HeapBudget(1000);
    HeapBudget.Account large = budget.open();
    HeapBudget.Account small = budget.open();
    budget.retain(List.of(large, small));
    large.charge(950);
    small.charge(100);
    assertThrows(LimitExceeded.class, large::check);

    budget.retain(List.of(small));
    small.charge(900);
    assertThrows(LimitExceeded.class, () -> small.charge(1));
  }

  @Test
  void aDictionaryAsksBeforeItGrowsAndSurvivesARefusal() {
    SymbolDictionary symbols = new SymbolDictionary(new HeapBudget(1 << 20).open()::charge);
    long kept = symbols.intern("kept");
    assertThrows(LimitExceeded.class, () -> symbols.intern(new byte[2 << 20]));
    assertEquals(kept, symbols.intern("kept"));
    assertEquals(4, symbols.longest());
  }
}
