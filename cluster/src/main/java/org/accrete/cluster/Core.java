package org.accrete.cluster;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.logging.Logger;
import org.accrete.base.world.Network;
import org.accrete.base.world.NodeId;
import org.accrete.cluster.process.Build;
import org.accrete.cluster.process.DataFolder;
import org.accrete.cluster.process.Halt;
import org.accrete.cluster.process.Threads;
import org.accrete.cluster.routes.RowReader;
import org.accrete.control.Node;
import org.accrete.control.port.Consensus;
import org.accrete.control.port.Tuning;
import org.accrete.storage.local.BudgetedMemory;
import org.accrete.storage.local.FileDisk;

/** The deterministic node on real threads, a real disk and real memory. */
record Core(
    Node node, Threads threads, BudgetedMemory memory, RowReader reader, ExecutorService readers)
    implements AutoCloseable {

  /** Nothing runs until the threads are released. */
  static Core assemble(
      NodeSettings settings, DataFolder folder, Network network, Optional<Consensus> consensus)
      throws IOException {
    NodeId self = new NodeId(settings.advertise());
    Threads threads = new Threads(settings.threads(), Halt::because);
    FileDisk disk = new FileDisk(folder.tables(), Halt::withoutDisk);
    BudgetedMemory memory =
        new BudgetedMemory(MemoryPlan.of(settings.memoryBytes()).budgetBytes(), disk);
    Node node =
        new Node(
            new org.accrete.control.NodeSettings(
                self,
                Build.current(),
                settings.hostId(),
                settings.threads(),
                new SecureRandom().nextLong(),
                settings.coordinatorIds(),
                ProcessHandle.current().pid(),
                folder.root().toString(),
                settings.partitions(),
                settings.memoryBytes(),
                Tuning.DEFAULT.forCluster(settings.expectedNodes(), settings.slack())),
            threads,
            InstantSource.system(),
            network,
            disk,
            memory,
            consensus,
            Logger.getLogger(Node.class.getName())::info);
    ExecutorService readers =
        Executors.newFixedThreadPool(
            2 * settings.threads(), Thread.ofPlatform().name("reader-", 0).daemon().factory());
    return new Core(
        node, threads, memory, new RowReader(node.service(), self, network, readers), readers);
  }

  @Override
  public void close() {
    readers.shutdownNow();
    threads.close();
  }
}
