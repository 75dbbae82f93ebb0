package org.accrete.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;

/**
 * Runs a node and the common commands once, in one JVM, so that the launcher can record the classes
 * that they load, and the profiles of their methods, in the JDK's ahead-of-time cache. It writes to
 * the working folder and the home folder, for which the launcher gives it a temporary one.
 */
public final class AotCacheTraining {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final List<String> COMMANDS =
      List.of(
          "generate universe --rows 20k -D facts",
          "generate universe --rows 20k -D columns --format parquet",
          "cluster status",
          "load sky --schema lineage -F facts",
          "query lineage --dataset sky -D out",
          "query lineage --dataset sky --fact galaxy(1) --detach --json",
          "wait 1 --json",
          "status 1",
          "fetch 1 -D out",
          "fetch 1 -D out --format parquet",
          "load columns --schema lineage -F columns",
          "snapshot 1 -D out --json",
          "cancel 2",
          "explain lineage",
          "queries",
          "datasets",
          "drop sky");

  private AotCacheTraining() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    String address;
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = "127.0.0.1:" + free.getLocalPort();
    }
    run("generate path --rows 20 -D tiny");
    run("run shortest-paths -F tiny -D out -j 2 --memory 1G");
    // Large enough for the engine's loops to be compiled, so that their profiles are recorded.
    run("generate universe --rows 2M -D large");
    run("run lineage -F large -D out -j 2 --memory 1G");
    run("init --data node --credentials .accrete/credentials --coordinators " + address);
    String node =
        "node --data node -j 1 --memory 512M --partitions 2 --listen %s --coordinators %s"
            .formatted(address, address);
    Thread.ofPlatform().start(() -> run(node));
    Thread script =
        Thread.ofPlatform()
            .start(() -> COMMANDS.forEach(each -> run(each + " --cluster " + address)));
    script.join(TIMEOUT);
    System.exit(0);
  }

  /** A command that fails only leaves the cache a little less useful. */
  private static void run(String command) {
    PrintStream nowhere = new PrintStream(OutputStream.nullOutputStream(), false, UTF_8);
    Accrete.run(nowhere, System.err, command.split(" "));
  }
}
