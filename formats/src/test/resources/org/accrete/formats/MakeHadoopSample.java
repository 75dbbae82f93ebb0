import java.nio.file.Path;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageTypeParser;

/**
 * Writes hadoop_lz4.parquet in the working folder, as Spark would. It needs parquet-hadoop 1.17,
 * Hadoop's client 3.4 and lz4-java. A page of long strings has many blocks, and their dictionary
 * is one block in several pieces.
 */
class MakeHadoopSample {
  public static void main(String[] arguments) throws Exception {
    var schema =
        MessageTypeParser.parseMessageType(
            "message m { required int64 id; required binary long (STRING);"
                + " required binary listed (STRING); }");
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(Path.of("hadoop_lz4.parquet")))
            .withType(schema)
            .withWriteMode(ParquetFileWriter.Mode.OVERWRITE)
            .withCompressionCodec(CompressionCodecName.LZ4)
            .withDictionaryEncoding("long", false)
            .build()) {
      for (long id = 0; id < 100; id++) {
        String text = (id % 50 + ",").repeat(5000);
        writer.write(
            new SimpleGroup(schema).append("id", id).append("long", text).append("listed", text));
      }
    }
  }
}
