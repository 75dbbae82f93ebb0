package org.accrete.runtime.components;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Relabelling;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.table.Part;
import org.accrete.runtime.port.StageOrder;
import org.junit.jupiter.api.Test;

final class BroadcastTablesTest {
  private static final long CONTACTS = 1;
  private static final long LABELS = 2;
  private static final Relabelling TO_COMPONENTS =
      new Relabelling(Optional.of(CONTACTS), Optional.empty());
  private static final Relabelling TO_LABELS =
      new Relabelling(Optional.of(CONTACTS), Optional.of(LABELS));

  private final LentParts lent = new LentParts();
  private final RecentComponents recent = new RecentComponents(() -> 0);
  private final List<Part> contacts =
      IntStream.range(0, 40).mapToObj(at -> lent.add(CONTACTS, at, at, at + 1)).toList();
  private final List<Part> labels = List.of(lent.add(LABELS, 0, 0, 99));

  @Test
  void aStageThatBeginsBeforeTheLastHasEndedSharesItsComponents() {
    BroadcastTables first = prepared(TO_COMPONENTS);
    lent.reads.clear();

    BroadcastTables second = prepared(TO_LABELS);
    assertEquals(labels, List.copyOf(lent.reads.keySet()));
    assertSame(first.components(TO_COMPONENTS), second.components(TO_LABELS));

    first.release();
    assertEquals(1, second.components(TO_LABELS).count());
    second.release();
    assertEquals(Optional.empty(), recent.use(CONTACTS));
    assertEquals(0, lent.openLeases);
  }

  @Test
  void contactsComeInTheirTurnsAndAreGivenBackAsTheyAreUnited() {
    BroadcastTables tables = tables(TO_COMPONENTS);
    assertFalse(tables.prepare(lent.storage, Runnable::run));
    assertEquals(contacts.reversed(), List.copyOf(lent.reads.keySet()));

    lent.lend(part -> part.partition() < CellComponents.FIRST_FILES);
    assertFalse(tables.prepare(lent.storage, Runnable::run));

    assertEquals(0, lent.openLeases);
  }

  private BroadcastTables prepared(Relabelling relabelling) {
    BroadcastTables tables = tables(relabelling);
    assertFalse(tables.prepare(lent.storage, Runnable::run));
    lent.lend(_ -> true);
    assertTrue(tables.prepare(lent.storage, Runnable::run));
    return tables;
  }

  private BroadcastTables tables(Relabelling relabelling) {
    Source cells =
        new Source.Cells(
            0,
            Optional.empty(),
            Optional.of(relabelling),
            Optional.empty(),
            List.of(new Binding(0, 0), new Binding(1, 1)));
    Pipeline scan = new Pipeline(0, List.of(Type.NUMBER, Type.NUMBER), cells, List.of());
    StageOrder order =
        new StageOrder(
            3,
            "analyst",
            new StagePlan("labels", List.of(), List.of(), List.of(scan)),
            Map.of(CONTACTS, contacts, LABELS, labels),
            3,
            List.of(),
            0,
            Optional.empty(),
            false,
            false,
            List.of(),
            List.of());
    return new BroadcastTables(order, new NativeMemory(), recent, part -> -part.partition());
  }
}
