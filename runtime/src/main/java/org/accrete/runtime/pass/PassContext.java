package org.accrete.runtime.pass;

import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.env.Network;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;
import org.accrete.core.memory.CorruptSpill;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.memory.LimitExceeded;
import org.accrete.core.memory.MemoryExhausted;
import org.accrete.core.memory.MemoryPool;
import org.accrete.core.storage.PartStorage;
import org.accrete.core.table.CorruptBlock;
import org.accrete.core.table.Part;
import org.accrete.core.table.RunLimits;
import org.accrete.core.table.TableFile;
import org.accrete.core.time.TimeMeter;
import org.accrete.core.usage.UsageMeter;
import org.accrete.core.wire.Codec;
import org.accrete.runtime.port.PassOrder;
import org.accrete.runtime.port.RuntimeLimits;

/** What the work of passes needs of its node. */
public record PassContext(
    NodeId self,
    int workers,
    RuntimeLimits limits,
    Scheduler scheduler,
    Network network,
    MemoryPool memory,
    HeapBudget heap,
    PartStorage storage,
    UsageMeter meter,
    TimeMeter time) {

  RunLimits runLimits() {
    return RunLimits.forVectorsOf(limits.vectorRows());
  }

  void send(NodeId to, RangeMessage message) {
    network.send(to, Network.Traffic.RANGES, Codec.encode(RangeMessage.class, message));
  }

  TableFile open(Part part, MemorySegment bytes, SymbolDictionary symbols) {
    return TableFile.open(part, bytes, symbols, memory.pager()::readAhead);
  }

  /** Runs a step at the pass's expense. What a sound node may meet goes to {@code failed}. */
  int attempt(PassOrder pass, IntSupplier step, Consumer<RuntimeException> failed) {
    long startNanos = scheduler.nanos();
    try {
      return step.getAsInt();
    } catch (MemoryExhausted | LimitExceeded | CorruptSpill | UncheckedIOException failure) {
      failed.accept(failure);
    } catch (CorruptBlock corrupt) {
      storage.suspect(corrupt.part());
      failed.accept(corrupt);
    } catch (InternalError unreadable) {
      // How the JVM reports that a mapped file was cut short or could not be read.
      failed.accept(new CorruptSpill("could not be read"));
    } finally {
      meter.worked(pass.account(), scheduler.nanos() - startNanos);
    }
    return 0;
  }

  /** Why some work failed on this node, for the user. */
  String describe(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null
        ? describe(cause)
        : "on node " + self + ", " + Optional.ofNullable(failure.getMessage()).orElse("" + failure);
  }
}
