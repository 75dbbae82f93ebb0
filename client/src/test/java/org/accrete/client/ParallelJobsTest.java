package org.accrete.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayList;
import java.util.List;
import org.accrete.client.api.ErrorResponse;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParallelJobsTest {
  @ParameterizedTest
  @CsvSource({"INVALID, 3", "FAILED, 1", "UNAVAILABLE, 1"})
  void earlierJobsAreStillTriedOnlyAfterBadInput(ErrorResponse.Kind kind, int tried) {
    List<Integer> started = new ArrayList<>();
    assertThrows(
        ClusterError.class,
        () ->
            ParallelJobs.forEach(
                new int[] {2, 1, 0},
                1,
                job -> {
                  started.add(job);
                  throw new ClusterError(kind, "no");
                }));
    assertEquals(tried, started.size());
  }
}
