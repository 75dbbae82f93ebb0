package org.accrete.core.memory;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.stream.Stream;
import org.accrete.core.columns.SymbolDictionary;
import org.junit.jupiter.api.Test;

class HeapBudgetTest {
  @Test
  void theAnalystWhoHoldsMostLosesAStageAndTheOthersGoOn() {
    HeapBudget budget = new HeapBudget(1000);
    HeapBudget.Account modest = budget.open("ada");
    List<HeapBudget.Account> greedy = Stream.generate(() -> budget.open("eve")).limit(3).toList();
    budget.retain(Stream.concat(Stream.of(modest), greedy.stream()).toList());
    greedy.get(0).charge(200);
    greedy.get(1).charge(250);
    greedy.get(2).charge(200);
    modest.charge(400);
    assertThrows(LimitExceeded.class, greedy.get(1)::check);
    modest.charge(10);

    budget.retain(List.of(modest));
    modest.charge(590);
    assertThrows(LimitExceeded.class, () -> modest.charge(1));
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
