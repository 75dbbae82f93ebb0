package org.accrete.formats.common;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;

/**
 * Keeps a load to one version of each of its files, although each split opens its file again.
 *
 * <p>Every reader opens files with {@link #open}, on the thread that called it. Within {@link
 * #call}, that goes through this input's {@link FileOpener}, and the call fails if a file that it
 * opened is not the version that was first seen, either when it is opened or when the call ends.
 */
public final class InputVersions {
  private static final ScopedValue<Reading> READING = ScopedValue.newInstance();
  private static final int FILES_PROBED = 64;

  /** One call, and the files that it has opened. */
  private record Reading(InputVersions input, Set<Path> opened) {}

  private final FileOpener opener;
  private final Map<Path, FileVersion> versions = new ConcurrentHashMap<>();

  private final Set<Path> linked = ConcurrentHashMap.newKeySet();

  /** Notes the version that each of the files has now. */
  public InputVersions(List<Path> files, FileOpener opener) {
    this.opener = opener;
    files.forEach(this::requireUnchanged);
  }

  /** Opens an input file for reading. */
  public static FileChannel open(Path file) throws IOException {
    if (!READING.isBound()) {
      return FileChannel.open(file);
    }
    Reading reading = READING.get();
    reading.opened.add(file);
    return reading.input.opener.with(
        file,
        found -> {
          reading.input.requireSameOnceOpened(file, found);
          return FileChannel.open(found);
        });
  }

  /** Whether the input's opener knows that there is no such file. */
  public static boolean lacks(Path file) {
    return (READING.isBound() ? READING.get().input.opener : FileOpener.ANY_FILE).lacks(file);
  }

  /** Notes that one of the input's files keeps rows in this other one. */
  public static void link(Path file) {
    if (READING.isBound()) {
      READING.get().input.requireUnchanged(file);
      READING.get().input.linked.add(file);
    }
  }

  /** These files, and those in which they have been found to keep rows. */
  public List<Path> withLinked(List<Path> files) {
    return Stream.concat(files.stream(), linked.stream().sorted()).distinct().toList();
  }

  /** The version that one of the files had at first. */
  public FileVersion of(Path file) {
    return Objects.requireNonNull(versions.get(file));
  }

  /** Whether a sample of the files is unchanged. Each of the others is checked when it is read. */
  public boolean seemCurrent() {
    try {
      versions.keySet().stream().limit(FILES_PROBED).forEach(this::requireUnchanged);
      return true;
    } catch (InputError _) {
      return false;
    }
  }

  /** Runs something that reads the files. */
  public <T> T call(Supplier<T> work) {
    Reading reading = new Reading(this, new HashSet<>());
    T result;
    try {
      result = ScopedValue.where(READING, reading).call(work::get);
    } catch (InputError error) {
      // A file that changes while it is read looks damaged.
      requireUnchanged(reading);
      throw error;
    }
    requireUnchanged(reading);
    return result;
  }

  /**
   * The same rows, with each split read within {@link #call}. The files are also checked before
   * each block is handed on, since a load keeps a stored block even if its split is then read
   * again.
   */
  public RowSource guard(RowSource source) {
    return new RowSource() {
      @Override
      public RelationSchema schema() {
        return source.schema();
      }

      @Override
      public int splits() {
        return source.splits();
      }

      @Override
      public long heapBytes(int split) {
        return call(() -> source.heapBytes(split));
      }

      @Override
      public int mostBlockRows(int split) {
        return source.mostBlockRows(split);
      }

      @Override
      public void read(int split, Consumer<RowBlock> blocks) {
        call(() -> {
          Reading reading = READING.get();
          source.read(
              split,
              block -> {
                requireUnchanged(reading);
                blocks.accept(block);
              });
          return source;
        });
      }
    };
  }

  private void requireUnchanged(Reading reading) {
    reading.opened.forEach(file -> check(file, found -> requireSameOnceOpened(file, found)));
  }

  private void requireUnchanged(Path file) {
    check(file, found -> requireSame(file, found));
  }

  private void check(Path file, FileOpener.Use<FileVersion> test) {
    try {
      opener.with(file, test);
    } catch (IOException e) {
      throw FileErrors.unreadable(file, e);
    }
  }

  /**
   * A network file system answers from its cache, and asks its server only when the file is opened.
   * The first look is for a pipe, which would be waited for.
   */
  private FileVersion requireSameOnceOpened(Path file, Path found) throws IOException {
    requireSame(file, found);
    opener.refresh(found);
    return requireSame(file, found);
  }

  private FileVersion requireSame(Path file, Path found) throws IOException {
    FileVersion now = opener.versionOf(found);
    if (!Files.isRegularFile(found)) {
      throw new InputError(
          file.toString(),
          "this is not an ordinary file",
          "For the files in a folder, write filename=\"folder/*\". Save a pipe's output first.");
    }
    if (!versions.computeIfAbsent(file, _ -> now).equals(now)) {
      throw new InputError(
          file.toString(),
          "this file was changed or replaced while it was being loaded",
          "Load it again once nothing is writing to it.");
    }
    return now;
  }
}
