package org.accrete.client.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Map;
import org.junit.jupiter.api.Test;

final class JsonTest {
  /** A library entry, which has a summary too, is given as the program. */
  private static QuerySubmission submissionWith(String field) {
    String json =
        """
        {"%s": {"n": "2"}, "program": {"name": "p", "text": "", "summary": ""}}
        """
            .formatted(field);
    return Json.decodeRequest(QuerySubmission.class, json.getBytes(UTF_8));
  }

  @Test
  void aMisspeltFieldOfASubmissionIsRefused() {
    assertEquals(Map.of("n", "2"), submissionWith("parameters").parameters());
    String message =
        String.valueOf(
            assertThrows(IllegalArgumentException.class, () -> submissionWith("params"))
                .getMessage());
    assertTrue(message.contains("no field 'params'"), message);
  }

  @Test
  void soIsOneOfAnyOtherRequest() {
    byte[] json = "{\"folder\": \"/run\", \"snapshot\": [9]}".getBytes(UTF_8);
    Exception refusal =
        assertThrows(
            IllegalArgumentException.class,
            () -> Json.decodeRequest(LoadApi.Simulation.class, json));
    assertTrue(String.valueOf(refusal.getMessage()).contains("no field 'snapshot'"));
  }
}
