package org.accrete.verification.endtoend;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each operation of one node's disk fails or hangs in turn, while all the others work. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DiskOperationsTest {
  private final Shell shell;

  DiskOperationsTest(@TempDir Path folder) {
    shell = new Shell(folder);
  }

  @BeforeAll
  void compileTheFaults() throws Exception {
    Assumptions.assumeTrue(shell.script("command -v gcc").exitCode() == 0, "install gcc");
    Path source = Path.of("src/test/resources/faulty-disk.c").toAbsolutePath();
    shell.script("gcc -shared -fPIC -o faulty.so %s -ldl".formatted(source)).expect(0);
    faulty().json("cluster start --dir cluster --nodes 4 --threads 1 --memory 512M");
    shell.json("generate graph --rows 1k --dataset kept");
  }

  @AfterAll
  void stopCluster() throws Exception {
    shell.run("cluster stop");
  }

  static Stream<String> faults() {
    return Stream.of(
            "write", "sync", "read", "rename", "map", "page", "stat", "space", "delete", "list")
        .flatMap(operation -> Stream.of(operation + ".fails", operation + ".hangs"));
  }

  @ParameterizedTest
  @MethodSource("faults")
  void theNodeIsNamedAndWorkGoesOn(String fault) throws Exception {
    faulty().json("cluster start");
    shell.until(
        "cluster status",
        now ->
            !now.get("degraded").asBoolean()
                && now.get("moving").asInt() == 0
                && now.at("/nodes/3/partitions").asInt() > 0);
    long pid = shell.json("cluster status").at("/nodes/3/pid").asLong();
    ProcessHandle node = ProcessHandle.of(pid).orElseThrow();
    shell.write(pid + "." + fault, "");
    try {
      String work =
          """
          seq 20000 >a.facts
          timeout 60 accrete load %1$s -e '.decl a(x: number) .input a' -F . >/dev/null &&
            timeout 60 accrete query --dataset %1$s -e '?- a(x), a(x + 19990).' -D - &&
            accrete drop %1$s >/dev/null
          """
              .formatted(fault);
      assertEquals(10, shell.script(work).expect(0).out().lines().count());
      shell.until(
          "cluster status",
          now ->
              !now.at("/nodes/3/state").asText().equals("up")
                  || now.at("/nodes/3/sick").isTextual());
    } finally {
      node.destroyForcibly();
      shell.until("cluster status", now -> now.at("/nodes/3/state").asText().equals("down"));
    }
  }

  private Shell faulty() {
    return shell
        .with("LD_PRELOAD", shell.path("faulty.so").toString())
        .with("ACCRETE_FAULTY_DISKS", shell.path("").toString());
  }
}
