package org.accrete.client;

import java.time.Duration;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.zip.CRC32;
import org.accrete.client.api.Json;

/**
 * A call of the HTTP API. Any node can answer it, and it takes effect once however often it is
 * sent.
 *
 * @param target the path and query string
 * @param expected how long a healthy node should take; after that another is asked as well
 * @param costly whether a second copy would waste real work, so that one is sent only if the first
 *     node has also stopped answering cheap requests
 * @param requestId for a change that has none in its target or its body
 */
public record ApiRequest(
    String method,
    String target,
    String contentType,
    byte[] body,
    Duration expected,
    boolean costly,
    Optional<String> requestId) {

  private static final String ROOT = "/api/v1/";
  private static final String JSON = "application/json";
  private static final Duration BRIEF = Duration.ofMillis(400);

  public static final ApiRequest HEALTH =
      new ApiRequest("GET", "/health", JSON, new byte[0], BRIEF, false);

  /** A request with no id of its own. */
  public ApiRequest(
      String method,
      String target,
      String contentType,
      byte[] body,
      Duration expected,
      boolean costly) {
    this(method, target, contentType, body, expected, costly, Optional.empty());
  }

  static ApiRequest get(String path) {
    return of("GET", path, JSON, new byte[0]);
  }

  static ApiRequest delete(String path) {
    return of("DELETE", path, JSON, new byte[0]);
  }

  static ApiRequest post(String path) {
    return of("POST", path, JSON, new byte[0]);
  }

  static ApiRequest post(String path, Object json) {
    return of("POST", path, JSON, Json.encode(json));
  }

  static ApiRequest postBytes(String path, byte[] body) {
    return of("POST", path, "application/octet-stream", body);
  }

  /** For a request that the node holds back on purpose. It is late by twice that time. */
  ApiRequest heldFor(Duration time) {
    return new ApiRequest(
        method, target, contentType, body, time.multipliedBy(2), costly, requestId);
  }

  /** The same, unless that would make it late sooner. */
  ApiRequest usuallyTaking(Duration time) {
    return time.multipliedBy(2).compareTo(expected) > 0 ? heldFor(time) : this;
  }

  ApiRequest asCostly() {
    return new ApiRequest(method, target, contentType, body, expected, true, requestId);
  }

  /** For a change, so that the cluster can tell its copies from a new request. */
  ApiRequest withNewId() {
    Optional<String> id = Optional.of(UUID.randomUUID().toString());
    return new ApiRequest(method, target, contentType, body, expected, costly, id);
  }

  /**
   * The version goes in the target, where the request's checksum covers it, and not in a header.
   */
  ApiRequest ifMatch(String version) {
    String conditional = target + "?if_match=" + ClusterConnection.escape(version);
    return new ApiRequest(method, conditional, contentType, body, expected, costly, requestId);
  }

  /** With the request's id, and a checksum of its body, since TCP's own misses too much. */
  String fullTarget() {
    StringJoiner full = new StringJoiner("&", target + (target.contains("?") ? "&" : "?"), "");
    requestId.ifPresent(id -> full.add("request_id=" + id));
    if (body.length > 0) {
      CRC32 crc = new CRC32();
      crc.update(body);
      full.add("crc32=" + crc.getValue());
    }
    return full.setEmptyValue(target).toString();
  }

  private static ApiRequest of(String method, String path, String contentType, byte[] body) {
    return new ApiRequest(method, ROOT + path, contentType, body, BRIEF, false);
  }
}
