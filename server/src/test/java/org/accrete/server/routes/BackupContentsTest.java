package org.accrete.server.routes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.accrete.client.api.BackupApi;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.DatasetStatus;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.Tagging;
import org.junit.jupiter.api.Test;

class BackupContentsTest {
  @Test
  void aTagThatGoesOnceItIsListedHasTheClientTryAgain() {
    var tag = new DatasetStatus.TagStatus("old", 1, new Tagging(0, Map.of(), List.of()), 0);
    var service =
        (ClusterService)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ClusterService.class},
                (_, method, _) ->
                    method.getName().equals("tags")
                        ? CompletableFuture.completedFuture(List.of(tag))
                        : CompletableFuture.failedFuture(Refusal.notFound("no tag 'old'")));
    var begin = new BackupApi.Begin(new BackupApi.Target("id", "folder"), "sky");

    Refusal refusal =
        assertThrows(Refusal.class, () -> BackupContents.read(service, Caller.OPERATOR, begin));
    assertEquals(Refusal.Kind.UNAVAILABLE, refusal.kind());
  }
}
