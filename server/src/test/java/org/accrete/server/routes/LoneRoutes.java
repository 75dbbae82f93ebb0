package org.accrete.server.routes;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.accrete.control.api.ClusterService;
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.time.ProcessorUse;
import org.accrete.core.time.TimeMeter;
import org.accrete.core.usage.ResourceUsage;
import org.accrete.server.identity.AddressBook;
import org.accrete.server.security.AllowedFolders;
import org.accrete.storage.local.BudgetedMemory;
import org.accrete.storage.local.FileDisk;

/** What routes need in order to be tested without a cluster. */
final class LoneRoutes {
  private LoneRoutes() {}

  static LocalNode node(Path folder, HeapBudget heap) throws IOException {
    return new LocalNode(
        new NodeId("node:1"),
        AddressBook.UNMOVED,
        "",
        1,
        new BudgetedMemory(16 << 20, new FileDisk(folder)),
        heap,
        1,
        AllowedFolders.NONE,
        Optional::empty,
        () -> Duration.ZERO,
        CompletableFuture::new,
        () -> false,
        new TimeMeter(1, () -> 0, () -> ProcessorUse.ofComputing(0, 0), () -> ResourceUsage.NONE)
            ::read);
  }

  static ClusterService leader(InvocationHandler answers) {
    return (ClusterService)
        Proxy.newProxyInstance(
            LoneRoutes.class.getClassLoader(), new Class<?>[] {ClusterService.class}, answers);
  }
}
