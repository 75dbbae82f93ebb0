package org.accrete.server.routes;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.accrete.client.BoundToken;
import org.accrete.client.api.ErrorResponse;
import org.accrete.client.api.HttpReply;
import org.accrete.server.http.RequestHandler;

/** What needs no token: the health check, the API's description and the console's own files. */
final class PublicPages {
  /** No dots but the extension's, so a name cannot climb out of the console's folder. */
  private static final Pattern FILE = Pattern.compile("(?:/[\\w-]+)+\\.(\\w+)");

  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "svg", "image/svg+xml",
          "yaml", "application/yaml");

  private static final String INDEX = "/index.html";

  private PublicPages() {}

  static HttpReply answer(RequestHandler.Head head, BoundToken.Health health) {
    String path = head.target().replaceFirst("\\?.*", "");
    if (path.equals("/health")) {
      return HttpReply.json(health);
    }
    String front = head.takesWholeToken() ? INDEX : "/without-tls.html";
    return find(path.equals("/") || path.equals(INDEX) ? front : path)
        .orElseGet(() -> HttpReply.of(ErrorResponse.Kind.NOT_FOUND, "there is no such page"));
  }

  static Optional<HttpReply> find(String path) {
    return ConsoleLibraries.find(path).or(() -> file(path));
  }

  private static Optional<HttpReply> file(String path) {
    Matcher name = FILE.matcher(path);
    String type = path.length() < 200 && name.matches() ? TYPES.get(name.group(1)) : null;
    if (type == null) {
      return Optional.empty();
    }
    try (InputStream in = PublicPages.class.getResourceAsStream("/console" + path)) {
      return in == null
          ? Optional.empty()
          : Optional.of(new HttpReply(200, type, in.readAllBytes()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
