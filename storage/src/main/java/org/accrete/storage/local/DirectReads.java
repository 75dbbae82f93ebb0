package org.accrete.storage.local;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Reads with {@code O_DIRECT}, which neither uses the page cache nor disturbs it. */
public final class DirectReads {
  static final OpenOption DIRECT = directOption();

  private final long alignment;

  /** For a file system with blocks of this size. */
  public DirectReads(long blockBytes) {
    alignment = blockBytes;
  }

  /** Fills {@code into}, or says false if the file system has no such reads. */
  public boolean read(Path path, long position, MemorySegment into) throws IOException {
    long skipped = position % alignment;
    long wanted = skipped + into.byteSize();
    try (FileChannel file = FileChannel.open(path, StandardOpenOption.READ, DIRECT);
        Arena arena = Arena.ofConfined()) {
      MemorySegment buffer = arena.allocate(Math.ceilDiv(wanted, alignment) * alignment, alignment);
      for (long done = 0; done < wanted; ) {
        int count = file.read(buffer.asSlice(done).asByteBuffer(), position - skipped + done);
        done += count;
        if (count <= 0 || (done < wanted && done % alignment != 0)) {
          throw new EOFException(path + " is cut short");
        }
      }
      into.copyFrom(buffer.asSlice(skipped, into.byteSize()));
      return true;
    } catch (UnsupportedOperationException | IllegalArgumentException unsupported) {
      return false;
    } catch (IOException e) {
      if (String.valueOf(e.getMessage()).endsWith("Invalid argument")) {
        return false;
      }
      throw e;
    }
  }

  /** The JDK exports the option, but the compiler warns of any code that names it. */
  private static OpenOption directOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this Java lacks the module jdk.unsupported", e);
    }
  }
}
