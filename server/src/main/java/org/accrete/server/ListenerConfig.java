package org.accrete.server;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.accrete.control.port.ClusterLineage;
import org.accrete.server.process.DataFolder;
import org.accrete.server.security.Credentials;
import org.accrete.server.security.NodeTls;
import org.accrete.server.security.Tls;
import org.accrete.server.security.TokenSigner;

/** Where a node listens and what guards it, checked before anything is started. */
record ListenerConfig(
    InetSocketAddress address, TokenSigner tokens, ClusterLineage lineage, Optional<NodeTls> tls) {
  private static final Pattern ADDRESS = Pattern.compile("(.+):([0-9]{1,5})");

  static ListenerConfig of(ServerSettings settings) throws StartFailure {
    InetSocketAddress listen = resolved(settings.listen());
    checkNames(settings);
    boolean loopback = listen.getAddress().isLoopbackAddress();
    boolean encrypted =
        switch (settings.encryption()) {
          case OFF_LOOPBACK -> !loopback;
          case ALWAYS -> true;
          case INSECURE_PLAINTEXT -> false;
        };
    Credentials credentials = new Credentials(settings.credentials());
    try {
      if (loopback && predatesInit(credentials, settings.data())) {
        boolean secretIsNew = !credentials.exist();
        Credentials.createWithTls(credentials.folder());
        if (secretIsNew) {
          credentials.markOneHost();
        }
      } else if (!credentials.exist() || (encrypted && !credentials.haveTls())) {
        throw new StartFailure(
            ("there are no credentials%s in %s. Copy the cluster's there, or name them with"
                    + " --credentials. For a new cluster, run `accrete init` once")
                .formatted(credentials.exist() ? " for TLS" : "", credentials.folder()));
      }
      Optional<NodeTls> tls = Optional.empty();
      if (encrypted) {
        tls = Optional.of(Tls.forNode(credentials));
      } else if (loopback && credentials.haveTls()) {
        tls = Optional.of(Tls.forNode(credentials).optional());
      }
      return new ListenerConfig(listen, credentials.tokens(), credentials.lineage(), tls);
    } catch (IOException | IllegalArgumentException e) {
      throw new StartFailure(
          "cannot use the credentials in %s (%s); copy them again from another node"
              .formatted(credentials.folder(), e.getMessage()));
    }
  }

  String url(String address) {
    return (tls.filter(NodeTls::required).isPresent() ? "https://" : "http://") + address + "/";
  }

  /** A browser is sent to plain HTTP only if the operator chose that, or there is no key. */
  String consoleUrl(String address, boolean insecure) {
    return tls.isPresent() && !insecure ? "https://" + address + "/" : url(address);
  }

  /**
   * On loopback, a cluster that is older than {@code accrete init} may have no certificate, or have
   * lost its credentials. Its folders must still open.
   */
  private static boolean predatesInit(Credentials credentials, Path data) throws IOException {
    return credentials.exist()
        ? credentials.lineage().cluster() == 0 && Files.isWritable(credentials.folder())
        : DataFolder.clusterOf(data) != 0;
  }

  private static void checkNames(ServerSettings settings) throws StartFailure {
    List<String> coordinators = settings.coordinators();
    for (String coordinator : coordinators) {
      parsed(coordinator);
    }
    if (coordinators.isEmpty()
        || coordinators.size() > 5
        || Set.copyOf(coordinators).size() < coordinators.size()) {
      throw new StartFailure(
          "--coordinators needs 1 to 5 different addresses, not " + coordinators);
    }
    String recorded = settings.addresses().addressOf(settings.self());
    if (!recorded.equals(settings.advertise())) {
      throw new StartFailure(
          ("node %s has moved to %s. Start it there, or move it back with `accrete move`."
                  + " A new node needs another port")
              .formatted(settings.self(), recorded));
    }
    InetSocketAddress advertised = resolved(settings.advertise());
    if (advertised.getAddress().isAnyLocalAddress()) {
      throw new StartFailure(
          "other nodes cannot reach " + settings.advertise() + "; name this one with --advertise");
    }
    if (coordinators.contains(settings.advertise())) {
      return;
    }
    for (String coordinator : coordinators) {
      if (parsed(coordinator).equals(advertised)) {
        throw new StartFailure(
            "this node is the coordinator %s under another name; add --advertise %s"
                .formatted(coordinator, coordinator));
      }
    }
  }

  private static InetSocketAddress resolved(String text) throws StartFailure {
    InetSocketAddress address = parsed(text);
    if (address.isUnresolved()) {
      throw new StartFailure("cannot find the host in " + text + "; check its spelling");
    }
    return address;
  }

  private static InetSocketAddress parsed(String text) throws StartFailure {
    Matcher parts = ADDRESS.matcher(text);
    int port = parts.matches() ? Integer.parseInt(parts.group(2)) : 0;
    if (port < 1 || port > 65535) {
      throw new StartFailure("'" + text + "' is not an address; write HOST:PORT");
    }
    return new InetSocketAddress(parts.group(1), port);
  }
}
