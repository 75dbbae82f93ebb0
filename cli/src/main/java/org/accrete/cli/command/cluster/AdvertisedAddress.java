package org.accrete.cli.command.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.util.List;
import org.accrete.cli.local.UserHome;

/** The name that a node takes when it is given none. All addresses are {@code HOST:PORT}. */
final class AdvertisedAddress {
  private AdvertisedAddress() {}

  /** A coordinator must go by the name that the others know it by, however they spell it. */
  static String of(String listen, List<String> coordinators) throws IOException {
    InetSocketAddress bound = resolve(listen);
    if (bound.isUnresolved() || coordinators.contains(listen)) {
      return listen;
    }
    boolean everywhere = bound.getAddress().isAnyLocalAddress();
    for (String coordinator : coordinators) {
      InetSocketAddress address = resolve(coordinator);
      if (address.equals(bound)
          || (everywhere && address.getPort() == bound.getPort() && isHere(address))) {
        return coordinator;
      }
    }
    if (!everywhere) {
      return listen;
    }
    boolean oneMachine = coordinators.stream().allMatch(UserHome::isLoopback);
    return (oneMachine ? host(coordinators.getFirst()) : InetAddress.getLocalHost().getHostName())
        + (":" + bound.getPort());
  }

  static String host(String address) {
    return address.substring(0, address.lastIndexOf(':'));
  }

  private static InetSocketAddress resolve(String address) {
    String port = address.substring(address.lastIndexOf(':') + 1);
    return new InetSocketAddress(host(address), Integer.parseInt(port));
  }

  private static boolean isHere(InetSocketAddress address) throws IOException {
    return !address.isUnresolved()
        && (address.getAddress().isLoopbackAddress()
            || NetworkInterface.getByInetAddress(address.getAddress()) != null);
  }
}
