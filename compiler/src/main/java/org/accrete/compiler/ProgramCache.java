package org.accrete.compiler;

import org.accrete.compiler.program.Program;
import org.accrete.core.memory.LruMap;

/** The programs that were compiled last, by their text. Safe for any thread. */
public final class ProgramCache {
  /** A text's tokens become terms and positions. */
  private static final int BYTES_PER_CHARACTER = 8;

  private record Named(String fileName, Program program) {}

  private final LruMap<String, Named> programs;
  private final long mostBytes;

  public ProgramCache(long mostBytes) {
    this.mostBytes = mostBytes;
    programs = new LruMap<>(mostBytes);
  }

  /** As {@link Compiler#compile}. */
  public Program compile(String fileName, String text) {
    return programs
        .find(text)
        .filter(known -> known.fileName.equals(fileName))
        .map(Named::program)
        .orElseGet(() -> add(fileName, text));
  }

  /** For a caller that does not mind which file the program's positions name. */
  public Program compile(String text) {
    return programs.find(text).map(Named::program).orElseGet(() -> add("program", text));
  }

  private Program add(String fileName, String text) {
    Program program = Compiler.compile(fileName, text);
    long bytes = program.heapBytes() + (long) BYTES_PER_CHARACTER * text.length();
    if (bytes <= mostBytes) {
      programs.put(text, new Named(fileName, program), bytes);
    }
    return program;
  }
}
