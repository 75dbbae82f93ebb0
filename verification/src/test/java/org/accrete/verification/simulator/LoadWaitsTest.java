package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.world.Timeline.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.control.api.Caller;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.port.NodeTuning;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.RowSource;
import org.accrete.core.time.Activity;
import org.accrete.workloads.GeneratorSpec;
import org.junit.jupiter.api.Test;

/** The makers of a load's parts say what they wait for, and only while they do. */
class LoadWaitsTest {
  private final LargeCluster large = new LargeCluster(4, 1, NodeTuning.DEFAULT);

  @Test
  void clusteringWaitsForInputAndForCopies() {
    try (SimulatedCluster _ = large.cluster) {
      large.form();
      assertEquals(List.of(0L, 0L), waits());
      load(new GeneratorSpec("graph", 1, 100_000, Map.of()).sources().getFirst());
      large.timeline.runUntil(() -> false, SECOND);
      List<Long> waits = waits();
      assertTrue(waits.stream().allMatch(nanos -> nanos > 0), waits::toString);
      large.timeline.runUntil(() -> false, SECOND);
      assertEquals(waits, waits());
    }
  }

  private void load(RowSource source) {
    String relation = source.schema().relation();
    LoadRequest request =
        new LoadRequest(
            "load",
            "web",
            List.of(source.schema()),
            false,
            List.of(source.schema().columns().getFirst()),
            false,
            Optional.empty(),
            Map.of());
    long load = large.ask(service -> service.beginLoad(Caller.OPERATOR, request));
    List<RowBlock> blocks = new ArrayList<>();
    source.readAll(blocks::add);
    for (int index = 0; index < blocks.size(); index++) {
      int block = index;
      large.ask(
          service -> service.putBlock(Caller.OPERATOR, load, relation, block, blocks.get(block)));
    }
    large.ask(service -> service.commitLoad(Caller.OPERATOR, load, blocks.size()));
  }

  private List<Long> waits() {
    return List.of(waited(Activity.WAITING_FOR_INPUT), waited(Activity.WAITING_FOR_COPY));
  }

  private long waited(Activity cause) {
    return large.cluster.machines.stream()
        .mapToLong(each -> each.incarnation().orElseThrow().node().time().read().nanos(cause))
        .sum();
  }
}
