package org.accrete.server.routes;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.accrete.control.api.Attendance;
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.time.TimeMeter;
import org.accrete.server.identity.AddressBook;
import org.accrete.server.security.AllowedFolders;
import org.accrete.storage.local.BudgetedMemory;

/**
 * What the routes need to know about the node that serves them.
 *
 * @param url where this node answers
 * @param expectedNodes how many must have joined before the first table is made
 * @param obstacle why no leader can be elected or reached, if this node knows
 * @param sick whether the leader has found this node sick
 */
public record LocalNode(
    NodeId self,
    AddressBook addresses,
    String url,
    int threads,
    BudgetedMemory memory,
    HeapBudget heap,
    int expectedNodes,
    AllowedFolders allowedFolders,
    Supplier<Optional<String>> obstacle,
    Supplier<Duration> longestStep,
    Supplier<CompletableFuture<Attendance>> rollCall,
    BooleanSupplier sick,
    Supplier<TimeMeter.Reading> time) {
  String withObstacle(String message) {
    return message + obstacle.get().map(why -> "; " + why).orElse("");
  }
}
