package org.accrete.storage.download;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Memory;
import org.accrete.core.storage.PartRecipe;
import org.accrete.core.table.Part;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunLimits;
import org.accrete.core.table.RunMerger;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.RunWriter;
import org.accrete.core.table.TableFile;
import org.accrete.core.table.WrittenRun;
import org.accrete.storage.files.PartFiles;
import org.accrete.storage.files.WriteBuffer;
import org.accrete.storage.message.Chunking;

/**
 * Makes a part from runs that this node has: by merging them, or by any other {@link PartRecipe}.
 */
public record PartMerger(PartFiles files, Memory memory, Chunking chunking, RunLimits limits) {
  /** Writes the part's draft, or fails. It computes for long, and waits for the disk. */
  void make(Part part, PartRecipe recipe, Map<Part, MemorySegment> runs) throws IOException {
    long[] position = {0};
    try (WriteBuffer buffer =
        new WriteBuffer(
            memory, chunking, piece -> position[0] += write(part, position[0], piece))) {
      WrittenRun run = recipe.write(runs, buffer::append);
      if (!run.part(part.table(), part.partition(), part.ordinal()).equals(part)) {
        throw new IOException("the runs merge into other bytes");
      }
      buffer.flush();
    } catch (RuntimeException e) {
      throw new IOException(e);
    }
  }

  PartRecipe merging(List<Part> runs) {
    return new PartRecipe() {
      @Override
      public List<Part> inputs() {
        return runs;
      }

      @Override
      public WrittenRun write(Map<Part, MemorySegment> inputs, Consumer<MemorySegment> output) {
        return merge(inputs, output);
      }
    };
  }

  private WrittenRun merge(Map<Part, MemorySegment> runs, Consumer<MemorySegment> output) {
    RunContext context = new RunContext(memory, new SymbolDictionary(), limits);
    List<TableFile> opened =
        runs.entrySet().stream()
            .map(run ->
                TableFile.open(run.getKey(), run.getValue(), context.symbols(), memory.pager()))
            .toList();
    RunSchema schema = opened.getFirst().schema();
    if (schema.types().contains(Type.SYMBOL)) {
      throw new IllegalArgumentException("merging symbols costs more than receiving them");
    }
    try (RunWriter writer = new RunWriter(schema, context, output).withoutStatistics()) {
      RunMerger.merge(opened, RowMerge.SET, context).drainTo(writer);
      return writer.finish();
    }
  }

  private long write(Part part, long position, MemorySegment piece) {
    try {
      files.write(part, position, piece);
      return piece.byteSize();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
