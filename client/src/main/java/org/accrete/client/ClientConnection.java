package org.accrete.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLSocketFactory;
import org.accrete.client.api.HttpReply;

/**
 * HTTP/1.1 on one connection to a node, with checksums where there is no TLS.
 *
 * <p>The JDK's clients connect again without saying so. They could therefore not check who listens
 * on a port before they send it a request (journal/bugs/forged-answers-on-loopback.md).
 */
final class ClientConnection {
  static final String NOT_A_NODE = "its answer is not from a node of this cluster";

  private static final int CONNECT_MILLIS = 5_000;
  private static final int MOST_HEADER_BYTES = 16 << 10;
  private static final Pattern STATUS_LINE = Pattern.compile("HTTP/1\\.[01] ([0-9]{3}).*");

  /** A reply with its headers, whose names are in lower case. */
  record Response(HttpReply reply, Map<String, String> headers) {
    String header(String name) {
      return headers.getOrDefault(name.toLowerCase(Locale.ROOT), "");
    }
  }

  private final String node;
  private final Socket tcp;
  private final boolean encrypted;
  private final InputStream in;
  private final OutputStream out;

  ClientConnection(String node, Optional<SSLSocketFactory> tls, RequestAttempt attempt)
      throws IOException {
    this.node = node;
    URI uri = URI.create("http://" + node);
    Socket socket = new Socket(Proxy.NO_PROXY);
    tcp = socket;
    encrypted = tls.isPresent();
    attempt.onAbandon(() -> close(socket));
    try {
      tcp.setTcpNoDelay(true);
      tcp.connect(new InetSocketAddress(uri.getHost(), uri.getPort()), CONNECT_MILLIS);
      // The factory trusts the cluster's one certificate, which names no host.
      Socket stream =
          encrypted ? tls.get().createSocket(tcp, uri.getHost(), uri.getPort(), true) : tcp;
      in = new BufferedInputStream(stream.getInputStream());
      out = new BufferedOutputStream(stream.getOutputStream());
    } catch (IOException e) {
      close(tcp);
      throw e;
    }
  }

  /** The IP address and the port that the node's address led to. */
  InetSocketAddress peer() {
    return (InetSocketAddress) tcp.getRemoteSocketAddress();
  }

  /** After a failure the connection is closed. */
  Response exchange(ApiRequest request, Map<String, String> headers) throws IOException {
    try {
      write(request, headers);
      return read();
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  void close() {
    close(tcp);
  }

  private static void close(Socket socket) {
    try {
      socket.close();
    } catch (IOException _) {
      // Nothing more was to be sent.
    }
  }

  private void write(ApiRequest request, Map<String, String> given) throws IOException {
    String target = URI.create(request.fullTarget()).toASCIIString();
    int length = request.body().length;
    Map<String, String> headers = new HashMap<>(given);
    headers.put("Host", node);
    headers.put("Content-Type", request.contentType());
    headers.put("Content-Length", Integer.toString(length));
    if (!encrypted) {
      headers.put(HttpChecksum.HEADER, HttpChecksum.ofRequest(request.method(), target, length));
    }
    StringBuilder head = new StringBuilder(request.method() + " " + target + " HTTP/1.1\r\n");
    headers.forEach((name, value) -> {
      if (value.chars().anyMatch(Character::isISOControl)) {
        throw new IllegalArgumentException("the header " + name + " holds a control character");
      }
      head.append(name).append(": ").append(value).append("\r\n");
    });
    out.write(head.append("\r\n").toString().getBytes(UTF_8));
    out.write(request.body());
    out.flush();
  }

  private Response read() throws IOException {
    String[] lines = readHead().split("\r\n", -1);
    Map<String, String> headers = new HashMap<>();
    for (String line : lines) {
      String[] field = line.split(":", 2);
      headers.put(field[0].toLowerCase(Locale.ROOT), field[field.length - 1].strip());
    }
    Matcher statusLine = STATUS_LINE.matcher(lines[0]);
    String length = headers.getOrDefault("content-length", "");
    if (!statusLine.matches() || !length.matches("1?[0-9]{1,9}")) {
      throw new IOException(NOT_A_NODE);
    }
    byte[] body = in.readNBytes(Integer.parseInt(length));
    if (body.length < Integer.parseInt(length)) {
      throw new EOFException("the connection closed in the middle of an answer");
    }
    int status = Integer.parseInt(statusLine.group(1));
    Response response =
        new Response(
            new HttpReply(status, headers.getOrDefault("content-type", ""), body), headers);
    String checksum = response.header(HttpChecksum.HEADER);
    if (!encrypted && !checksum.equals(HttpChecksum.ofReply(status, body))) {
      throw new IOException(checksum.isEmpty() ? NOT_A_NODE : "its answer was damaged on its way");
    }
    return response;
  }

  /** The status line and the headers, up to the empty line. */
  private String readHead() throws IOException {
    byte[] head = new byte[MOST_HEADER_BYTES];
    int lastFour = 0;
    for (int count = 0; count < head.length; count++) {
      int next = in.read();
      if (next < 0) {
        throw new EOFException("the connection closed without an answer");
      }
      head[count] = (byte) next;
      lastFour = lastFour << 8 | next;
      if (lastFour == 0x0d0a0d0a) {
        return new String(head, 0, count - 3, ISO_8859_1);
      }
    }
    throw new IOException(NOT_A_NODE);
  }
}
