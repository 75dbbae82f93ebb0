package org.accrete.verification.endtoend;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.accrete.verification.MarkdownLinks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an operator gets: the archive, and the ability to open what earlier releases stored. */
class ReleaseTest {
  private static final Path SOURCES = Path.of("..").toAbsolutePath().normalize();

  private final Shell shell;

  ReleaseTest(@TempDir Path folder) {
    shell = new Shell(folder).with("SOURCES", SOURCES.toString());
  }

  @Test
  void theArchiveRunsWithNoJavaInstalledAndItsLinksWork() throws Exception {
    assumeTrue(
        shell.script("command -v python3").exitCode() == 0,
        "no release is made: install python3, which builds its wheel");
    Roads.write(shell);
    shell
        .script(
            "mkdir release && tar -C release --strip-components 1 -xzf $($SOURCES/bin/release .)")
        .expect(0);
    assertEquals(List.of(), MarkdownLinks.broken(shell.path("release")));
    for (String file : List.of("NOTICE", "rules/lineage.dl", "deploy/accrete.service")) {
      assertTrue(Files.exists(shell.path("release/" + file)), file);
    }
    String wheel = shell.script("echo -n release/python/*.whl").out();
    try (ZipFile files = new ZipFile(shell.path(wheel).toFile())) {
      assertTrue(files.getEntry("accrete/cluster.py") != null);
    }

    Shell.Result run =
        shell.script(
            """
            export JAVA_HOME=/nonexistent PATH=$PWD/release/bin:$PATH
            trap 'accrete cluster stop' EXIT
            accrete cluster start --dir cluster --nodes 2 --threads 1 --memory 512M --tls
            accrete load roads --schema shortest-paths -F roads
            accrete query shortest-paths --dataset roads -D out
            accrete query shortest-paths --dataset roads -D out --format parquet
            pid=$(accrete cluster status --json | grep -o '"pid":[0-9]*' | head -1 | cut -d: -f2)
            readlink /proc/$pid/exe
            """);
    assertTrue(run.expect(0).out().contains("/release/jre/bin/java"), run::toString);
    assertEquals(Roads.FROM_1, shell.sortedLines("out/distance.csv"));
  }

  @Test
  void withNoMavenTheWrapperSaysWhatToDoOrUsesTheOneThatItFetched() throws Exception {
    shell.script("mkdir tools && ln -s $(type -P bash cat dirname readlink sed) tools").expect(0);
    String mvnw = "PATH=$PWD/tools MAVEN_USER_HOME=m2 MVNW_REPOURL= $SOURCES/mvnw verify";
    shell.script(mvnw).expect(2, "MVNW_REPOURL", "install Maven");

    shell.script(
        """
        pinned=$(grep -o 'apache-maven-[0-9.]*[0-9]' $SOURCES/.mvn/wrapper/maven-wrapper.properties)
        mkdir -p m2/wrapper/dists/$pinned/0/bin
        ln -s $(type -P echo) m2/wrapper/dists/$pinned/0/bin/mvn
        """);
    assertEquals("verify\n", shell.script(mvnw).expect(0).out());
  }

  /**
   * Each folder was written by {@code verification/stored-formats/make}, and must not be remade.
   */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 6, 7, 8, 9, 10})
  void aNodesFolderAndABackupInTheReleasedFormatStillOpen(int format) throws Exception {
    shell
        .script("tar -xzf $SOURCES/verification/stored-formats/format-" + format + ".tar.gz")
        .expect(0);
    StoredAddress stored = StoredAddress.awaitTurn(shell);
    String address = stored.text();
    Process node =
        shell.start(
            "node --data data --threads 1 --memory 512M --allow . --listen %s --coordinators %s"
                .formatted(address, address));
    try {
      Shell client = shell.with("ACCRETE_CLUSTER", address);
      client.until("cluster status", now -> now.get("ready").asBoolean());
      assertEquals(
          "format-10\n",
          shell.script("find data -name 'format-*' | grep -o 'format-[0-9]*' | sort -u").out());
      client.json("query read.dl -D early --dataset kept");
      assertEquals(shell.sortedLines("expected/road.csv"), shell.sortedLines("early/road.csv"));
      client.json("fetch 2 -D fetched");
      assertEquals(shell.sortedLines("expected/road.csv"), shell.sortedLines("fetched/road.csv"));
      client.json("restore restored backup");
      // A small relation that is in runs already is left as it is.
      String keys =
          (format < 5 ? "[[\"place\"], [\"from\"]" : "[[], []") + ", [\"place\"], [\"from\"]]";
      client.until(
          "datasets", now -> now.findValues("clustered_by").subList(0, 4).toString().equals(keys));
      for (String dataset : List.of("kept", "restored")) {
        client.json("query read.dl -D " + dataset + " --dataset " + dataset);
        for (String file : List.of("/road.csv", "/reach.csv")) {
          assertEquals(shell.sortedLines("expected" + file), shell.sortedLines(dataset + file));
        }
      }
      if (format >= 4) {
        assertRefreshes(client);
      }
      if (format >= 6) {
        assertKeepsItsTags(client);
      }
      if (format >= 10) {
        assertKeepsItsSimulations(client);
      }
    } finally {
      try (stored) {
        node.destroyForcibly().waitFor();
      }
    }
  }

  private void assertRefreshes(Shell client) throws Exception {
    client.json("tag kept old");
    shell.write("more/road.facts", "1\t1000\t0.5\tnew\n");
    client.json("load kept --schema read.dl -F more --append");
    client.json("refresh kept");
    client.json("query read.dl -D old --dataset kept@old");
    client.json("query read.dl -D new --dataset kept");
    List<String> before = shell.sortedLines("expected/reach.csv");
    assertEquals(before, shell.sortedLines("old/reach.csv"));
    assertEquals(
        Stream.concat(before.stream(), Stream.of("1000")).sorted().toList(),
        shell.sortedLines("new/reach.csv"));
  }

  private void assertKeepsItsSimulations(Shell client) throws Exception {
    client.json("restore sky2 sky");
    client.json("restore survey2 survey");
    shell.write("members.dl", "?- member(p, s, h), s < 17.");
    for (String dataset : List.of("sky", "sky2")) {
      client.json("load " + dataset + " --simulation run --append");
      client.json("query members.dl -D members --dataset " + dataset);
      assertEquals(
          shell.sortedLines("expected/answer.csv"), shell.sortedLines("members/answer.csv"));
      String described = client.script("accrete describe " + dataset).expect(0).out();
      // Snapshot 0 has no groups, so no field of theirs is missing there.
      assertEquals(
          List.of("Not loaded  SubhaloVmax for the snapshots 15"),
          described.lines().filter(line -> line.contains(" for the snapshots ")).toList());
      assertTrue(described.contains("GroupLen(") && !described.contains("GroupMass("), described);
    }
    for (String dataset : List.of("survey", "survey2")) {
      client.json("load " + dataset + " --simulation run --append");
      String described = client.script("accrete describe " + dataset).expect(0).out();
      assertTrue(described.contains("15-17") && !described.contains("member("), described);
    }
  }

  private void assertKeepsItsTags(Shell client) throws Exception {
    client.json("restore again tagged");
    shell.write("low.dl", "?- top(x), x < 6.");
    for (String dataset : List.of("versions", "again")) {
      client.json("query low.dl -D first --dataset " + dataset + "@with1");
      assertEquals(List.of("2", "4"), shell.sortedLines("first/answer.csv"));
      client.json("query low.dl -D last --dataset " + dataset);
      assertEquals(List.of("4"), shell.sortedLines("last/answer.csv"));
    }
  }
}
