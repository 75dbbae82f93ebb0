package org.accrete.language.program;

/** A place in a program's text. Lines and columns count from 1. */
public record Position(String file, int line, int column) {
  @Override
  public String toString() {
    return file + ":" + line + ":" + column;
  }
}
