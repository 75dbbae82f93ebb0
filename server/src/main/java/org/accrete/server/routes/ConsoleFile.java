package org.accrete.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.accrete.client.api.HttpReply;
import org.accrete.client.api.Json;

/**
 * The whole console as one HTML file, which a client saves in its user's own folder. A browser
 * cannot tell who serves a page without TLS, but no other user can replace that file.
 *
 * <p>Styles, images and modules become {@code data:} addresses, and modules find each other through
 * an import map. The same release always gives the same bytes.
 */
final class ConsoleFile {
  private static final Pattern IMPORT =
      Pattern.compile("(?m)^((?:import|}) .*from ['\"])([^'\"]+)");
  private static final Pattern ASSET = Pattern.compile("(?<=\")[\\w/-]+\\.(?:css|svg)(?=\")");
  private static final String ENTRY = "<script type=\"module\" src=\"main.js\"></script>";

  /** As for the served pages, no script may turn a string into markup or into another script. */
  private static final String POLICY =
      "default-src data:; script-src data: 'nonce-imports'; connect-src *; base-uri 'none';"
          + " form-action 'none'; style-src-attr 'unsafe-inline';"
          + " require-trusted-types-for 'script'";

  static final HttpReply PAGE = assemble();

  private ConsoleFile() {}

  private static HttpReply assemble() {
    Map<String, String> modules = new TreeMap<>();
    addModule("main.js", modules);
    String scripts =
        """
        <meta http-equiv="Content-Security-Policy" content="%s" />
        <script type="importmap" nonce="imports">%s</script>
        <script type="module" nonce="imports">import "main.js";</script>
        """
            .formatted(POLICY, new String(Json.encode(Map.of("imports", modules)), UTF_8));
    HttpReply index = read("index.html");
    String page =
        ASSET
            .matcher(new String(index.body(), UTF_8))
            .replaceAll(asset -> dataAddress(read(asset.group())))
            .replace(ENTRY, scripts);
    return new HttpReply(200, index.contentType(), page.getBytes(UTF_8));
  }

  /** Adds a module and all that it imports, each under its path in the console's folder. */
  private static void addModule(String path, Map<String, String> modules) {
    if (modules.putIfAbsent(path, "") != null) {
      return;
    }
    HttpReply source = read(path);
    String linked =
        IMPORT
            .matcher(new String(source.body(), UTF_8))
            .replaceAll(found -> {
              String imported =
                  URI.create("/" + path).resolve(found.group(2)).getPath().substring(1);
              addModule(imported, modules);
              return "$1" + imported;
            });
    modules.put(
        path, dataAddress(new HttpReply(200, source.contentType(), linked.getBytes(UTF_8))));
  }

  private static String dataAddress(HttpReply file) {
    return "data:%s;base64,%s"
        .formatted(
            file.contentType().replace(" ", ""), Base64.getEncoder().encodeToString(file.body()));
  }

  private static HttpReply read(String path) {
    return PublicPages.find("/" + path).orElseThrow();
  }
}
