package org.accrete.formats;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RowSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Fuzzes the readers with damaged copies of good files. Each must be read, or refused with an
 * {@link InputError} that names it, and take little more heap than it asked for. Set the property
 * {@code mutants} for a longer run.
 */
class DamagedFilesTest {
  private static final int MUTANTS = Integer.getInteger("mutants", 400);
  private static final long SPARE_BYTES = 24 << 20;
  private static final byte[] TELLING_BYTES = {
    0, -1, 127, -128, '\n', '\r', '\t', ',', '"', '#', '-'
  };

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "r.facts, headers=false",
    "r.csv, format=csv",
    "r.csv.gz, format=csv",
    "r.parquet, format=parquet"
  })
  void ourOwnOutput(String name, String option) throws IOException {
    Path file =
        OutputTest.write(
            folder.resolve(name),
            TestInputs.schema(OutputTest.COLUMNS),
            TestInputs.options(option),
            OutputTest.varied(8));
    fuzz(file, OutputTest.COLUMNS, option);
  }

  @Test
  void plainNumbers() throws IOException {
    String rows = "#a(0) b(1)\n1\n-9223372036854775807 0.5\n12 18446744.0737\n";
    fuzz(Files.writeString(folder.resolve("r.dat"), rows), "a b:float", "format=consistent-trees");
  }

  @ParameterizedTest
  @CsvSource({"tree.0.hdf5", "tree_extended.0.hdf5"})
  void hdf5(String name) throws Exception {
    fuzz(copy(name), "halo mass:float", "format=sublink");
  }

  @Test
  void parquetFromHadoop() throws Exception {
    fuzz(copy("hadoop_lz4.parquet"), "id listed:symbol", "format=parquet");
  }

  @Test
  void parquetWithoutChecksums() throws Exception {
    fuzz(copy("encodings.parquet"), ParquetTest.ENCODINGS, "format=parquet");
  }

  @ParameterizedTest
  @CsvSource({
    "narrow_old.hdf5, a b text:symbol c,"
        + " columns=many/plain[0]:many/down[1]:many/text:@many/attribute_9",
    "narrow_new.hdf5, a b text:symbol c,"
        + " columns=many/plain[0]:many/down[1]:many/text:@many/attribute_9",
    "wide_new_nested.hdf5, a, columns=haloes/SO_1600_99_mass",
    "version_2.hdf5, a b c, columns=grows_down[1]:packed_haloes/id:waves/id",
    "views.hdf5, a b, columns=forestHalos/descendantIndex:forestHalos/hostIndex",
    "views.hdf5, a b:float, columns=id:position[1]",
    "arrow_types.parquet, a:unsigned b:float c:float, columns=id:position[0]:half",
    "packed.hdf5, a b, columns=shuffled_lz4:lz4"
  })
  void layouts(String name, String columns, String option) throws Exception {
    copy("viewed.0.hdf5");
    copy("viewed.1.hdf5");
    fuzz(copy(name), columns, option);
  }

  private Path copy(String sample) throws Exception {
    return Files.copy(TestInputs.sample(sample), folder.resolve(sample));
  }

  private static long allocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }

  private static void fuzz(Path file, String columns, String option) throws IOException {
    TestInputs testInputs = TestInputs.of(file, columns, option);
    assertTrue(testInputs.rows().size() > 1);
    byte[] original = Files.readAllBytes(file);
    int refused = 0;
    for (int seed = 0; seed < MUTANTS; seed++) {
      Files.write(file, mutate(original, new Random(seed)));
      long allowed = allocatedBytes() + SPARE_BYTES;
      try {
        RowSource source = testInputs.source();
        for (int split = 0; split < source.splits(); split++) {
          // What is counted includes garbage.
          allowed += SPARE_BYTES + 8 * source.heapBytes(split);
          source.read(split, _ -> {});
        }
      } catch (InputError error) {

        assertTrue(error.file().equals(file.toString()), error::getMessage);
        refused++;
      } catch (RuntimeException | Error escaped) {
        throw new AssertionError("mutant " + seed + " of " + file, escaped);
      }
      assertTrue(allocatedBytes() < allowed, "mutant " + seed + " took heap that was not reserved");
    }
    assertTrue(refused > MUTANTS / 20, "the damage should often show");
  }

  private static byte[] mutate(byte[] original, Random random) {
    byte[] bytes = original.clone();
    for (int edits = random.nextInt(1, 6); edits > 0; edits--) {
      int at = random.nextInt(bytes.length);
      int from = random.nextInt(bytes.length);
      switch (random.nextInt(4)) {
        case 0 -> bytes[at] ^= (byte) (1 << random.nextInt(8));
        case 1 -> bytes[at] = (byte) random.nextInt();
        case 2 -> bytes[at] = TELLING_BYTES[random.nextInt(TELLING_BYTES.length)];
        default ->
            System.arraycopy(
                original, from, bytes, at, Math.min(8, bytes.length - Math.max(at, from)));
      }
    }
    return random.nextInt(10) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length)) : bytes;
  }
}
