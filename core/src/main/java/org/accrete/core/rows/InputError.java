package org.accrete.core.rows;

/** Input that cannot be used. The message is complete, and is all that a user needs to see. */
public final class InputError extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String file;
  private final long line;
  private final int column;
  private final String remedy;

  /** Lines and columns count from 1, and are 0 where they do not apply. A column is a field. */
  public InputError(String file, long line, int column, String problem, String remedy) {
    super(
        file
            + (line > 0 ? ":" + line : "")
            + (column > 0 ? ":" + column : "")
            + ": "
            + problem
            + "\n  "
            + remedy);
    this.file = file;
    this.line = line;
    this.column = column;
    this.remedy = remedy;
  }

  public InputError(String file, String problem, String remedy) {
    this(file, 0, 0, problem, remedy);
  }

  public String file() {
    return file;
  }

  public long line() {
    return line;
  }

  public int column() {
    return column;
  }

  public String remedy() {
    return remedy;
  }
}
