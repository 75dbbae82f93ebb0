package org.accrete.server.routes;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.QuerySubmission;
import org.accrete.compiler.ProgramCache;
import org.accrete.control.api.ClusterService;
import org.accrete.core.rows.RelationSchema;
import org.junit.jupiter.api.Test;

class ProgramLinkerTest {
  /** A listing counts the rows of every small relation, which can take seconds. */
  @Test
  void linkingAsksOnlyForTheSchemasOfTheDataSetThatIsNamed() {
    List<String> asked = new ArrayList<>();
    ClusterService service =
        (ClusterService)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ClusterService.class},
                (_, method, arguments) -> {
                  asked.add(method.getName() + Arrays.toString(arguments));
                  return CompletableFuture.completedFuture(
                      List.of(RelationSchema.ofNumbers("source", "x")));
                });
    ProgramText program = new ProgramText("p.dl", "?- source(x).");
    new ProgramLinker(service, new ProgramCache(0))
        .link(new QuerySubmission(null, program, "sky", null, null, null, null, null));
    assertEquals(List.of("schemas[sky]"), asked);
  }
}
