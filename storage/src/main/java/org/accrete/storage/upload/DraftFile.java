package org.accrete.storage.upload;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.env.NodeId;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.storage.PartDraft;
import org.accrete.core.table.Part;
import org.accrete.storage.files.PartFiles;
import org.accrete.storage.files.WriteBuffer;
import org.accrete.storage.message.StorageIo;

/**
 * A {@link PartDraft} on this node's disk. Once it is whole, a {@link PartUpload} takes it over.
 *
 * <p>A draft that fits in one chunk never touches the disk. Whatever the disk refuses is held in
 * memory, since the writer may be unable to make it again. Either kind is then uploaded from
 * memory, and the upload waits a while for room.
 */
public final class DraftFile implements PartDraft {
  private final StorageIo io;
  private final PartFiles files;
  private final Memory memory;
  private final Function<UploadRequest, CompletableFuture<DurablePart>> uploader;
  private final String name;

  private final ByteSink firstChunk = new ByteSink();

  /** A larger draft is the file, then the refused pieces, then the buffer. */
  private final List<MemoryBlock> refused = new ArrayList<>();

  private final WriteBuffer buffer;
  private long fileBytes;
  private boolean ownsFile;

  public DraftFile(
      StorageIo io,
      PartFiles files,
      Memory memory,
      Function<UploadRequest, CompletableFuture<DurablePart>> uploader) {
    this.io = io;
    this.files = files;
    this.memory = memory;
    this.uploader = uploader;
    name = files.newUnnamed();
    buffer = new WriteBuffer(memory, io.chunking(), this::write);
  }

  @Override
  public void append(MemorySegment bytes) {
    if (ownsFile) {
      buffer.append(bytes);
    } else if (firstChunk.size() + bytes.byteSize() <= io.chunking().chunkBytes()) {
      firstChunk.put(bytes, 0, (int) bytes.byteSize());
    } else {
      ownsFile = true;
      buffer.append(MemorySegment.ofArray(firstChunk.take()));
      buffer.append(bytes);
    }
  }

  private void write(MemorySegment bytes) {
    if (refused.isEmpty() && files.tryWriteUnnamed(name, fileBytes, bytes)) {
      fileBytes += bytes.byteSize();
    } else {
      refused.add(memory.allocate(bytes.byteSize(), block -> block.write(0, bytes)));
    }
  }

  @Override
  public CompletableFuture<DurablePart> publish(Part part, List<Part> mergedFrom) {
    return upload(part, Optional.empty(), mergedFrom);
  }

  @Override
  public CompletableFuture<DurablePart> keepLocally(Part part) {
    return upload(part, Optional.of(List.of(io.self())), List.of());
  }

  private CompletableFuture<DurablePart> upload(
      Part part, Optional<List<NodeId>> targets, List<Part> mergedFrom) {
    if (!ownsFile) {
      return uploader.apply(
          new UploadRequest(
              part,
              MemorySegment.ofArray(firstChunk.take()),
              Optional.empty(),
              targets,
              mergedFrom));
    }
    buffer.flush();
    if (refused.isEmpty()) {
      UploadRequest request =
          new UploadRequest(part, map(), Optional.of(name), targets, mergedFrom);
      ownsFile = false;
      return uploader.apply(request);
    }
    MemoryBlock whole = memory.allocate(part.bytes(), this::copyTo);
    return uploader
        .apply(new UploadRequest(part, whole.unverified(), Optional.empty(), targets, mergedFrom))
        .whenComplete((_, _) -> memory.free(whole));
  }

  private void copyTo(MemoryBlock whole) {
    if (fileBytes > 0) {
      whole.write(0, map());
    }
    long at = fileBytes;
    for (MemoryBlock block : refused) {
      whole.write(at, block.unverified());
      at += block.size();
    }
  }

  private MemorySegment map() {
    try {
      return files.mapUnnamed(name, fileBytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    buffer.close();
    refused.forEach(memory::free);
    refused.clear();
    if (ownsFile) {
      files.deleteLeftover(name);
    }
  }
}
