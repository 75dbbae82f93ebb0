package org.accrete.storage.upload;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;
import org.accrete.storage.files.LocalParts;
import org.accrete.storage.files.PartFiles;
import org.accrete.storage.message.StorageFrame;
import org.accrete.storage.message.StorageIo;
import org.accrete.storage.message.StorageMessage;

/**
 * Answers peers' downloads, from a part that is being published or from the disk. Chunks are read a
 * few at a time, off the agent's thread.
 */
public final class ChunkServer {
  private static final int MAX_READS = 8;

  /** Further requests are dropped, and made again by their downloads. */
  private static final int MAX_WAITING = 16_384;

  private record ChunkRequest(NodeId from, Part part, int chunk) {}

  private final StorageIo io;
  private final PartFiles files;
  private final LocalParts local;
  private final PartUploads uploads;
  private final Consumer<Part> unreadable;
  private final LinkedHashSet<ChunkRequest> waiting = new LinkedHashSet<>();
  private final Set<ChunkRequest> reading = new HashSet<>();

  public ChunkServer(
      StorageIo io,
      PartFiles files,
      LocalParts local,
      PartUploads uploads,
      Consumer<Part> unreadable) {
    this.unreadable = unreadable;
    this.io = io;
    this.files = files;
    this.local = local;
    this.uploads = uploads;
  }

  public void asked(NodeId from, Part part) {
    if (local.has(part) || !uploads.of(part).stream().allMatch(PartUpload::hasEnded)) {
      boolean sending =
          Stream.concat(reading.stream(), waiting.stream())
              .anyMatch(each -> each.from().equals(from) && each.part().equals(part));
      io.send(from, new StorageMessage.Present(part, sending));
    } else if (local.isUnusable(part)) {
      io.send(from, new StorageMessage.Damaged(part));
    } else {
      io.send(from, new StorageMessage.Absent(part));
    }
  }

  public void wanted(NodeId from, StorageMessage.Want want) {
    int end = Math.min(want.end(), io.chunking().count(want.part()));
    for (int chunk = Math.max(0, want.first());
        chunk < end && waiting.size() < MAX_WAITING;
        chunk++) {
      ChunkRequest request = new ChunkRequest(from, want.part(), chunk);
      if (!reading.contains(request)) {
        waiting.add(request);
      }
    }
  }

  public void advance() {
    while (reading.size() < MAX_READS && !waiting.isEmpty()) {
      serve(waiting.removeFirst());
    }
  }

  private void serve(ChunkRequest request) {
    Part part = request.part();
    long start = io.chunking().start(request.chunk());
    for (PartUpload upload : uploads.of(part)) {
      Optional<MemorySegment> bytes = upload.acquire();
      if (bytes.isPresent()) {
        send(
            request,
            into -> into.copyFrom(bytes.get().asSlice(start, into.byteSize())),
            upload::release);
        return;
      }
    }
    if (local.has(part) && local.isUncached(part)) {
      send(request, into -> files.readUncached(part, start, into), () -> {});
    } else if (local.has(part)) {
      send(request, into -> files.read(part, start, into), () -> {});
    } else if (local.isUnusable(part)) {
      send(request, into -> files.salvage(part, start, into), () -> {});
    } else {
      io.send(request.from(), new StorageMessage.Absent(part));
    }
  }

  private interface Filler {
    void fill(MemorySegment into) throws IOException;
  }

  private void send(ChunkRequest request, Filler filler, Runnable afterwards) {
    Part part = request.part();
    Runnable finish =
        () -> {
          reading.remove(request);
          afterwards.run();
        };
    reading.add(request);
    io.runBlocking(
        () -> {
          StorageFrame frame =
              StorageFrame.of(
                  new StorageMessage.Chunk(part, request.chunk()),
                  io.chunking().length(part, request.chunk()));
          filler.fill(frame.payload());
          io.send(request.from(), frame);
        },
        finish,
        _ -> {
          finish.run();
          unreadable.accept(part);
        });
  }
}
