package org.accrete.verification.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import javax.net.ssl.SSLContext;
import org.accrete.cli.terminal.Units;
import org.accrete.server.security.Tls;
import org.accrete.verification.faults.clients.ClientPool;
import org.accrete.verification.faults.clients.TargetCluster;
import org.accrete.verification.faults.history.Recorder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs only the clients, against a cluster whose faults come from elsewhere. */
@Command(name = "record", description = "Keep any cluster busy, and record what its clients see.")
final class RecordCommand implements Callable<Integer> {
  @Mixin private ClientOptions options = new ClientOptions();

  @Option(names = "--cluster", required = true, split = ",", description = "Every HOST:PORT.")
  private List<String> addresses = List.of();

  @Option(names = "--token-file", required = true, description = "Holds the operator's token.")
  private Path tokenFile = Path.of("");

  @Option(names = "--certificate", description = "The cluster.pem of a cluster that uses TLS.")
  private @Nullable Path certificate;

  @Option(names = "--time", required = true, description = "Until the faults will have stopped.")
  private String time = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    Optional<SSLContext> tls =
        certificate == null ? Optional.empty() : Optional.of(Tls.forClient(certificate));
    TargetCluster target = new TargetCluster(addresses, Files.readString(tokenFile).strip(), tls);
    Duration duration = Units.parseTime(time);
    try (Recorder recorder = new Recorder(options.record)) {
      ClientPool clients = options.start(target, recorder);
      Thread.sleep(duration);
      clients.finish(options.grace());
    }
    return 0;
  }
}
