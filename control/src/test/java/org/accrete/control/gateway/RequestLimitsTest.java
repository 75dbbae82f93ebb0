package org.accrete.control.gateway;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.control.api.Caller;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Refusal;
import org.accrete.control.message.LeaderRequest;
import org.accrete.core.rows.RelationHistory;
import org.accrete.core.wire.Codec;
import org.junit.jupiter.api.Test;

class RequestLimitsTest {
  @Test
  void aRestoreMayDescribeEachRelationOfEachTag() {
    assertDoesNotThrow(() -> check(List.of(), forManyRelations("halo"), Map.of()));
    assertDoesNotThrow(
        () -> check(List.of(), Map.of(), forManyRelations(RelationHistory.UNRECORDED)));
  }

  @Test
  void aLoadsOwnOptionsAreLimited() {
    assertThrows(Refusal.class, () -> check(List.of("x".repeat(70_000)), Map.of(), Map.of()));
  }

  private static <T> Map<String, T> forManyRelations(T value) {
    return IntStream.range(0, 10_000)
        .boxed()
        .collect(Collectors.toMap(i -> "field" + i, _ -> value));
  }

  private static void check(
      List<String> clusterBy, Map<String, String> keys, Map<String, RelationHistory> histories) {
    LeaderRequest request =
        new LeaderRequest.BeginLoad(
            Caller.OPERATOR,
            new LoadRequest(
                "id",
                "box",
                List.of(),
                false,
                clusterBy,
                true,
                Optional.empty(),
                keys,
                Optional.empty(),
                List.of(),
                histories));
    RequestLimits.check(request, Codec.encode(LeaderRequest.class, request).length);
  }
}
