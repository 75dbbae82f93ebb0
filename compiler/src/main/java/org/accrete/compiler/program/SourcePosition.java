package org.accrete.compiler.program;

/** A place in a program's text. Lines and columns count from 1. */
public record SourcePosition(String file, int line, int column) {
  @Override
  public String toString() {
    return file + ":" + line + ":" + column;
  }
}
