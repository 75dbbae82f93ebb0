package org.accrete.control.leader;

import static org.accrete.control.leader.LeaderFixture.ADA;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.accrete.control.message.LeaderReply;
import org.accrete.control.message.LeaderRequest;
import org.accrete.core.plan.Table;
import org.accrete.core.rows.RelationSchema;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A relation's name is never read as anything but a name. */
class OddNamesTest {
  private final LeaderFixture cluster = new LeaderFixture();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "version 2 of halo",
        "version 99999999999999999999 of halo",
        "tombstones of 1",
        "former halo",
        "the other rows of halo"
      })
  void itIsLoadedAndAppendedTo(String name) {
    cluster.loaded = RelationSchema.ofNumbers(name, "from", "to");
    for (boolean append : List.of(false, true)) {
      long load = cluster.beginLoad("sky", append);
      cluster.putBlock(load, 0, 10);
      cluster.ask(new LeaderRequest.CommitLoad(ADA, load, 1), LeaderReply.Datasets.class);
    }
    List<Table> segments = cluster.segmentsOf("sky").stream().map(cluster.state()::table).toList();
    assertEquals(20, segments.stream().mapToLong(table -> table.statistics().rows()).sum());
    assertTrue(segments.stream().allMatch(Table::isClustered));
  }
}
