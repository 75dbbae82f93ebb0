package org.accrete.storage.files;

import static java.util.Objects.requireNonNull;
import static org.accrete.storage.message.StorageIo.SECOND;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.accrete.core.table.Part;
import org.accrete.storage.manifest.Protection;
import org.accrete.storage.message.StorageIo;

/**
 * The state of each part's file on this node.
 *
 * <p>Invariant: a part is {@linkplain #isVerified verified} only if this process has seen its bytes
 * match its name, and only such a part is mapped for readers. That says nothing of rot since, which
 * readers and the {@link Scrubber} find. A part counts as a copy only if it is also {@linkplain
 * #isStored stored} as its table now requires, which may be more than when it was written.
 *
 * <p>No failure deletes a file. One that fails a check may be the last copy, or hold the blocks
 * that the other copy lacks, so it stays until a good file takes its name or {@link ReplicaGc} has
 * no use for it.
 */
public final class LocalParts {
  private static final System.Logger LOG = System.getLogger(LocalParts.class.getName());
  private static final int MAX_CHECKS = 8;

  /** Well below the 65,530 mappings that Linux allows a process. */
  private static final int MAX_MAPPINGS = 16_384;

  private static final long RECHECK_AFTER_ERROR_NANOS = 2 * SECOND;
  private static final long RECHECK_AFTER_DAMAGE_NANOS = 60 * SECOND;

  private enum State {
    /**
     * Left by an earlier process, or under suspicion. Peers may read it, since they check what they
     * get.
     */
    FOUND,
    VERIFIED,
    /** Its last check failed, for damage or for an error that may pass. */
    UNUSABLE
  }

  /** A file as it was at this revision. */
  private record Mapping(MemorySegment bytes, long revision) {}

  private static final class Copy {
    State state;
    boolean synced;
    boolean checking;
    boolean uncached;
    final long sinceNanos;
    long recheckNanos;

    Copy(State state, long sinceNanos) {
      this.state = state;
      this.sinceNanos = sinceNanos;
    }
  }

  private final StorageIo io;
  private final PartFiles files;
  private final Map<Part, Copy> copies = new LinkedHashMap<>();
  private final Set<Part> unusable = new LinkedHashSet<>();

  /** The parts whose drafts have a writer. */
  private final Set<Part> claimed = new HashSet<>();

  private final Set<Part> deleting = new HashSet<>();

  /** The files that the latest listing may name though they are gone. */
  private final Set<Part> deletedSinceListing = new HashSet<>();

  private final Map<Part, Mapping> mappings = new ConcurrentHashMap<>();
  private final Set<Part> mappingOrder = new LinkedHashSet<>();
  private final List<Part> changes = new ArrayList<>();
  private int checks;
  private long damagedFiles;

  public LocalParts(StorageIo io, PartFiles files) {
    this.io = io;
    this.files = files;
  }

  /** Returns the files that the listing should find. */
  List<Part> beginListing() {
    deletedSinceListing.clear();
    deletedSinceListing.addAll(deleting);
    return olderThan(0);
  }

  /** Notes a file that was listed, if it is news. */
  void found(Part part) {
    if (!deletedSinceListing.contains(part)) {
      copies.putIfAbsent(part, new Copy(State.FOUND, io.nanos()));
    }
  }

  /** Notes that a file was not listed. Only one that has failed a check too is taken to be gone. */
  void notFound(Part part) {
    if (isUnusable(part)) {
      forget(part);
      if (!claimed.contains(part)) {
        deleting.add(part);
        delete(part, () -> files.deleteParity(part), deleting);
      }
    }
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

  boolean isChecking(Part part) {
    Copy copy = copies.get(part);
    return copy != null && copy.checking;
  }

  /** How many files have failed a check in this process. */
  long damagedFiles() {
    return damagedFiles;
  }

  public boolean isVerified(Part part) {
    Copy copy = copies.get(part);
    return copy != null && copy.state == State.VERIFIED;
  }

  /** Whether the file is verified, and this process has fsynced it if it must be. */
  public boolean isStored(Part part, Protection required) {
    return isVerified(part)
        && (required == Protection.NONE || requireNonNull(copies.get(part)).synced);
  }

  /** Whether there is a file that is good, or has yet to be checked. */
  public boolean has(Part part) {
    return copies.containsKey(part) && !isUnusable(part);
  }

  /** Whether there is a file that failed its last check. */
  public boolean isUnusable(Part part) {
    return unusable.contains(part);
  }

  public List<Part> unusable() {
    return List.copyOf(unusable);
  }

  /** The files that have been here for at least so many seconds, oldest first. */
  List<Part> olderThan(int seconds) {
    long now = io.nanos();
    return copies.entrySet().stream()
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

  /** Whether the part needs a new file, and nobody is making one. */
  public boolean mayClaim(Part part) {
    return !has(part) && !claimed.contains(part) && !deleting.contains(part);
  }

  /** Reserves the part's draft for one writer, who must then install or abandon it. */
  public void claim(Part part) {
    claimed.add(part);
  }

  public void install(Part part, Protection given) {
    forget(part);
    claimed.remove(part);
    Copy copy = new Copy(State.VERIFIED, io.nanos());
    copy.synced = given != Protection.NONE;
    copies.put(part, copy);
  }

  /** The installed file was written past the page cache, and peers should read it likewise. */
  public void markUncached(Part part) {
    requireNonNull(copies.get(part)).uncached = true;
  }

  public boolean isUncached(Part part) {
    Copy copy = copies.get(part);
    return copy != null && copy.uncached && !mappings.containsKey(part);
  }

  /** Lets readers use a mapping of the installed file, which had this revision. */
  public void adoptMapping(Part part, MemorySegment bytes, long revision) {
    keepMapping(part, new Mapping(bytes, revision));
  }

  /** Deletes the draft that the caller claimed, and any parity that a vanished file has left. */
  public void abandon(Part part) {
    boolean hasFile = copies.containsKey(part);
    delete(
        part,
        () -> {
          files.deleteDraft(part);
          if (!hasFile) {
            files.deleteParity(part);
          }
        },
        claimed);
  }

  /** Deletes a file, unless it is in use. If that fails, the next listing finds it again. */
  public void remove(Part part) {
    if (copies.containsKey(part) && !isChecking(part) && !claimed.contains(part)) {
      forget(part);
      deleting.add(part);
      deletedSinceListing.add(part);
      delete(part, () -> files.delete(part), deleting);
    }
  }

  /** Starts checking a file on the device. Says false, and does nothing, if it cannot start now. */
  public boolean verify(Part part) {
    return verify(part, false);
  }

  /** The same, and fsyncs the file. Readers of a verified file keep their mapping meanwhile. */
  public void verifyAndSync(Part part) {
    verify(part, true);
  }

  private boolean verify(Part part, boolean sync) {
    return check(
        part,
        sync,
        () -> {
          files.verify(part);
          return Optional.empty();
        });
  }

  /** The same for a file that gave somebody bad bytes, which may be bad only in the cache. */
  boolean verifySuspect(Part part) {
    return check(
        part,
        false,
        () -> {
          files.verifyCached(part);
          files.verify(part);
          return Optional.empty();
        });
  }

  /** Gives the unusable files another chance, now and then. */
  void recheckUnusable() {
    for (Part part : unusable) {
      if (io.nanos() - requireNonNull(copies.get(part)).recheckNanos >= 0) {
        verifySuspect(part);
      }
    }
  }

  /**
   * Starts to make a {@link #mapping}, after checking the file if it is unverified or has changed.
   */
  public void map(Part part) {
    boolean verified = isVerified(part) && !mappingOrder.contains(part);
    if (!mappings.containsKey(part)) {
      check(
          part,
          false,
          () -> {
            long revision = files.revision(part);
            if (!verified) {
              files.verify(part);
            }
            return Optional.of(new Mapping(files.map(part), revision));
          });
    }
  }

  private boolean check(Part part, boolean sync, StorageIo.DiskCall<Optional<Mapping>> call) {
    Copy copy = copies.get(part);
    if (copy == null || checks >= MAX_CHECKS || copy.checking) {
      return false;
    }
    // A process that was killed may have left a whole file in the page cache and nowhere else.
    boolean unverified = copy.state != State.VERIFIED;
    boolean syncs = sync || unverified;
    copy.checking = true;
    checks++;
    io.callBlocking(
        () -> {
          Optional<Mapping> mapping = call.run();
          if (syncs) {
            files.sync(part);
          }
          return mapping;
        },
        mapping -> {
          boolean distrustedMeanwhile = !unverified && copy.state == State.FOUND;
          if (endCheck(part, copy) && !distrustedMeanwhile) {
            copy.state = State.VERIFIED;
            copy.synced |= syncs;
            unusable.remove(part);
            changes.add(part);
            mapping.ifPresent(checked -> keepMapping(part, checked));
          }
        },
        failure -> {
          if (endCheck(part, copy)) {
            failedCheck(part, copy, failure);
          }
        });
    return true;
  }

  /** Says whether the file that was checked is still the part's. */
  private boolean endCheck(Part part, Copy copy) {
    checks--;
    copy.checking = false;
    return copy.equals(copies.get(part));
  }

  private void failedCheck(Part part, Copy copy, IOException failure) {
    boolean damaged = failure instanceof PartFiles.Damaged;
    if (unusable.add(part)) {
      damagedFiles += damaged ? 1 : 0;
      LOG.log(
          System.Logger.Level.WARNING,
          "{0} is unusable, and will be mended or fetched again: {1}",
          PartFiles.name(part),
          failure);
    }
    copy.state = State.UNUSABLE;
    copy.recheckNanos =
        io.nanos() + (damaged ? RECHECK_AFTER_DAMAGE_NANOS : RECHECK_AFTER_ERROR_NANOS);
    changes.add(part);
    unmap(part);
  }

  private void delete(Part part, StorageIo.DiskAction deletion, Set<Part> busy) {
    io.runBlocking(deletion, () -> busy.remove(part), _ -> busy.remove(part));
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
    unusable.remove(part);
    unmap(part);
  }

  private void unmap(Part part) {
    mappings.remove(part);
    mappingOrder.remove(part);
  }
}
