package org.accrete.server.routes;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.accrete.client.api.HttpReply;
import org.accrete.control.api.Origin;
import org.accrete.control.api.Refusal;
import org.accrete.server.http.RequestHeap;

/** Finds the route for a method and a path. Paths are written as in the OpenAPI description. */
final class RouteTable {
  /** Returns a {@link HttpReply}, or a value to be sent as JSON. */
  interface Action {
    Object run(RouteRequest request);
  }

  /** The answer of a route that has nothing to say. */
  static final Object DONE = Map.of();

  private record Route(String method, String path, Action action) {}

  private final List<Route> routes = new ArrayList<>();

  void add(String method, String path, Action action) {
    routes.add(new Route(method, path, action));
  }

  HttpReply answer(
      Origin origin,
      String method,
      String target,
      byte[] body,
      RequestHeap.Room room,
      BooleanSupplier isAwaited) {
    QueryStringDecoder url = new QueryStringDecoder(target);
    String[] segments = url.rawPath().split("/");
    for (Route route : routes) {
      Map<String, String> values = new HashMap<>();
      if (route.method().equals(method) && matches(route.path().split("/"), segments, values)) {
        url.parameters().forEach((name, given) -> values.putIfAbsent(name, given.getFirst()));
        RouteRequest request =
            new RouteRequest(withParameters(origin, values), values, body, room, isAwaited);
        request.verifyBody();
        Object answer = route.action().run(request);
        return answer instanceof HttpReply reply ? reply : HttpReply.json(answer);
      }
    }
    throw Refusal.notFound(
        "the API has no " + method + " " + url.rawPath() + "; see /openapi.yaml for what it has");
  }

  /** The node itself may repeat a change to the leader, so every request needs an id. */
  private static Origin withParameters(Origin origin, Map<String, String> values) {
    String id = values.get("request_id");
    Origin named = origin.withRequestId(id == null ? UUID.randomUUID().toString() : id);
    String version = values.get("if_match");
    return version == null ? named : named.decidedOn(RouteRequest.version(version));
  }

  private static boolean matches(String[] pattern, String[] segments, Map<String, String> values) {
    if (pattern.length != segments.length) {
      return false;
    }
    for (int i = 0; i < pattern.length; i++) {
      if (pattern[i].startsWith("{")) {
        String name = pattern[i].substring(1, pattern[i].length() - 1);
        values.put(name, QueryStringDecoder.decodeComponent(segments[i]));
      } else if (!pattern[i].equals(segments[i])) {
        return false;
      }
    }
    return true;
  }
}
