package org.accrete.runtime.components;

import java.lang.foreign.MemorySegment;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.storage.PartLease;
import org.accrete.core.storage.PartStorage;
import org.accrete.core.table.Part;
import org.accrete.core.table.TableImage;

/** A storage that lends parts when a test says so, and counts the leases that are open. */
final class LentParts {
  final Map<Part, CompletableFuture<PartLease>> reads = new LinkedHashMap<>();
  final List<Part> demanded = new ArrayList<>();
  int openLeases;

  private final Map<Part, MemorySegment> stored = new HashMap<>();

  final PartStorage storage =
      (PartStorage)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {PartStorage.class},
              (_, method, arguments) ->
                  method.getName().equals("read")
                      ? read((Part) arguments[0])
                      : open((Part) arguments[0]));

  /** A part of one row. */
  Part add(long table, int partition, long first, long second) {
    RowBlock row =
        new RowBlock(
            List.of(Type.NUMBER, Type.NUMBER),
            new long[][] {{first}, {second}},
            1,
            new SymbolDictionary());
    TableImage image = TableImage.unordered(row, new NativeMemory());
    Part part = image.part(table, partition, 0);
    stored.put(part, image.bytes());
    return part;
  }

  void lend(Predicate<Part> which) {
    reads.forEach((part, read) -> {
      if (!read.isDone() && which.test(part)) {
        openLeases++;
        read.complete(new PartLease(Objects.requireNonNull(stored.get(part)), () -> openLeases--));
      }
    });
  }

  private CompletableFuture<PartLease> read(Part part) {
    CompletableFuture<PartLease> read = new CompletableFuture<>();
    reads.put(part, read);
    return read;
  }

  private Optional<MemorySegment> open(Part part) {
    demanded.add(part);
    return Optional.ofNullable(stored.get(part));
  }
}
