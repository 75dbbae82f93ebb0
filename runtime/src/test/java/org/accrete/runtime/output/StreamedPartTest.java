package org.accrete.runtime.output;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.core.table.Part;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.TableImage;
import org.accrete.runtime.components.BroadcastTables;
import org.accrete.runtime.components.RecentComponents;
import org.accrete.runtime.port.StageOrder;
import org.junit.jupiter.api.Test;

final class StreamedPartTest {
  private static final List<Type> PAIR = List.of(Type.NUMBER, Type.NUMBER);
  private static final long MEMBERS = 1;
  private static final long LABELS = 2;

  private final RunContext context = new RunContext(new NativeMemory(), new SymbolDictionary());
  private final Map<Part, MemorySegment> stored = new HashMap<>();

  @Test
  void aBackupLabelsGroupedVerticesFromTheInputsThatItsRecipeNames() {
    Map<Long, List<Part>> inputs =
        Map.of(
            MEMBERS, table(MEMBERS, 1, new long[] {10, 11, 12}, new long[] {5, 5, 6}),
            LABELS, table(LABELS, 0, new long[] {5}, new long[] {10}));
    StageOrder order =
        new StageOrder(
            3,
            "analyst",
            plan(),
            inputs,
            3,
            List.of(),
            0,
            Optional.empty(),
            false,
            false,
            List.of(),
            List.of());
    BroadcastTables none =
        new BroadcastTables(order, context.memory(), new RecentComponents(() -> 0), _ -> 0);
    StreamedPart recipe = new StreamedPart(order, 0, 0, 1, none, context);

    stored.keySet().retainAll(recipe.inputs());

    assertEquals(2, recipe.write(stored, _ -> {}).statistics().rows());
  }

  private List<Part> table(long id, int key, long[]... columns) {
    RowCursor rows =
        RowCursor.of(new RowBlock(PAIR, columns, columns[0].length, context.symbols()));
    TableImage image =
        TableImage.sorted(rows, new RunSchema(PAIR, List.of(key)), RowMerge.SET, context);
    stored.put(image.part(id, 0, 0), image.bytes());
    return List.of(image.part(id, 0, 0));
  }

  private static StagePlan plan() {
    Seal seal =
        new Seal("labels", List.of(), new Seal.Temporary(), Optional.empty())
            .by(Seal.Method.STREAMED);
    Store labels =
        new Store(
            "labels",
            PAIR,
            Store.Merge.COLLECT,
            new Route.Anywhere(),
            List.of(),
            Optional.of(seal));
    Source members =
        new Source.Cells(
            MEMBERS,
            Optional.empty(),
            Optional.empty(),
            Optional.of(LABELS),
            List.of(new Binding(0, 0), new Binding(1, 1)));
    Pipeline copy = new Pipeline(0, PAIR, members, List.of(new Step.Emit(0, List.of(0, 1))));
    return new StagePlan("labels", List.of(), List.of(labels), List.of(copy));
  }
}
