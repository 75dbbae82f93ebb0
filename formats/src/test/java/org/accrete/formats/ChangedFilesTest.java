package org.accrete.formats;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.jhdf.checksum.ChecksumUtils;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.formats.common.FileOpener;
import org.accrete.formats.common.FileVersion;
import org.accrete.formats.common.InputVersions;
import org.accrete.formats.common.SplitRows;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A load reads one version of each file, or fails. */
class ChangedFilesTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"r.facts", "r.facts.gz", "r.parquet"})
  void aFileThatIsReplacedBetweenSplitsIsRefused(String name) throws IOException {
    Path file =
        OutputTest.write(
            folder.resolve(name),
            TestInputs.schema(OutputTest.COLUMNS),
            Map.of(),
            OutputTest.varied(1));
    replaceAndRead(file, TestInputs.of(file, OutputTest.COLUMNS).source());
  }

  @Test
  void soIsAnHdf5File() throws Exception {
    Path file = Files.copy(TestInputs.sample("tree.0.hdf5"), folder.resolve("tree.0.hdf5"));
    replaceAndRead(file, TestInputs.of(file, "halo mass:float", "format=sublink").source());
  }

  @Test
  void anHdf5FileThatSaysThatItIsOpenForWritingIsRefused() throws Exception {
    byte[] bytes = Files.readAllBytes(TestInputs.sample("version_2.hdf5"));
    assertEquals(3, bytes[8]);
    bytes[11] = 1;
    ByteBuffer.wrap(bytes)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(44, ChecksumUtils.checksum(ByteBuffer.wrap(bytes, 0, 44)));
    TestInputs.of(Files.write(folder.resolve("r.hdf5"), bytes), "x").fails("open for writing");
  }

  /** The writer may be on another machine, or dead, so nothing but the flags can tell. */
  @Test
  void soIsOneInTheOldLayout() throws Exception {
    withOldLayoutFlags(1).fails("open for writing", "h5clear -s");
  }

  @Test
  void theFlagsThatVeryOldLibrariesLeftInSoundFilesAreAccepted() throws Exception {
    List<String> sound = withOldLayoutFlags(0).rows();
    assertFalse(sound.isEmpty());
    assertEquals(sound, withOldLayoutFlags(3).rows());
  }

  private TestInputs withOldLayoutFlags(int flags) throws Exception {
    byte[] bytes = Files.readAllBytes(TestInputs.sample("tree.0.hdf5"));
    assertEquals(0, bytes[8]);
    bytes[20] = (byte) flags;
    return TestInputs.of(Files.write(folder.resolve("r.hdf5"), bytes), "halo", "format=sublink");
  }

  @Test
  void aFileThatGrowsWhileItsLastSplitIsReadIsRefused() throws IOException {
    Path file = Files.writeString(folder.resolve("r.facts"), "1\n");
    RowSource source = TestInputs.of(file, "x").source();
    assertChanged(() ->
        source.readAll(_ -> {
          try {
            Files.writeString(file, "2\n", StandardOpenOption.APPEND);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }));
  }

  /** A block that was stored would count, if another node then read an unchanged copy. */
  @Test
  void noRowThatWasReadAfterAChangeIsHandedOn() throws IOException {
    Path file = Files.writeString(folder.resolve("r.facts"), "1\n");
    Consumer<Consumer<RowBlock>> split =
        blocks -> {
          try (FileChannel channel = InputVersions.open(file)) {
            Files.writeString(file, "23\n");
            long[][] columns = {{channel.size()}};
            blocks.accept(new RowBlock(List.of(Type.NUMBER), columns, 1, new SymbolDictionary()));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    RowSource source =
        new InputVersions(List.of(file), FileOpener.ANY_FILE)
            .guard(new SplitRows(RelationSchema.ofNumbers("r", "x"), List.of(split::accept)));
    List<RowBlock> blocks = new ArrayList<>();
    assertChanged(() -> source.readAll(blocks::add));
    assertEquals(0, blocks.size());
  }

  /** As NFS does, the opener learns of a change only when the file is opened. */
  @Test
  void cachedAttributesDoNotHideAChange() throws IOException {
    Path file = Files.writeString(folder.resolve("r.facts"), "1\n");
    FileOpener caching =
        new FileOpener() {
          private FileVersion cached = ANY_FILE.versionOf(file);

          @Override
          public <T> T with(Path name, Use<T> use) throws IOException {
            return use.of(name);
          }

          @Override
          public FileVersion versionOf(Path found) {
            return cached;
          }

          @Override
          public void refresh(Path found) throws IOException {
            cached = ANY_FILE.versionOf(found);
          }
        };
    InputVersions versions = new InputVersions(List.of(file), caching);
    assertChanged(() ->
        versions.call(() -> {
          try {
            InputVersions.open(file).close();
            return Files.writeString(file, "2\n3\n");
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }));
  }

  /** A node asks before each task, and an input has a task for each file. */
  @Test
  void askingWhetherAnInputWasTouchedDoesNotVisitEveryFile() throws IOException {
    List<Path> files = new ArrayList<>();
    for (int number = 0; number < 1000; number++) {
      files.add(Files.createFile(folder.resolve(number + ".facts")));
    }
    AtomicInteger visits = new AtomicInteger();
    FileOpener counting =
        new FileOpener() {
          @Override
          public <T> T with(Path name, Use<T> use) throws IOException {
            visits.incrementAndGet();
            return use.of(name);
          }
        };
    InputVersions versions = new InputVersions(files, counting);
    visits.set(0);
    assertTrue(versions.seemCurrent());
    assertTrue(visits.get() < 100, visits + " visits");
  }

  private void replaceAndRead(Path file, RowSource source) throws IOException {
    Files.move(Files.copy(file, folder.resolve("next"), COPY_ATTRIBUTES), file, REPLACE_EXISTING);
    assertChanged(() -> source.readAll(_ -> {}));
  }

  private static void assertChanged(Executable reading) {
    InputError error = assertThrows(InputError.class, reading);
    assertTrue(error.toString().contains("changed or replaced"), error::toString);
  }
}
