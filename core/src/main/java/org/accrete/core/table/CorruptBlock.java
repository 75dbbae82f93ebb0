package org.accrete.core.table;

/** Some bytes of a part do not match their checksum. Nothing has been read from them. */
public final class CorruptBlock extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final transient Part part;

  public CorruptBlock(Part part, long offset) {
    super(
        "a file of table %d is damaged near byte %d of %d"
            .formatted(part.table(), offset, part.bytes()));
    this.part = part;
  }

  public Part part() {
    return part;
  }
}
