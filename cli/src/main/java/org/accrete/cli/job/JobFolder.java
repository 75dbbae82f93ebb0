package org.accrete.cli.job;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.client.api.Json;
import org.accrete.server.security.Credentials;

/**
 * The folder that a job's machines share, and that the next job takes over. The machines agree
 * through its files and locks alone, so none of them is needed by the rest. Each run of a job is
 * one move of the cluster, and has that move's number.
 */
public record JobFolder(Path path) {
  Credentials credentials() {
    return new Credentials(path.resolve("credentials"));
  }

  /**
   * A job's first file is its launcher's lock, and it may have stopped just before making that. A
   * site may purge such empty files, and then the credentials still show whose folder it is.
   */
  boolean isOursOrEmpty() {
    List<String> names = namesIn(path);
    List<String> locks = namesIn(path.resolve("locks"));
    return names.isEmpty()
        || locks.contains("launcher")
        || (names.equals(List.of("locks")) && locks.isEmpty())
        || (credentials().exist() && names.contains("runs"));
  }

  private static List<String> namesIn(Path folder) {
    String[] names = folder.toFile().list();
    return names == null ? List.of() : List.of(names);
  }

  Path log(int node) throws IOException {
    return Files.createDirectories(path.resolve("logs")).resolve(JobPlan.folderName(node) + ".log");
  }

  /** The variables by which commands and Python find the cluster. */
  Map<String, String> environment(JobPlan plan) {
    return Map.of(
        "ACCRETE_CLUSTER",
        "https://" + String.join(",", plan.seeds()),
        "ACCRETE_CREDENTIALS",
        credentials().folder().toString());
  }

  /** Locked by the launcher for as long as it lives. */
  FileChannel launcherLock() throws IOException {
    return lockFile("launcher");
  }

  /** Each machine has a shared lock on it while its node or the script may run. */
  FileChannel machinesLock() throws IOException {
    return lockFile("machines");
  }

  /** Locked by the machine that runs the script. */
  FileChannel scriptLock() throws IOException {
    return lockFile("script");
  }

  /** A cluster that is started afresh counts its moves from 1 again, so a number can recur. */
  void begin(int run, JobPlan plan) throws IOException {
    for (String name : List.of("plan.json", "runner.json", "ending.json")) {
      Files.deleteIfExists(file(run, name));
    }
    writeOnce(file(run, "plan.json"), plan);
  }

  Optional<JobPlan> plan(int run) throws IOException {
    return read(JobPlan.class, file(run, "plan.json"));
  }

  /** Records that the machine has the script's lock, and says whether it is the first that has. */
  boolean isFirstRunner(int run, JobPlan.Machine machine) throws IOException {
    writeOnce(file(run, "runner.json"), machine);
    return firstRunner(run).equals(Optional.of(machine));
  }

  Optional<JobPlan.Machine> firstRunner(int run) throws IOException {
    return read(JobPlan.Machine.class, file(run, "runner.json"));
  }

  /** Asks every machine to stop. The first ending stands. */
  void end(int run, Ending ending) throws IOException {
    writeOnce(file(run, "ending.json"), ending);
  }

  Optional<Ending> ending(int run) throws IOException {
    return read(Ending.class, file(run, "ending.json"));
  }

  private FileChannel lockFile(String name) throws IOException {
    return FileChannel.open(
        Files.createDirectories(path.resolve("locks")).resolve(name), CREATE, READ, WRITE);
  }

  private Path file(int run, String name) {
    return path.resolve("runs", Integer.toString(run), name);
  }

  private static void writeOnce(Path file, Object value) throws IOException {
    Path draft = Files.createTempFile(Files.createDirectories(file.getParent()), "draft", null);
    try {
      Files.createLink(file, Files.write(draft, Json.encode(value), WRITE, SYNC));
    } catch (FileAlreadyExistsException _) {
      // The first stands.
    } finally {
      Files.delete(draft);
    }
  }

  /** Lists the folder, since NFS may answer from its cache that a single file is missing. */
  private static <T> Optional<T> read(Class<T> type, Path file) throws IOException {
    return namesIn(file.resolveSibling("")).contains(file.toFile().getName())
        ? Optional.of(Json.decode(type, Files.readAllBytes(file)))
        : Optional.empty();
  }
}
