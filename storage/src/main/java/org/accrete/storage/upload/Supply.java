package org.accrete.storage.upload;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import org.accrete.base.table.Part;
import org.accrete.base.world.NodeId;
import org.accrete.storage.files.LocalParts;
import org.accrete.storage.files.PartFiles;
import org.accrete.storage.message.Frame;
import org.accrete.storage.message.Message;
import org.accrete.storage.message.Surroundings;

/**
 * Answers peers' downloads, from a part that is being published or from the disk. Chunks are read a
 * few at a time, off the agent's thread.
 */
public final class Supply {
  private static final int MAX_READS = 8;

  /** Further requests are dropped, and made again by their downloads. */
  private static final int MAX_WAITING = 16_384;

  private record Request(NodeId from, Part part, int chunk) {}

  private final Surroundings world;
  private final PartFiles files;
  private final LocalParts local;
  private final Publications publications;
  private final LinkedHashSet<Request> waiting = new LinkedHashSet<>();
  private final Set<Request> reading = new HashSet<>();

  public Supply(Surroundings world, PartFiles files, LocalParts local, Publications publications) {
    this.world = world;
    this.files = files;
    this.local = local;
    this.publications = publications;
  }

  public void asked(NodeId from, Part part) {
    boolean present = local.has(part) || !publications.of(part).isEmpty();
    world.send(from, present ? new Message.Present(part) : new Message.Absent(part));
  }

  public void wanted(NodeId from, Part part, int chunk) {
    Request request = new Request(from, part, chunk);
    boolean valid = chunk >= 0 && chunk < world.chunking().count(part);
    if (valid && waiting.size() < MAX_WAITING && !reading.contains(request)) {
      waiting.add(request);
    }
  }

  public void advance() {
    while (reading.size() < MAX_READS && !waiting.isEmpty()) {
      serve(waiting.removeFirst());
    }
  }

  private void serve(Request request) {
    Part part = request.part();
    long start = world.chunking().start(request.chunk());
    for (Publication publication : publications.of(part)) {
      Optional<MemorySegment> bytes = publication.acquire();
      if (bytes.isPresent()) {
        send(
            request,
            into -> into.copyFrom(bytes.get().asSlice(start, into.byteSize())),
            publication::release);
        return;
      }
    }
    if (local.has(part)) {
      send(request, into -> files.read(part, start, into), () -> {});
    } else {
      world.send(request.from(), new Message.Absent(part));
    }
  }

  private interface Filler {
    void fill(MemorySegment into) throws IOException;
  }

  private void send(Request request, Filler filler, Runnable afterwards) {
    Part part = request.part();
    Runnable finish =
        () -> {
          reading.remove(request);
          afterwards.run();
        };
    reading.add(request);
    world.perform(
        () -> {
          Frame frame =
              Frame.of(
                  new Message.Chunk(part, request.chunk()),
                  world.chunking().length(part, request.chunk()));
          filler.fill(frame.payload());
          world.send(request.from(), frame);
        },
        finish,
        _ -> {
          finish.run();
          local.verify(part);
        });
  }
}
