package org.accrete.storage.download;

import static org.accrete.storage.message.Surroundings.SECOND;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.accrete.base.table.Part;
import org.accrete.base.table.Unread;
import org.accrete.base.world.NodeId;
import org.accrete.storage.download.Download.Urgency;
import org.accrete.storage.files.LocalParts;
import org.accrete.storage.files.PartFiles;
import org.accrete.storage.manifest.ManifestView;
import org.accrete.storage.message.Message;
import org.accrete.storage.message.Surroundings;
import org.jspecify.annotations.Nullable;

/**
 * Gets sound copies onto this node's disk, for whoever keeps wishing for them: a reader, a peer
 * that offers a part, or repair. A wish that is not repeated lapses, and its half-written file
 * goes.
 */
public final class Intake {
  private static final long LEASE_NANOS = 15 * SECOND;
  private static final long FAULT_PAUSE_NANOS = 2 * SECOND;

  /** Further offers are dropped, and made again by their publishers. */
  private static final int MAX_WISHES_FOR_OFFERS = 4096;

  /** Mapping a part this small costs less than making the next stage ask for it twice. */
  private static final long EAGER_MAPPING_BYTES = 4 << 20;

  private final Surroundings world;
  private final ManifestView view;
  private final PartFiles files;
  private final LocalParts local;
  private final Downloads downloads;
  private final Map<Part, Wish> wishes = new LinkedHashMap<>();

  public Intake(
      Surroundings world,
      ManifestView view,
      PartFiles files,
      LocalParts local,
      Downloads downloads) {
    this.world = world;
    this.view = view;
    this.files = files;
    this.local = local;
    this.downloads = downloads;
  }

  /** Has the part mapped, for a reader of all but those columns. */
  public void demand(Part part, Unread unread) {
    Wish wish = renew(part, Urgency.DEMANDED);
    wish.unread = wish.unread == null ? unread : wish.unread.and(unread);
  }

  void repair(Part part) {
    renew(part, Urgency.REPAIR);
  }

  public void offered(NodeId from, Part part, MemorySegment payload) {
    if (local.isSound(part)) {
      world.send(from, new Message.Stored(part));
    } else if (wishes.size() < MAX_WISHES_FOR_OFFERS || wishes.containsKey(part)) {
      Wish wish = renew(part, Urgency.OFFERED);
      wish.offerers.add(from);
      wish.fault = null;
      wish.pursue();
      if (wish.download != null) {
        wish.download.presentAt(from);
        if (payload.byteSize() == part.bytes() && downloads.admitUnasked()) {
          wish.download.acceptUnasked(from, payload);
        }
      }
    }
  }

  /** Puts a file that the caller claimed, wrote and fsynced on the shelf. */
  public void install(Part part) {
    local.install(part);
    if (view.owns(part.partition()) && part.bytes() <= EAGER_MAPPING_BYTES) {
      local.map(part, Unread.NONE);
    }
  }

  /** Whether a wish for the part is getting nowhere for now. */
  boolean isStuck(Part part) {
    Wish wish = wishes.get(part);
    return wish != null
        && (wish.fault != null || (wish.download != null && wish.download.isStuck()));
  }

  public Set<Part> unavailable() {
    Set<Part> unavailable = new LinkedHashSet<>();
    wishes.forEach((part, wish) -> {
      if (wish.download != null && wish.download.isHopeless()) {
        unavailable.add(part);
      }
    });
    return Collections.unmodifiableSet(unavailable);
  }

  public void advance() {
    wishes.values().removeIf(Wish::advance);
  }

  private Wish renew(Part part, Urgency urgency) {
    Wish wish = wishes.computeIfAbsent(part, Wish::new);
    wish.renewedNanos = world.nanos();
    if (urgency.compareTo(wish.urgency) < 0) {
      wish.urgency = urgency;
    }
    return wish;
  }

  private final class Wish implements Destination {
    final Part part;
    final boolean needsFsync;
    final Set<NodeId> offerers = new LinkedHashSet<>();
    Urgency urgency = Urgency.REPAIR;

    /** What none of its readers touches, if it has any. */
    @Nullable Unread unread;

    @Nullable Download download;
    @Nullable String fault;
    long faultNanos;
    long renewedNanos;
    boolean lapsed;

    Wish(Part part) {
      this.part = part;
      needsFsync = view.needsFsync(part);
    }

    /** Says whether the wish is over. */
    boolean advance() {
      if (local.isSound(part)) {
        offerers.forEach(node -> world.send(node, new Message.Stored(part)));
        offerers.clear();
        if (unread == null || local.mapping(part, unread).isPresent()) {
          return true;
        }
      }
      if (world.nanos() - renewedNanos > LEASE_NANOS || view.isDead(part)) {
        if (download == null) {
          return true;
        }
        lapsed = true;
        download.cancel("nobody wants the part any more");
      } else {
        pursue();
      }
      return false;
    }

    void pursue() {
      if (download != null) {
        download.hurry(urgency);
      } else if (local.isVacant(part)) {
        if (fault == null || world.nanos() - faultNanos > FAULT_PAUSE_NANOS) {
          local.claim(part);
          lapsed = false;
          download = downloads.start(part, urgency, this);
        }
      } else if (unread != null) {
        local.map(part, unread);
      } else if (!local.isSound(part)) {
        local.verify(part);
      }
    }

    @Override
    public void write(long position, MemorySegment bytes) throws IOException {
      files.write(part, position, bytes);
    }

    @Override
    public void seal() throws IOException {
      files.finish(part, needsFsync);
    }

    @Override
    public void arrived() {
      download = null;
      fault = null;
      install(part);
    }

    @Override
    public void failed(IOException cause) {
      download = null;
      local.abandon(part);
      if (!lapsed) {
        String reason = String.valueOf(cause.getMessage());
        fault = reason;
        faultNanos = world.nanos();
        offerers.forEach(node -> world.send(node, new Message.Refused(part, reason)));
        offerers.clear();
      }
    }
  }
}
