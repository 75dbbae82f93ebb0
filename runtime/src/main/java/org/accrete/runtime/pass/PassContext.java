package org.accrete.runtime.pass;

import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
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

  private static final System.Logger LOG = System.getLogger(PassContext.class.getName());

  /** A file that this node should have is not here. */
  static final class Absent extends RuntimeException {
    private static final long serialVersionUID = 1L;

    Absent() {
      super(null, null, false, false);
    }
  }

  /** Fails with {@link Absent} unless this node has the file. */
  CompletableFuture<MemorySegment> bytesOf(Part file) {
    return storage.openLocal(file).thenApply(bytes -> bytes.orElseThrow(Absent::new));
  }

  RunLimits runLimits() {
    return RunLimits.forVectorsOf(limits.vectorRows());
  }

  void send(NodeId to, RangeMessage message) {
    send(to, List.of(message));
  }

  void send(NodeId to, List<RangeMessage> messages) {
    network.send(
        to,
        Network.Traffic.RANGES,
        Codec.encode(RangeMessage.Frame.class, new RangeMessage.Frame(messages)));
  }

  TableFile open(Part part, MemorySegment bytes, SymbolDictionary symbols) {
    return TableFile.open(part, bytes, symbols, memory.pager());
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
    } catch (RuntimeException | OutOfMemoryError | StackOverflowError unforeseen) {
      if (!pass.ofRuns()) {
        throw unforeseen;
      }
      // Whatever an analyst's rules cause must leave the node and its other work alone.
      LOG.log(
          System.Logger.Level.ERROR, "a task of stage " + pass.account() + " failed", unforeseen);
      failed.accept(new LimitExceeded("a task met " + unforeseen));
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
