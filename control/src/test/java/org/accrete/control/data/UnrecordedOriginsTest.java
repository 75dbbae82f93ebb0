package org.accrete.control.data;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.control.leadership.ManualClock;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.DatasetEntry.StoredRelation;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Table;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowOrigin;
import org.accrete.core.simulation.SimulationRecord;
import org.accrete.core.simulation.SnapshotHeader;
import org.accrete.core.table.Statistics;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A run of ten haloes was loaded at version 1, and appended to at version 3. */
class UnrecordedOriginsTest {
  private static final SimulationRecord RUN =
      new SimulationRecord(
          "GADGET-4",
          1,
          List.of(),
          true,
          Map.of(),
          List.of(new SnapshotHeader(0, 1, List.of(0L, 100L), 10, "", "")),
          List.of());

  private final WorkingState workingState = UncommittedState.of(new ManualClock());

  @ParameterizedTest
  @CsvSource({
    "1, 3, 10, PROBABLY_SIMULATED",
    "3, 3, 10, PROBABLY_SIMULATED",
    "1, 3, 0, SIMULATED",
    "1, 3, 11, PERHAPS_SIMULATED",
    "1, 4, 11, PERHAPS_SIMULATED",
    "3, 4, 11, PERHAPS_SIMULATED",
    "4, 4, 10, PERHAPS_SIMULATED",
    "4, 4, 7, LOADED"
  })
  void noRowsAreTakenForTheRunsOnEvidenceAlone(
      long created, long version, long rows, RowOrigin expected) {
    StoredRelation scale = stored(RelationSchema.ofNumbers("scale", "snapshot", "factor"), 1, 3, 1);
    StoredRelation velocity =
        stored(RelationSchema.ofNumbers("velocity", "halo", "vmax"), created, version, rows);
    DatasetEntry box =
        DatasetEntry.empty("box", "ada", 1)
            .with(List.of(scale, velocity), 4)
            .recording(Optional.of(RUN));

    assertEquals(
        expected,
        new UnrecordedOrigins(workingState.state(), box).of(velocity).orElse(RowOrigin.LOADED));
  }

  private StoredRelation stored(RelationSchema schema, long created, long version, long rows) {
    long id = workingState.issueTables(1);
    workingState.putTable(
        new Table(id, schema.types(), new Route.Anywhere(), List.of(), Statistics.counted(rows)),
        List.of());
    return new StoredRelation(schema, created, RowOrigin.UNRECORDED)
        .in(List.of(id))
        .grownBy(rows, version);
  }
}
