package org.accrete.storage.upload;

import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.accrete.base.table.Part;
import org.accrete.storage.download.Intake;
import org.accrete.storage.files.LocalParts;
import org.accrete.storage.files.PartFiles;
import org.accrete.storage.message.Surroundings;

/**
 * The parts that this node is publishing. A bounded number are under way; the rest wait in order.
 */
public final class Publications {
  private static final int MAX_UNDER_WAY = 128;

  private final Surroundings world;
  private final PartFiles files;
  private final LocalParts local;
  private final Intake intake;
  private final List<Publication> underWay = new ArrayList<>();

  /** Bounded by the publishers' memory, which holds the bytes of each. */
  private final Queue<Publication> waiting = new ArrayDeque<>();

  public Publications(Surroundings world, PartFiles files, LocalParts local, Intake intake) {
    this.world = world;
    this.files = files;
    this.local = local;
    this.intake = intake;
  }

  public void add(Publication publication) {
    waiting.add(publication);
  }

  public List<Publication> of(Part part) {
    return underWay.stream().filter(publication -> publication.part().equals(part)).toList();
  }

  public boolean isIdle() {
    return underWay.isEmpty();
  }

  public void advance() {
    underWay.removeIf(publication -> publication.advance(this::keepHere));
    while (underWay.size() < MAX_UNDER_WAY && !waiting.isEmpty()) {
      Publication next = waiting.remove();
      if (!next.advance(this::keepHere)) {
        underWay.add(next);
      }
    }
  }

  private void keepHere(Publication publication) {
    Part part = publication.part();
    if (local.isSound(part)) {
      world.post(() -> publication.storedAt(world.self()));
    } else if (local.isVacant(part)) {
      publication.acquire().ifPresent(bytes -> write(publication, bytes));
    } else {
      local.verify(part);
    }
  }

  private void write(Publication publication, MemorySegment bytes) {
    Part part = publication.part();
    boolean needsFsync = publication.needsFsync();
    local.claim(part);
    world.perform(
        () -> {
          files.write(part, 0, bytes);
          files.finish(part, needsFsync);
        },
        () -> {
          publication.release();
          intake.install(part);
          publication.storedAt(world.self());
        },
        failure -> {
          publication.release();
          local.abandon(part);
          publication.refusedAt(world.self(), String.valueOf(failure.getMessage()));
        });
  }
}
