package org.accrete.storage.download;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Memory;
import org.accrete.core.table.Part;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunLimits;
import org.accrete.core.table.RunMerger;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.RunWriter;
import org.accrete.core.table.TableFile;
import org.accrete.storage.files.PartFiles;
import org.accrete.storage.files.WriteBuffer;
import org.accrete.storage.message.Chunking;

/**
 * Makes a part by merging runs that this node has, which costs less than receiving it. The result
 * counts only if it has the part's checksum.
 */
public record PartMerger(PartFiles files, Memory memory, Chunking chunking, RunLimits limits) {
  /** Writes the part's draft, or fails. It computes for long, and waits for the disk. */
  void merge(Part part, Map<Part, MemorySegment> runs) throws IOException {
    RunContext context = new RunContext(memory, new SymbolDictionary(), limits);
    long[] position = {0};
    try (WriteBuffer buffer =
        new WriteBuffer(
            memory, chunking, piece -> position[0] += write(part, position[0], piece))) {
      List<TableFile> opened =
          runs.entrySet().stream()
              .map(run -> TableFile.open(run.getKey(), run.getValue(), context.symbols()))
              .toList();
      RunSchema schema = opened.getFirst().schema();
      if (schema.types().contains(Type.SYMBOL)) {
        throw new IOException("no heap is reserved for its symbols");
      }
      try (RunWriter writer = new RunWriter(schema, context, buffer::append).withoutStatistics()) {
        RunMerger.merge(opened, RowMerge.SET, context).drainTo(writer);
        if (!writer.finish().part(part.table(), part.partition(), part.ordinal()).equals(part)) {
          throw new IOException("the runs merge into other bytes");
        }
      }
      buffer.flush();
    } catch (RuntimeException e) {
      throw new IOException(e);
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
