package org.accrete.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.accrete.formats.TestInputs.sample;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class Hdf5Test {
  private static TestInputs shapes(String columns, String... options) throws Exception {
    return TestInputs.of(sample("shapes.hdf5"), columns, options);
  }

  @Test
  void slicesCompressedChunks() throws Exception {
    TestInputs testInputs =
        shapes(
            "a:unsigned b c:float d:float",
            "group=long",
            "columns=id:small:position[0]:position[2]");
    assertTrue(testInputs.source().splits() > 1);
    assertEquals(
        IntStream.range(0, 20_000)
            .mapToObj(i ->
                Long.toUnsignedString(-1L - i)
                    + "|"
                    + (i % 100 - 50)
                    + "|"
                    + i % 8
                    + "|"
                    + -(i % 2))
            .toList(),
        testInputs.rows());
  }

  @Test
  void readsEveryKindOfElement() throws Exception {
    assertEquals(
        List.of("0|-128|a|M31|7", "1|0|bc|ω Cen|8", "4294967295|127|||9"),
        shapes("u32 i8 fixed:symbol text:symbol compact", "group=/short").rows());
    assertEquals(
        List.of("0|1", "1|3", "4294967295|5"),
        shapes("a b", "columns=alias:/short/grid[1]").rows());
  }

  @Test
  void neverInventsValuesForUnwrittenChunks() throws Exception {
    shapes("unwritten").fails("/unwritten", "never written");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tree_extended.*.hdf5", "tree.0.hdf5"})
  void readsBothOfSubLinksLayouts(String files) throws Exception {
    assertEquals(
        List.of(
            "50000000000673577|-1|99|2.5",
            "50000000000673578|50000000000673577|98|1.5",
            "50000000000673579|50000000000673577|97|0.5"),
        TestInputs.of(sample(files), "id descendant snapshot mass:float", "format=sublink").rows());
  }

  @Test
  void saysWhatIsWrongWithAColumn() throws Exception {
    shapes("id", "group=long").fails("/long/id[0]: 18446744073709551615", "unsigned");
    shapes("nan:float", "group=short").fails("/short/nan[1]: NaN");
    shapes("nan", "group=short").fails("/short/nan[1]: NaN");
    shapes("grid", "group=short").fails("[3, 2]", "Position[0]");
    shapes("a", "columns=short/grid[2]").fails("[3, 2]");
    shapes("a b", "columns=long/small:short/i8").fails("has 20000 rows but /short/i8 has 3");
    shapes("mass", "group=long").fails("no column is named mass", "id, position, small");
    shapes("short").fails("not a dataset");
  }

  /** Beside each filtered dataset is a plain one with what h5py read back from it. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "scaled_f4:float",
        "scaled_f8:float",
        "scaled_i4",
        "scaled_big_endian",
        "scaled_filled",
        "scaled_constant",
        "scaled_wide",
        "bits_40",
        "bits_18:float",
        "half:float",
        "checked"
      })
  void readsWhatH5pyReadsThroughEachFilter(String column) throws Exception {
    List<String> rows = TestInputs.of(sample("filters.hdf5"), column, "group=filtered").rows();
    assertEquals(250, rows.size());
    assertEquals(TestInputs.of(sample("filters.hdf5"), column, "group=plain").rows(), rows);
  }

  @Test
  void verifiesChecksums(@TempDir Path folder) throws Exception {
    byte[] bytes = Files.readAllBytes(sample("filters.hdf5"));
    bytes[new String(bytes, StandardCharsets.ISO_8859_1).indexOf("CHECKSUM")] ^= 1;
    TestInputs.of(Files.write(folder.resolve("r.h5"), bytes), "checked", "group=filtered")
        .fails("/filtered/checked", "checksum is wrong");
  }

  @Test
  void aVirtualDatasetMayLieInItsOwnFile() throws Exception {
    assertEquals(List.of("1", "2"), TestInputs.of(sample("filters.hdf5"), "neighbour").rows());
    assertEquals(List.of("1", "2"), TestInputs.of(sample("filters.hdf5"), "virtual").rows());
  }

  @Test
  void followsNoLinkInACircle() throws Exception {
    shapes("circle").fails("circle");
  }

  @Test
  void refusesWhatIsCutShortOrNotHdf5(@TempDir Path folder) throws Exception {
    byte[] whole = Files.readAllBytes(sample("tree_extended.0.hdf5"));
    Path file = Files.write(folder.resolve("r.h5"), Arrays.copyOf(whole, whole.length - 1));
    TestInputs.of(file, "SubhaloID").fails("r.h5", "cut short");
    Files.writeString(file, "1\t2\n");
    TestInputs.of(file, "SubhaloID").fails("r.h5: cannot read the file as HDF5");
  }

  private static TestInputs chunks(String type, String path) throws Exception {
    return TestInputs.of(sample("chunks.hdf5"), "v:" + type, "columns=" + path);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "fixed[1]",
        "grows_down[1]",
        "grows_across[1]",
        "grows_both_ways[1]",
        "paged[1]",
        "implicit[1]"
      })
  void findsTheChunksOfADatasetThatCanGrow(String path) throws Exception {
    assertEquals(
        IntStream.range(0, 20).mapToObj(row -> "" + (3 * row + 1)).toList(),
        chunks("number", path).rows());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "single[1]",
        "fixed[1]",
        "grows_down[1]",
        "grows_both_ways[1]",
        "haloes/id",
        "packed_haloes/id",
        "waves/id"
      })
  void readsTheFormatOfVersion2(String path) throws Exception {
    assertEquals(
        IntStream.range(0, 20).mapToObj(row -> "" + (3 * row + 1)).toList(),
        TestInputs.of(sample("version_2.hdf5"), "v", "columns=" + path).rows());
  }

  @Test
  void aComplexNumberIsNotAColumn() throws Exception {
    TestInputs.of(sample("version_2.hdf5"), "v:float", "columns=waves/amplitude")
        .fails("/waves/amplitude holds something other than");
  }

  @Test
  void undoesOnlyTheFiltersThatAChunkWentThrough() throws Exception {
    List<String> column = IntStream.range(0, 20).mapToObj(row -> "" + (3 * row + 1)).toList();
    assertEquals(column, chunks("number", "skipped").rows());
    assertEquals(column, chunks("number", "raw_edge").rows());
    assertEquals(
        IntStream.range(0, 1000).mapToObj(row -> "" + (7 + row % 2)).toList(),
        chunks("number", "lzf_second").rows());
  }

  @Test
  void aGapAmongTheChunksIsAnError() throws Exception {
    chunks("number", "gap").fails("at row 2 was never written");
    chunks("number", "late_gap").fails("at row 19 was never written");
    chunks("symbol", "gap_in_strings").fails("at row 2 was never written");
  }

  @Test
  void aChunkIsNotUnpackedBeyondItsSize() throws Exception {
    chunks("number", "bomb").fails("does not end where it should");
  }

  @ParameterizedTest
  @ValueSource(strings = {"fixed_strings", "variable_strings", "@/name[1]"})
  void stringsKeepEveryByte(String path) throws Exception {
    List<byte[]> second = new ArrayList<>();
    TestInputs.of(sample("chunks.hdf5"), "a:symbol b:symbol", "columns=fixed_strings:" + path)
        .source()
        .readAll(block -> second.add(block.symbols().bytes(block.columns()[1][1])));
    assertArrayEquals("Boätes".getBytes(StandardCharsets.ISO_8859_1), second.getFirst());
  }

  @Test
  void readsADatasetOfANamedType() throws Exception {
    assertEquals(List.of("1", "2"), chunks("number", "named_type").rows());
  }

  @Test
  void aSplitSaysHowMuchHeapItsChunksTake() throws Exception {
    assertEquals(3 * 8000, chunks("number", "lzf_second").source().heapBytes(0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"narrow_old.hdf5", "narrow_new.hdf5"})
  void addressesAndLengthsMayHaveFourBytes(String name) throws Exception {
    Path file = sample(name);
    assertEquals(
        IntStream.range(0, 70)
            .mapToObj(row -> (3 * row + 1 + "|").repeat(5) + "s" + row + "|7|39|1099")
            .toList(),
        TestInputs.of(
                file,
                "a b c d e text:symbol few last large",
                "group=many",
                "columns=another_name_39[1]:fixed[1]:down[1]:across[1]:both[1]:text:"
                    + "@/few:@/many/attribute_39:@/many/large[1099]")
            .rows());
    TestInputs.of(file, "gap", "group=many").fails("never written");
    TestInputs.of(file, "unwritten", "group=many").fails("never written");
  }

  /** The last case is the place of a block in the heap, which nothing else reads. */
  @ParameterizedTest
  @CsvSource({"another_name_39, 3", "attribute_39, 3", "FHIB, 9"})
  void aFlippedBitInAHeapIsNoticed(String text, int offset, @TempDir Path folder) throws Exception {
    byte[] bytes = Files.readAllBytes(sample("narrow_new.hdf5"));
    bytes[new String(bytes, ISO_8859_1).indexOf(text) + offset] ^= 1;
    TestInputs.of(
            Files.write(folder.resolve("r.hdf5"), bytes),
            "a b",
            "columns=many/plain[0]:@many/attribute_9")
        .fails("hecksum");
  }

  @Test
  void attributesOfUnusualPrecisionAreDecodedAsDatasetsAre() throws Exception {
    assertEquals(
        List.of("7|1.5|-5|18446744073709551615|0.25"),
        TestInputs.of(
                sample("attributes.hdf5"),
                "id a:float b c:unsigned d:float",
                "columns=id:@/brain_float:@/shifted:@/largest:@/half")
            .rows());
  }

  @ParameterizedTest
  @ValueSource(strings = {"shuffled", "shuffled_lz4", "lz4"})
  void theShortLastBlockOfAChunkIsUnpackedToo(String dataset) throws Exception {
    assertEquals(
        IntStream.range(0, 3003).mapToObj(row -> "" + row % 7).toList(),
        TestInputs.of(sample("packed.hdf5"), dataset).rows());
  }

  /** A 6 in a member's name is also the byte with which a compound begins. */
  @ParameterizedTest
  @ValueSource(strings = {"wide_old.hdf5", "wide_old_nested.hdf5", "wide_new_nested.hdf5"})
  void aCompoundMayHaveManyMembersOfAnyName(String name) throws Exception {
    assertEquals(
        List.of("7", "8"),
        TestInputs.of(sample(name), "mass", "columns=haloes/SO_1600_99_mass").rows());
  }

  @Test
  void anOpaqueMemberIsNoColumnButTheOthersAre() throws Exception {
    Path file = sample("opaque_member.hdf5");
    assertEquals(List.of("7", "8"), TestInputs.of(file, "id", "columns=haloes/id").rows());
    assertEquals(List.of("7", "8"), TestInputs.of(file, "id", "columns=tagged/id").rows());
    TestInputs.of(file, "id", "columns=haloes/padding").fails("holds something other than");
  }

  /** Each compound claims 65,535 members, of which the first is the next compound. */
  @Test
  void compoundsThatClaimVeryManyMembersAreRefused(@TempDir Path folder) throws Exception {
    byte[] bytes = Files.readAllBytes(sample("narrow_old.hdf5"));
    // The attribute's message has its name, a type of 16 bytes, a shape of 16 and 4,400 of data.
    int name = new String(bytes, ISO_8859_1).indexOf("large");
    ByteBuffer type =
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putShort(name - 4, (short) 4000);
    for (type.position(name + 8); type.position() < name + 3900; ) {
      type.put(new byte[] {0x36, -1, -1, 0, 1, 0, 0, 0, 'a', 0, 0});
    }
    TestInputs.of(
            Files.write(folder.resolve("r.hdf5"), bytes),
            "x y",
            "columns=many/plain[0]:@many/large[0]")
        .fails("too many members");
  }
}
