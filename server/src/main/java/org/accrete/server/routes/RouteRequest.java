package org.accrete.server.routes;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import org.accrete.client.api.Json;
import org.accrete.control.api.Caller;
import org.accrete.control.api.Origin;
import org.accrete.control.api.Refusal;
import org.accrete.server.http.RequestHeap;

/**
 * A request that has found its route.
 *
 * @param values of the route's variables and of the query string, by name
 * @param room covers the body, and is held until the reply has been sent
 * @param isAwaited whether the client still waits for this copy of its request
 */
@SuppressWarnings("ArrayRecordComponent")
record RouteRequest(
    Origin origin,
    Map<String, String> values,
    byte[] body,
    RequestHeap.Room room,
    BooleanSupplier isAwaited) {
  /** The listing, its JSON as that is written, and the finished reply. */
  private static final int COPIES_OF_A_LISTING = 3;

  Caller caller() {
    return origin.caller();
  }

  /** Reads a version as JSON gives it, or in the quotes of an {@code ETag}. */
  static long version(String text) {
    if (!text.matches("(\"?)[0-9]{1,18}\\1")) {
      throw Refusal.badRequest(
          "If-Match takes one version, as an ETag or a `version` field gave it");
    }
    return Long.parseLong(text.replace("\"", ""));
  }

  /** The client's own, or else one that this node has drawn. */
  String requestId() {
    return origin.requestId().orElseThrow();
  }

  Optional<String> optional(String name) {
    return Optional.ofNullable(values.get(name));
  }

  String text(String name) {
    return optional(name).orElseThrow(() -> Refusal.badRequest("the request lacks " + name));
  }

  long number(String name, long fallback, long most) {
    String text = optional(name).orElse(Long.toString(fallback));
    if (!text.matches("[0-9]{1,18}") || Long.parseLong(text) > most) {
      throw Refusal.badRequest(name + " must be a whole number from 0 to " + most);
    }
    return Long.parseLong(text);
  }

  /** The number of the query or load that the variable of that name identifies. */
  long id(String name) {
    String text = text(name);
    if (!text.matches("[0-9]{1,18}")) {
      throw Refusal.notFound("there is no " + name + " " + text);
    }
    return Long.parseLong(text);
  }

  /** A body that was damaged on its way is worth sending again. */
  void verifyBody() {
    if (values.containsKey("crc32")) {
      CRC32 crc = new CRC32();
      crc.update(body);
      if (crc.getValue() != number("crc32", 0, 0xFFFFFFFFL)) {
        throw Refusal.unavailable("the request's body was damaged on its way; send it again");
      }
    }
  }

  <T> T json(Class<T> shape) {
    return parsed(() -> Json.decodeRequest(shape, body));
  }

  /** As {@link #json}, for a body that may hold any number of values. */
  <T> T longJson(Class<T> shape) {
    return parsed(() -> Json.decode(shape, body));
  }

  private static <T> T parsed(Supplier<T> parser) {
    try {
      return parser.get();
    } catch (IllegalArgumentException e) {
      throw Refusal.badRequest("the request's body is not as expected: " + e.getMessage());
    }
  }

  /** Reserves the heap for a listing as its pages arrive, which is on another thread. */
  <T> T awaitListing(Function<LongConsumer, CompletableFuture<T>> listing) {
    long heldBytes = room.bytes();
    return Futures.await(
        listing.apply(bytes -> room.resize(heldBytes + COPIES_OF_A_LISTING * bytes)));
  }

  void mustBeOperator(String action) {
    if (!caller().operator()) {
      throw new Refusal(Refusal.Kind.FORBIDDEN, "only the operator may " + action);
    }
  }
}
