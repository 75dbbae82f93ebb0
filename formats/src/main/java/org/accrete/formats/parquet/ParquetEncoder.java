package org.accrete.formats.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.RelationSchema;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.RowEncoder;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.Util;

/** Writes each block as a row group. Threads compress side by side, and queue only to write. */
public final class ParquetEncoder implements RowEncoder {
  static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);

  private final OutputStream out;
  private final Map<String, String> metadata;
  private final List<SchemaElement> columns = new ArrayList<>();
  private final List<RowGroup> groups = new ArrayList<>();
  private long offset = MAGIC.length;
  private long rows;

  public ParquetEncoder(OutputStream out, FileDirective directive) throws IOException {
    this(out, directive, Map.of());
  }

  /** With keys and values for the footer. */
  public ParquetEncoder(OutputStream out, FileDirective directive, Map<String, String> metadata)
      throws IOException {
    this.metadata = metadata;
    requireColumns(directive);
    this.out = out;
    RelationSchema schema = directive.schema();
    for (int column = 0; column < schema.arity(); column++) {
      columns.add(element(schema.columns().get(column), schema.types().get(column)));
    }
    out.write(MAGIC);
  }

  static void requireColumns(FileDirective directive) {
    if (directive.schema().arity() == 0) {
      throw directive.error("a relation with no columns has no Parquet form", "Use text for it.");
    }
  }

  @Override
  public void write(RowBlock block) throws IOException {
    List<ParquetPages> chunks = new ArrayList<>();
    for (int column = 0; column < columns.size(); column++) {
      chunks.add(ParquetPages.of(block, column));
    }
    if (block.rows() > 0) {
      append(chunks, block.rows());
    }
  }

  @Override
  public synchronized void finish() throws IOException {
    List<SchemaElement> elements = new ArrayList<>(columns);
    elements.addFirst(new SchemaElement("schema").setNum_children(columns.size()));
    ByteArrayOutputStream footer = new ByteArrayOutputStream();
    FileMetaData description = new FileMetaData(1, elements, rows, groups).setCreated_by("accrete");
    metadata.forEach(
        (key, value) -> description.addToKey_value_metadata(new KeyValue(key).setValue(value)));
    Util.writeFileMetaData(description, footer);
    footer.writeTo(out);
    out.write(new ByteSink().putInt(footer.size()).put(MAGIC).take());
  }

  private synchronized void append(List<ParquetPages> chunks, int count) throws IOException {
    List<ColumnChunk> placed = new ArrayList<>();
    for (int column = 0; column < chunks.size(); column++) {
      ParquetPages pages = chunks.get(column);
      if (pages.isBinary()) {
        // Other readers refuse a string that is not UTF-8, or replace its bytes.
        columns.get(column).unsetConverted_type();
        columns.get(column).unsetLogicalType();
      }
      ColumnMetaData description =
          new ColumnMetaData(
              columns.get(column).getType(),
              List.of(Encoding.PLAIN),
              List.of(columns.get(column).getName()),
              CompressionCodec.ZSTD,
              count,
              pages.plainBytes(),
              pages.bytes().length,
              offset);
      placed.add(new ColumnChunk(offset).setMeta_data(description));
      out.write(pages.bytes());
      offset += pages.bytes().length;
    }
    groups.add(
        new RowGroup(placed, chunks.stream().mapToLong(ParquetPages::plainBytes).sum(), count));
    rows += count;
  }

  private static SchemaElement element(String name, Type type) {
    SchemaElement element =
        new SchemaElement(name).setRepetition_type(FieldRepetitionType.REQUIRED);
    return switch (type) {
      case NUMBER -> element.setType(org.apache.parquet.format.Type.INT64);
      case FLOAT -> element.setType(org.apache.parquet.format.Type.DOUBLE);
      case UNSIGNED ->
          element
              .setType(org.apache.parquet.format.Type.INT64)
              .setConverted_type(ConvertedType.UINT_64)
              .setLogicalType(LogicalType.INTEGER(new IntType((byte) Long.SIZE, false)));
      case SYMBOL ->
          element
              .setType(org.apache.parquet.format.Type.BYTE_ARRAY)
              .setConverted_type(ConvertedType.UTF8)
              .setLogicalType(LogicalType.STRING(new StringType()));
    };
  }
}
