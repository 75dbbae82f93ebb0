package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.link.IncludedFiles;
import org.accrete.compiler.link.Linker;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Table;
import org.accrete.server.library.RuleLibrary;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A refresh costs what the new rows cost, or else runs afresh early and says so. */
class RefreshCostTest {
  private static final int FIRST_SNAPSHOTS = 10;
  private static final int WIDTH = 20;

  /** A snapshot is small beside the rows that may be broadcast, and the catalogue is not. */
  private final InterpretedQuery query =
      new InterpretedQuery(2, new PlannerThresholds(40, 1000, 40, 4, 100, 8), new Random(1));

  @ParameterizedTest
  @CsvSource({"overlap-trees, member, 5", "gadget4-trees, ranked, 12", "sublink-trees, ranked, 10"})
  void treesAreContinuedFromTheLatestSnapshotsAlone(String name, String particles, int stages) {
    String text =
        Linker.include(
            Example.FILE, RuleLibrary.find(name).orElseThrow().text(), IncludedFiles.NONE);
    var snapshots = ArrivingSnapshots.inOrder(FIRST_SNAPSHOTS + 3, text, query, new Random(2));
    for (int loaded = 0; loaded < FIRST_SNAPSHOTS; loaded++) {
      snapshots.loadNext();
    }
    query.stored.replaceAll((_, segments) -> query.compacted(segments, 0, segments.size()));
    var save = new InterpretedSave(snapshots.program(), query);
    save.run(snapshots.expected(), 0);
    AtomicInteger optimised = new AtomicInteger();
    query.onPlan = (_, cache) -> optimised.set(cache.misses());
    while (snapshots.loadNext()) {
      save.run(snapshots.expected(), 0);
      assertEquals(List.of(), save.notes);
      assertEquals(1, optimised.get(), "how often the program was optimised");
    }

    long history = Objects.requireNonNull(query.stored.get(particles)).getFirst().id();
    for (StagePlan stage : query.stages) {
      assertFalse(Table.segmentsOf(stage.inputs()).contains(history), stage.title());
    }
    assertTrue(query.stages.size() <= stages, this::titles);
  }

  @Test
  void aResultThatFollowsTheLastSnapshotIsRunAfreshAtOnce() {
    String text =
        """
        .decl link(halo: number, progenitor: number) .input link
        .decl last(max snapshot: number) .decl branch(root: number, halo: number) .output branch
        last(h / 100) :- link(h, _).
        branch(h, h) :- last(s), link(h, _), h / 100 = s.
        branch(root, p) :- branch(root, h), link(h, p).
        """;
    var save = new InterpretedSave(Compiler.compile(Example.FILE, text), query);
    List<List<Value>> links = new ArrayList<>();
    appendLinks(links, 1, FIRST_SNAPSHOTS);
    save.run(Example.of(text, Map.of("link", links), ExampleSize.COMPONENTS).expected(), 0);
    int fresh = query.stages.size();
    for (int losses = 2; losses >= 0; losses--) {
      appendLinks(links, links.size() / WIDTH + 1, 1);
      save.run(Example.of(text, Map.of("link", links), ExampleSize.COMPONENTS).expected(), losses);
      assertEquals(
          List.of(
              "all of branch was computed afresh, since much of last changes, with all that"
                  + " follows"),
          save.notes);
    }
    assertTrue(query.stages.size() <= fresh + 3, this::titles);
    assertFalse(titles().contains("suspect rows of branch"), this::titles);
  }

  private void appendLinks(List<List<Value>> links, int first, int count) {
    List<List<Value>> more =
        LongStream.range(0, (long) count * WIDTH)
            .map(row -> 100 * (first + row / WIDTH) + row % WIDTH)
            .mapToObj(halo -> List.of(Value.of(halo), Value.of(halo - 100)))
            .toList();
    query.loadClustered("link", List.of(Type.NUMBER, Type.NUMBER), more, 0);
    links.addAll(more);
  }

  private String titles() {
    return query.stages.stream().map(StagePlan::title).toList().toString();
  }
}
