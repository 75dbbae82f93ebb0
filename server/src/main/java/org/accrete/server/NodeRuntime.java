package org.accrete.server;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import java.util.logging.Logger;
import org.accrete.control.Node;
import org.accrete.control.port.Consensus;
import org.accrete.control.port.FolderIdentity;
import org.accrete.core.env.Network;
import org.accrete.core.env.NodeId;
import org.accrete.core.usage.ResourceUsage;
import org.accrete.server.process.BuildId;
import org.accrete.server.process.DataFolder;
import org.accrete.server.process.FatalExit;
import org.accrete.server.process.MachineHardware;
import org.accrete.server.process.MeteredDisk;
import org.accrete.server.process.StoreLimit;
import org.accrete.server.process.ThreadScheduler;
import org.accrete.server.routes.PartRowReader;
import org.accrete.storage.local.BudgetedMemory;
import org.accrete.storage.local.FileDisk;

/** The deterministic node on real threads, a real disk and real memory. */
record NodeRuntime(
    Node node,
    ThreadScheduler threads,
    BudgetedMemory memory,
    PartRowReader reader,
    ExecutorService readers)
    implements AutoCloseable {

  /** Nothing runs until the threads are released. */
  static NodeRuntime assemble(
      ServerSettings settings,
      DataFolder folder,
      Network network,
      LongSupplier networkBytes,
      FolderIdentity identity,
      Consensus consensus)
      throws IOException {
    NodeId self = settings.self();
    ThreadScheduler threads = new ThreadScheduler(settings.threads(), FatalExit::because);
    FileDisk disk =
        new FileDisk(
            folder.tables(),
            StoreLimit.of(folder.consensus(), settings.diskBytes()),
            FatalExit::withoutDisk);
    BudgetedMemory memory =
        new BudgetedMemory(MemoryPlan.of(settings.memoryBytes()).budgetBytes(), disk);
    MeteredDisk metered = new MeteredDisk(disk);
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    Node node =
        new Node(
            new org.accrete.control.ControlSettings(
                self,
                BuildId.current(),
                settings.hostId(),
                settings.rack(),
                settings.threads(),
                new SecureRandom().nextLong(),
                settings.coordinatorIds(),
                ProcessHandle.current().pid(),
                folder.root().toString(),
                folder.id(self),
                settings.partitions(),
                settings.copies(),
                settings.memoryBytes(),
                settings.tuning()),
            threads,
            InstantSource.system(),
            network,
            metered,
            memory,
            new MachineHardware(threads, metered, settings.threads()),
            () ->
                new ResourceUsage(
                    networkBytes.getAsLong(), disk.writtenBytes(), system.getProcessCpuTime()),
            identity,
            consensus,
            Logger.getLogger(Node.class.getName())::info);
    ExecutorService readers =
        Executors.newFixedThreadPool(
            2 * settings.threads(), Thread.ofPlatform().name("reader-", 0).daemon().factory());
    return new NodeRuntime(
        node,
        threads,
        memory,
        new PartRowReader(node.service(), node.heap(), self, network, readers),
        readers);
  }

  @Override
  public void close() {
    readers.shutdownNow();
    threads.close();
  }
}
