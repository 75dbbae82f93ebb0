package org.accrete.control.state;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.accrete.core.table.Part;
import org.accrete.core.wire.StoredCodec;
import org.accrete.core.wire.Tag;

/**
 * Names the file that holds a copy of a data set's entries, as they were when it last replaced any
 * tables. A cluster that is recovered from an older log finds that file by its ordinal.
 */
@Tag(75)
public record DatasetRecord(@Tag(1) String dataset, @Tag(2) Part file) implements CatalogueEntry {
  /**
   * What the file holds.
   *
   * @param serial a table's id, which was issued for this alone
   * @param entries the data set and its tags, with their recipes and tables
   */
  public record Contents(
      @Tag(1) String dataset,
      @Tag(2) long serial,
      @Tag(3) int partitions,
      @Tag(4) List<CatalogueEntry> entries) {
    /** The length comes first, since the file is padded. */
    public byte[] encode() {
      byte[] message = StoredCodec.encode(Contents.class, this);
      return ByteBuffer.allocate(Integer.BYTES + message.length)
          .putInt(message.length)
          .put(message)
          .array();
    }

    public static Contents decode(byte[] file) {
      int end = Integer.BYTES + ByteBuffer.wrap(file).getInt();
      return StoredCodec.decode(Contents.class, Arrays.copyOfRange(file, Integer.BYTES, end));
    }
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.DATASET_RECORD, dataset);
  }
}
