package org.accrete.storage.files;

import static java.util.Objects.requireNonNull;
import static org.accrete.storage.message.StorageIo.SECOND;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.accrete.core.table.Part;
import org.accrete.storage.manifest.ManifestView;
import org.accrete.storage.message.StorageIo;

/**
 * The state of each part's file on this node.
 *
 * <p>Invariant: a part is {@linkplain #isVerified verified} only if this process has both seen its
 * bytes match its name and fsynced it (but see {@link ManifestView#needsFsync}), and only such a
 * part is mapped for readers. That says nothing of rot since, which readers and the {@link
 * Scrubber} find. At most one disk call changes or checks a file at a time.
 */
public final class LocalParts {
  private static final System.Logger LOG = System.getLogger(LocalParts.class.getName());
  private static final int MAX_CHECKS = 8;

  /** Well below the 65,530 mappings that Linux allows a process. */
  private static final int MAX_MAPPINGS = 16_384;

  private enum State {
    /** Being written or deleted. */
    CLAIMED,
    /**
     * Left by an earlier process, or under suspicion. Peers may read it, since they check what they
     * get.
     */
    FOUND,
    VERIFIED
  }

  /** A file as it was at this revision. */
  private record Mapping(MemorySegment bytes, long revision) {}

  private static final class Copy {
    State state;
    boolean checking;
    long sinceNanos;

    Copy(State state, long sinceNanos) {
      this.state = state;
      this.sinceNanos = sinceNanos;
    }
  }

  private final StorageIo io;
  private final PartFiles files;
  private final Map<Part, Copy> copies = new LinkedHashMap<>();
  private final Map<Part, Mapping> mappings = new ConcurrentHashMap<>();
  private final Set<Part> mappingOrder = new LinkedHashSet<>();
  private final List<Part> changes = new ArrayList<>();
  private int checks;
  private long damagedFiles;

  public LocalParts(StorageIo io, PartFiles files) {
    this.io = io;
    this.files = files;
  }

  /** Notes a file that is on the disk, if it is news. */
  void found(Part part) {
    copies.putIfAbsent(part, new Copy(State.FOUND, io.nanos()));
  }

  /** Safe for any thread. A file that has been written to or cut short must be mapped again. */
  public Optional<MemorySegment> mapping(Part part) {
    Mapping mapping = mappings.get(part);
    if (mapping != null && mapping.revision() != files.revision(part)) {
      mappings.remove(part, mapping);
      return Optional.empty();
    }
    return Optional.ofNullable(mapping).map(Mapping::bytes);
  }

  /** Hands the present mapping to no further reader. Safe for any thread. */
  public void withdraw(Part part) {
    mappings.remove(part);
  }

  /** The file counts as a copy again only once all of it has been checked. */
  public void markSuspect(Part part) {
    unmap(part);
    if (isVerified(part)) {
      requireNonNull(copies.get(part)).state = State.FOUND;
      changes.add(part);
    }
  }

  boolean isChecking() {
    return checks > 0;
  }

  /** How many files have failed a check in this process. */
  long damagedFiles() {
    return damagedFiles;
  }

  public boolean isVerified(Part part) {
    Copy copy = copies.get(part);
    return copy != null && copy.state == State.VERIFIED;
  }

  /** Whether there is a finished file, checked or not. */
  public boolean has(Part part) {
    Copy copy = copies.get(part);
    return copy != null && copy.state != State.CLAIMED;
  }

  public boolean isAbsent(Part part) {
    return !copies.containsKey(part);
  }

  /** The finished files that have been here for at least so many seconds, oldest first. */
  List<Part> olderThan(int seconds) {
    long now = io.nanos();
    return copies.entrySet().stream()
        .filter(entry -> entry.getValue().state != State.CLAIMED)
        .filter(entry -> now - entry.getValue().sinceNanos >= seconds * SECOND)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** The parts that may have become or stopped being verified since the last call. */
  public List<Part> takeChanges() {
    List<Part> taken = List.copyOf(changes);
    changes.clear();
    return taken;
  }

  /** Reserves an absent part's file for one writer, who must then install or abandon it. */
  public void claim(Part part) {
    copies.put(part, new Copy(State.CLAIMED, io.nanos()));
  }

  public void install(Part part) {
    copies.put(part, new Copy(State.VERIFIED, io.nanos()));
    changes.add(part);
  }

  /** Deletes a file that the caller claimed. If that fails, the next listing finds it again. */
  public void abandon(Part part) {
    forget(part);
    claim(part);
    io.runBlocking(() -> files.delete(part), () -> copies.remove(part), _ -> copies.remove(part));
  }

  /** Deletes a finished file, unless it is being checked. */
  void remove(Part part) {
    if (isIdle(part)) {
      abandon(part);
    }
  }

  /** Starts checking a finished file. Says false, and does nothing, if it cannot start now. */
  public boolean verify(Part part) {
    return check(
        part,
        () -> {
          files.verify(part);
          return Optional.empty();
        });
  }

  /**
   * Starts to make a {@link #mapping}, after checking the file if it is unverified or has changed.
   */
  public void map(Part part) {
    boolean verified = isVerified(part) && !mappingOrder.contains(part);
    if (!mappings.containsKey(part)) {
      check(
          part,
          () -> {
            long revision = files.revision(part);
            if (!verified) {
              files.verify(part);
            }
            return Optional.of(new Mapping(files.map(part), revision));
          });
    }
  }

  private boolean check(Part part, StorageIo.DiskCall<Optional<Mapping>> call) {
    Copy copy = copies.get(part);
    if (copy == null || checks >= MAX_CHECKS || !isIdle(part)) {
      return false;
    }
    // A process that was killed may have left a whole file in the page cache and nowhere else.
    boolean unsynced = copy.state == State.FOUND;
    copy.checking = true;
    checks++;
    io.callBlocking(
        () -> {
          Optional<Mapping> mapping = call.run();
          if (unsynced) {
            files.sync(part);
          }
          return mapping;
        },
        mapping -> {
          checks--;
          copy.checking = false;
          boolean distrustedMeanwhile = !unsynced && copy.state == State.FOUND;
          if (!distrustedMeanwhile) {
            copy.state = State.VERIFIED;
            changes.add(part);
            mapping.ifPresent(checked -> keepMapping(part, checked));
          }
        },
        failure -> {
          checks--;
          discardUnusable(part, failure);
        });
    return true;
  }

  private void discardUnusable(Part part, IOException failure) {
    LOG.log(
        System.Logger.Level.WARNING,
        "{0} is unusable, and will be fetched again if it is needed: {1}",
        PartFiles.name(part),
        failure);
    if (failure instanceof PartFiles.Damaged) {
      damagedFiles++;
      abandon(part);
    } else {
      forget(part);
    }
  }

  private void keepMapping(Part part, Mapping mapping) {
    mappings.put(part, mapping);
    mappingOrder.add(part);
    if (mappingOrder.size() > MAX_MAPPINGS) {
      unmap(mappingOrder.iterator().next());
    }
  }

  private void forget(Part part) {
    changes.add(part);
    copies.remove(part);
    unmap(part);
  }

  private void unmap(Part part) {
    mappings.remove(part);
    mappingOrder.remove(part);
  }

  private boolean isIdle(Part part) {
    Copy copy = copies.get(part);
    return copy != null && copy.state != State.CLAIMED && !copy.checking;
  }
}
