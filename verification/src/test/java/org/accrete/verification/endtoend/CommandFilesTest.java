package org.accrete.verification.endtoend;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/** The command reads all that it is given and writes only where it should, or it fails. */
@Execution(CONCURRENT)
class CommandFilesTest {
  private static final String RUN = "accrete run --threads 1 --memory 448M ";

  private final Shell shell;

  CommandFilesTest(@TempDir Path folder) {
    shell = new Shell(folder);
  }

  @Test
  void everyFileOfAnInputIsReadOrNamed() throws Exception {
    shell.write("a", "1\n");
    shell.write("b", "2\n");
    shell.write(
        "p.dl", ".decl e(x: number) .input e(filename=\"a\") .input e(filename=\"c\") .output e");
    shell.script(RUN + "p.dl").expect(2, "c: no such file");
    shell.script(RUN + "p.dl --from e=a --from e=b").expect(0);
    assertEquals(List.of("1", "2"), shell.sortedLines("e.csv"));
  }

  @Test
  void anotherFileIsReadByEveryDirectiveOfTheOneThatItReplaces() throws Exception {
    shell.write("a", "1\t2\n");
    String edges = ".decl e(x: number, y: number) .output e .input e .input e(columns=\"1:0\"%s)";
    shell.write("p.dl", edges.formatted(""));
    shell.script(RUN + "p.dl --from e=a").expect(0);
    assertEquals(List.of("1\t2", "2\t1"), shell.sortedLines("e.csv"));
    shell.write("p.dl", edges.formatted(", filename=\"reversed\""));
    shell.script(RUN + "p.dl --from e=a").expect(2, "read in different ways");
  }

  @Test
  void parquetNeedsNoProgramToRunFromTheTemporaryFolder() throws Exception {
    String hardened = "mkdir -p tmp && unshare -rm sh -c 'mount -t tmpfs -o noexec none tmp && %s'";
    assumeTrue(
        shell.script(hardened.formatted("true")).exitCode() == 0,
        "needs unshare, and leave to make a mount namespace");
    shell
        .script(
            hardened.formatted(
                "TMPDIR=$PWD/tmp accrete generate graph --rows 1K --format parquet -D out"))
        .expect(0);
    shell.script("accrete inspect out/edge.parquet").expect(0);
  }

  @Test
  void askingForCsvTwiceKeepsTheHeader() throws Exception {
    shell.write("p.dl", ".decl r(a: number, b: number) r(1, 2). .output r(format=\"csv\")");
    shell.script(RUN + "p.dl --format csv").expect(0);
    assertEquals(List.of("1,2", "a,b"), shell.sortedLines("r.csv"));
  }

  @Test
  void onlyTheCommentsOfAProgramMayBeInAnotherEncoding() throws Exception {
    String program = "printf '// \"M\\374ller\"\\n?- x = \"%s\".' >p.dl; " + RUN + "p.dl -D -";
    assertEquals("a\n", shell.script(program.formatted("a")).expect(0).out());
    shell.script(program.formatted("\\374")).expect(2, "p.dl:2: this string is not UTF-8");
  }

  @Test
  void aQuietLoadStillSaysWhatItLeavesOut() throws Exception {
    shell.write("a.facts", "1\n");
    shell.write("p.dl", ".decl a(x: number) .input a .decl b(x: number) .input b");
    // It says so before it looks for the cluster, of which there is none.
    shell.script("accrete load sky -q --schema p.dl -F . || true").expect(0, "Leaving out b");
  }

  @Test
  void argumentsKeepTheirLettersWithNoLocale() throws Exception {
    shell.write("p.dl", ".decl s(x: symbol) .input s .output s");
    String run = "unset LANG ${!LC_*}; " + RUN + "p.dl -D - --fact ";
    assertEquals("Boötes\n", shell.script(run + "$'s(\"Bo\\xc3\\xb6tes\")'").expect(0).out());
    shell.script(run + "$'s(\"Bo\\xf6tes\")'").expect(2, "not text in this locale");
  }

  @Test
  void whatCouldNotBePrintedIsAFailure() throws Exception {
    shell.script(RUN + "-e '?- x = 1.' -D - >/dev/full").expect(1, "standard output");
    shell.script("accrete rules lineage >/dev/full").expect(1, "standard output");
  }

  @Test
  void anOutputReplacesOnlyAnOrdinaryFile() throws Exception {
    shell.script("mkfifo answer.csv; " + RUN + "-e '?- x = 1.'").expect(2, "not an ordinary file");
  }

  @Test
  void anInterruptedCommandLeavesNoDraft() throws Exception {
    // Nobody reads the second output past its first line, so the command waits with a draft open.
    shell.write(
        "p.dl", ".decl a(x: number) .output a .output a(IO=stdout) a(x) :- x = range(0, 100000).");
    String left =
        shell
            .script(
                """
                mkfifo rows
                %s p.dl -D out >rows &
                exec 3<rows
                read -r line <&3
                ls -A out | grep -q draft
                kill $!
                wait $! || ls -A out
                """
                    .formatted(RUN))
            .expect(0)
            .out();
    assertEquals("", left);
  }

  @Test
  void twoOutputsCannotNameOneFileInTwoWays() throws Exception {
    shell.write(
        "p.dl",
        """
        .decl a, b(x: number)
        .output a(filename="x.csv") .output b(filename="../out/x.csv")
        a(1). b(2).
        """);
    shell.script("mkdir out && " + RUN + "p.dl -D out").expect(2, "two outputs have this name");
  }

  @Test
  void someoneElsesProgramCannotChooseWhereItIsFetchedTo() throws Exception {
    shell.write(
        "p.dl",
        """
        .decl a, b, c, d, e(x: number)
        .output a(filename=".bashrc") .output b(filename=".ssh/keys") .output c(filename=".")
        .output d(filename="link/d.csv") .output e(filename="analysis.py")
        a(1). b(1). c(1). d(1). e(1).
        """);
    shell.json("cluster start --dir cluster --nodes 1 --threads 1 --memory 448M");
    try {
      String query = shell.json("query p.dl").get("id").asText();
      String fetched =
          shell
              .script(
                  """
                  export ACCRETE_CLUSTER=$PWD/cluster LC_ALL=C
                  mkdir home elsewhere; ln -s ../elsewhere home/link; cd home
                  accrete fetch %1$s >/dev/null
                  accrete fetch %1$s -D ../outer/inner --format parquet >/dev/null
                  ls -A . ../outer | xargs
                  """
                      .formatted(query))
              .expect(0, "is written as")
              .out();
      assertEquals(".: a.csv b.csv c.csv d.csv e.csv link ../outer: inner\n", fetched);
      assertFalse(Files.exists(shell.path("elsewhere/d.csv")));
    } finally {
      shell.json("cluster stop");
    }
  }
}
