package org.accrete.compiler.program;

/** Bounds on a program, so that no text can exhaust the stack or the heap that compiles it. */
public final class ProgramLimits {
  /** Of expressions, brackets, types, components and included files. */
  public static final int MAX_DEPTH = 100;

  /** Each takes about 200 bytes of a node's heap while the program is checked. */
  public static final int MAX_TOKENS = 200_000;

  /** Included files and instances of components multiply, so a short text can become long. */
  public static final int MAX_EXPANDED_CHARACTERS = 8 << 20;

  /** The cases that one rule splits into, by its {@code ;} groups or its aggregates' defaults. */
  public static final int MAX_ALTERNATIVES = 1024;

  /** Conditions and arguments, once heads, alternatives and witnesses have multiplied them. */
  public static final int MAX_PARTS_IN_RULE = 2_000;

  public static final int MAX_PARTS = 500_000;

  /** Of all declared relations together. */
  public static final int MAX_COLUMNS = 200_000;

  public static final int MAX_COLUMN_CHARACTERS = 2 << 20;

  /** How many errors are reported at once, and how many warnings. */
  public static final int MAX_DIAGNOSTICS = 20;

  private ProgramLimits() {}
}
