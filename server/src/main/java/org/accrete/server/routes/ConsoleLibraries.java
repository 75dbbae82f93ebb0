package org.accrete.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.accrete.client.api.HttpReply;

/**
 * Serves CodeMirror and uPlot out of their WebJars, as {@code /lib/ARTIFACT.js}. They are ES
 * modules that import each other by package name, and those names are turned into addresses here,
 * so the console needs no bundler.
 */
final class ConsoleLibraries {
  /** By name under {@code /lib/}, the file in the WebJar. */
  private static final Map<String, String> FILES =
      Map.ofEntries(
          Map.entry("codemirror__commands.js", "dist/index.js"),
          Map.entry("codemirror__language.js", "dist/index.js"),
          Map.entry("codemirror__lint.js", "dist/index.js"),
          Map.entry("codemirror__state.js", "dist/index.js"),
          Map.entry("codemirror__view.js", "dist/index.js"),
          Map.entry("lezer__common.js", "dist/index.js"),
          Map.entry("lezer__highlight.js", "dist/index.js"),
          Map.entry("crelt.js", "index.js"),
          Map.entry("marijn__find-cluster-break.js", "src/index.js"),
          Map.entry("style-mod.js", "src/style-mod.js"),
          Map.entry("w3c-keyname.js", "index.js"),
          Map.entry("uplot.js", "dist/uPlot.esm.js"),
          Map.entry("uplot.css", "dist/uPlot.min.css"));

  private static final String PREFIX = "/lib/";
  private static final Pattern IMPORT = Pattern.compile("(?m)^(import .* from ')@?([\\w/-]+)';$");
  private static final Map<String, HttpReply> LOADED = new ConcurrentHashMap<>();

  private ConsoleLibraries() {}

  static Optional<HttpReply> find(String path) {
    return Optional.of(path)
        .filter(each -> each.startsWith(PREFIX))
        .map(each -> each.substring(PREFIX.length()))
        .filter(FILES::containsKey)
        .map(name -> LOADED.computeIfAbsent(name, ConsoleLibraries::load));
  }

  private static HttpReply load(String name) {
    String artifact = name.substring(0, name.lastIndexOf('.'));
    String properties = read("/META-INF/maven/org.webjars.npm/" + artifact + "/pom.properties");
    String version = properties.replaceFirst("(?s).*\\bversion=(\\S+).*", "$1");
    String text =
        read("/META-INF/resources/webjars/%s/%s/%s".formatted(artifact, version, FILES.get(name)));
    String linked =
        IMPORT
            .matcher(text)
            .replaceAll(found -> "$1" + PREFIX + found.group(2).replace("/", "__") + ".js';");
    String type = name.endsWith(".css") ? "text/css" : "text/javascript";
    return new HttpReply(200, type + "; charset=utf-8", linked.getBytes(UTF_8));
  }

  private static String read(String resource) {
    try (InputStream in = ConsoleLibraries.class.getResourceAsStream(resource)) {
      return new String(requireNonNull(in, resource).readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
