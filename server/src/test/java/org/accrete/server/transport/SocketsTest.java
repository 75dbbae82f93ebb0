package org.accrete.server.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.ChannelInboundHandlerAdapter;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.accrete.core.env.NodeId;
import org.accrete.server.TestPorts;
import org.junit.jupiter.api.Test;

class SocketsTest {
  /** The message stays English on a machine that lacks the C library's translations. */
  @Test
  void aRefusalIsKnownInAnyLanguage() throws Exception {
    ProcessBuilder german =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            Dialler.class.getName(),
            "127.0.0.1:" + TestPorts.next());
    german.environment().putAll(Map.of("LC_ALL", "C.UTF-8", "LANGUAGE", "de"));
    String output =
        new String(german.redirectErrorStream(true).start().getInputStream().readAllBytes(), UTF_8);
    assertTrue(output.contains("a refusal: true"), output);
  }

  static final class Dialler {
    private Dialler() {}

    static void main(String[] arguments) throws InterruptedException {
      try (Sockets sockets = new Sockets(NodeId::address, Optional.empty(), 10)) {
        TrafficClass lane = TrafficClass.URGENT;
        Throwable failure =
            sockets
                .dial(
                    sockets.loopFor(lane),
                    Sockets.resolve(arguments[0]),
                    lane,
                    new ChannelInboundHandlerAdapter())
                .await()
                .cause();
        System.out.println(failure + " is a refusal: " + Sockets.isRefusal(failure));
      }
    }
  }
}
