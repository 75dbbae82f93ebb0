package org.accrete.server.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.logging.Level;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.control.port.LastSeen;
import org.accrete.server.process.Logs;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Coordinator 0 founds a cluster alone, and then gains 1 and 2. Their only seed is still 0. */
@Execution(ExecutionMode.CONCURRENT)
class GrowthTest {
  @TempDir Path root;

  @BeforeAll
  static void quiet() {
    Logs.configure(Level.SEVERE);
  }

  @Test
  void theLogOutlivesTheFounderWhichReturnsEmpty() throws IOException {
    try (TestCoordinators group = founded()) {
      grow(group);
      group.stop(0);
      group.commit("without");
      assertEquals(List.of("alone", "grown", "without"), group.confirmed(1));

      FileUtils.deleteFully(group.folder(0));
      group.start(0);
      assertEquals(List.of("alone", "grown", "without"), group.confirmed(0));
    }
  }

  @Test
  void aFounderOnADiskFromItsTimeAloneGivesThatLogUp() throws IOException {
    try (TestCoordinators group = founded()) {
      group.stop(0);
      Path old = root.resolve("old");
      try (Stream<Path> files = Files.walk(group.folder(0))) {
        for (Path file : files.toList()) {
          Files.copy(file, old.resolve(group.folder(0).relativize(file)));
        }
      }
      group.start(0);
      grow(group);
      group.stop(0);
      group.commit("without");

      group.cutOff(0);
      group.start(0, old);
      TestCoordinators.await(
          "a second leader",
          () -> TestCoordinators.succeeds(group.consensus(0).propose("stray".getBytes(UTF_8))));
      group.heal();
      TestCoordinators.await("its log", () -> group.entries(0).contains("without"));
      assertEquals(List.of("alone", "grown", "without"), group.confirmed(0));
    }
  }

  /** The first message that is lost holds the joint configuration, or the new one. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void bothCrashWhileTheSecondIsAdded(boolean joint) {
    try (TestCoordinators group = founded()) {
      AtomicBoolean reached = new AtomicBoolean();
      group.passes =
          (_, request) -> {
            if (namesTwoCoordinators(request, joint)) {
              reached.set(true);
            }
            return !reached.get();
          };
      group.start(1);
      TestCoordinators.await(
          "the change",
          () -> {
            group.consensus(0).add(group.id(1));
            return reached.get();
          });

      group.close();
      group.passes = (_, _) -> true;
      List.of(0, 1).forEach(group::start);
      group.commit("after");
      assertEquals(List.of("alone", "after"), group.confirmed(group.leader()));
    }
  }

  private TestCoordinators founded() {
    TestCoordinators group = new TestCoordinators(root, 1);
    group.commit("alone");
    IntStream.range(0, 3).forEach(member -> group.identity(member).record(LastSeen.only(1)));
    return group;
  }

  private static void grow(TestCoordinators group) {
    List.of(1, 2).forEach(group::add);
    group.commit("grown");
  }

  private static boolean namesTwoCoordinators(ConsensusRequest request, boolean joint) {
    try {
      return request instanceof ConsensusRequest.Append(byte[] message)
          && AppendEntriesRequestProto.parseFrom(message).getEntriesList().stream()
              .map(entry -> entry.getConfigurationEntry())
              .anyMatch(
                  each -> each.getPeersCount() == 2 && (each.getOldPeersCount() > 0) == joint);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
