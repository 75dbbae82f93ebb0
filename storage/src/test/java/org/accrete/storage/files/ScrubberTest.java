package org.accrete.storage.files;

import static org.accrete.storage.message.StorageIo.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import org.accrete.core.env.Agent;
import org.accrete.core.env.Disk;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;
import org.accrete.core.table.Checksums;
import org.accrete.core.table.Part;
import org.accrete.storage.local.FileDisk;
import org.accrete.storage.message.Chunking;
import org.accrete.storage.message.StorageIo;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A listing of the folder overlaps a deletion. The test chooses the order of the disk's work. */
class ScrubberTest implements Scheduler {
  private static final MemorySegment CONTENTS = MemorySegment.ofArray(new byte[10]);
  private static final Part PART = new Part(1, 0, 0, 1, 10, Checksums.of(CONTENTS));

  @TempDir Path folder;
  private final Deque<Runnable> diskWork = new ArrayDeque<>();
  private final StorageIo listings = io();
  private final StorageIo deletions = io();
  private long now;
  private Disk disk;
  private LocalParts local;
  private Scrubber scrubber;

  @BeforeEach
  void findOneFile() throws IOException {
    disk = new FileDisk(folder);
    disk.write(PartFiles.name(PART), 0, CONTENTS);
    PartFiles files =
        new PartFiles(
            disk,
            new DiskMonitor(io(), disk),
            new BackgroundSync(disk, this::nanos, Runnable::run),
            0);
    local = new LocalParts(deletions, files);
    scrubber = new Scrubber(listings, files, local, Integer.MAX_VALUE);
    readTheFolder();
    listings.runPosted(1);
    assertTrue(local.has(PART));
  }

  @Test
  void aFileThatIsDeletedDuringAListingIsNotFoundAgain() {
    readTheFolder();
    local.remove(PART);
    endTheDeletionAndThenTheListing();
    assertFalse(local.has(PART));
  }

  @Test
  void norIsOneWhoseDeletionBeganBeforeTheListing() {
    local.remove(PART);
    readTheFolder();
    endTheDeletionAndThenTheListing();
    assertFalse(local.has(PART));
  }

  @Test
  void aFileThatOutlastsItsDeletionIsFoundByTheNextListing() throws IOException {
    readTheFolder();
    local.remove(PART);
    endTheDeletionAndThenTheListing();
    disk.write(PartFiles.name(PART), 0, CONTENTS);
    readTheFolder();
    listings.runPosted(1);
    assertTrue(local.has(PART));
  }

  @Override
  public Runnable start(String name, Agent agent) {
    return () -> {};
  }

  @Override
  public void compute(Runnable task) {
    diskWork.add(task);
  }

  @Override
  public void blocking(Runnable task) {
    diskWork.add(task);
  }

  @Override
  public long nanos() {
    return now;
  }

  private StorageIo io() {
    return new StorageIo(new NodeId("node"), this, (_, _, _) -> {}, Chunking.DEFAULT);
  }

  /** The scrubber has yet to hear what was there. */
  private void readTheFolder() {
    now += 10 * SECOND;
    scrubber.advance();
    diskWork.removeLast().run();
  }

  private void endTheDeletionAndThenTheListing() {
    diskWork.remove().run();
    assertEquals(1, deletions.runPosted(1));
    assertEquals(1, listings.runPosted(1));
  }
}
