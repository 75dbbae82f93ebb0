package org.accrete.control;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Optional;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.RunningStage;
import org.accrete.core.plan.StagePlan;
import org.accrete.runtime.port.StageOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class OrdersBuilderTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theWorkersAreToldWhetherAStageIsSuspended(boolean suspended) {
    StagePlan plan = new StagePlan("stage", List.of(), List.of(), List.of());
    Catalogue state = new Catalogue();
    state.put(
        new RunningStage(
            1,
            1,
            "ada",
            plan,
            0,
            0,
            List.of(),
            Optional.empty(),
            0,
            false,
            suspended,
            false,
            List.of()));

    StageOrder order = new OrdersBuilder(state.view()).orders(state).stages().getFirst();

    assertEquals(suspended, order.suspended());
  }
}
