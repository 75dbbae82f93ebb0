package org.accrete.storage.upload;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.DurablePart;
import org.accrete.core.storage.PartDraft;
import org.accrete.core.table.Part;
import org.accrete.storage.files.PartFiles;

/**
 * A {@link PartDraft} on this node's disk. Once it is whole, a {@link PartUpload} takes it over.
 */
public final class DraftFile implements PartDraft {
  private final NodeId self;
  private final PartFiles files;
  private final Function<UploadRequest, CompletableFuture<DurablePart>> uploader;
  private final String name;
  private long size;
  private boolean handedOver;

  public DraftFile(
      NodeId self,
      PartFiles files,
      Function<UploadRequest, CompletableFuture<DurablePart>> uploader) {
    this.self = self;
    this.files = files;
    this.uploader = uploader;
    name = files.newUnnamed();
  }

  @Override
  public void append(MemorySegment bytes) {
    try {
      files.writeUnnamed(name, size, bytes);
      size += bytes.byteSize();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public CompletableFuture<DurablePart> publish(Part part, List<Part> mergedFrom) {
    return uploader.apply(handOver(part, Optional.empty(), mergedFrom));
  }

  @Override
  public CompletableFuture<MemorySegment> keepLocally(Part part) {
    UploadRequest request = handOver(part, Optional.of(List.of(self)), List.of());
    return uploader.apply(request).thenApply(_ -> request.bytes());
  }

  private UploadRequest handOver(Part part, Optional<List<NodeId>> targets, List<Part> mergedFrom) {
    try {
      UploadRequest request =
          new UploadRequest(
              part, files.mapUnnamed(name, part), Optional.of(name), targets, mergedFrom);
      handedOver = true;
      return request;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    if (!handedOver) {
      files.deleteLeftover(name);
    }
  }
}
