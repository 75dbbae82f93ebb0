package org.accrete.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.accrete.client.api.HttpReply;
import org.accrete.client.api.Json;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.QueryStatus;
import org.accrete.client.api.RefreshStatus;
import org.accrete.compiler.planner.passes.Optimizer;
import org.accrete.compiler.planner.passes.Pass;
import org.accrete.core.testing.MethodHook;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** On a real node, throws from each class of the compiler, on each kind of thread that uses it. */
class PlanningDefectsTest {
  @Test
  @Timeout(600)
  void noDefectEndsTheNodeOrSpoilsAnotherAnswer(@TempDir Path root) throws Exception {
    MethodHook.run(
        Scenario.class, "org\\.accrete\\.(compiler\\..*|server\\.process\\.FatalExit)", root);
  }

  public static final class Scenario implements Callable<Boolean> {
    private static final String EDGES =
        ".decl edge(x: number, y: number) .output edge edge(x, x + 1) :- x = range(0, %d).";

    /** The remark keeps it out of the caches of programs and plans. */
    private static final String REACH =
        """
        // %d
        .decl reach(x: number)
        reach(0).
        reach(y) :- reach(x), edge(x, y), !edge(y, x), y < 5.
        .decl total(n: number) .output total
        total(n) :- n = sum x : { reach(x) }.
        """;

    private final InProcessCluster node;
    private final Set<String> tried = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean armed = new AtomicBoolean();
    private volatile String place = "";
    private final Thread tester = Thread.currentThread();
    private int programs;

    public Scenario(Path root) throws Exception {
      node = new InProcessCluster(root, 1, ServerSettings.Encryption.OFF_LOOPBACK);
    }

    @Override
    public Boolean call() throws Exception {
      MethodHook.onEntry(this::throwIfNew);
      try (node) {
        run(EDGES.formatted(9), Map.of("save_as", "web"));
        String first = reach(Map.of("save_as", "kept"));
        List<Callable<?>> requests =
            List.of(
                () -> reach(Map.of()),
                () -> reach(Map.of("save_as", "kept" + programs)),
                () ->
                    post(
                        "explain",
                        submission(REACH.formatted(++programs), Map.of("dataset", "web"))),
                () ->
                    post(
                        "queries/" + first + "/why",
                        Map.of("request_id", "why" + ++programs, "fact", "reach(7)")),
                this::refresh);
        for (Callable<?> request : requests) {
          while (meetsADefect(request)) {
            assertEquals("10\n", total(reach(Map.of())), place);
          }
        }
      } catch (InterruptedException e) {
        throw new AssertionError("the node exited for a defect in " + place, e);
      }
      for (Pass pass : Optimizer.PASSES) {
        String name = pass.getClass().getName();
        assertTrue(tried.stream().anyMatch(each -> each.startsWith(name)), name);
      }
      assertTrue(tried.stream().anyMatch(each -> each.contains("RefreshManager")));
      return true;
    }

    private boolean meetsADefect(Callable<?> request) throws Exception {
      armed.set(true);
      request.call();
      return !armed.getAndSet(false);
    }

    private void throwIfNew(String method) {
      if (method.endsWith("FatalExit.because")) {
        tester.interrupt();
        throw new AssertionError("the node would exit");
      } else if (armed.get()) {
        String thread = Thread.currentThread().getName().split("-", -1)[0];
        String here =
            thread.equals("control")
                ? leadersFrames()
                : method.substring(0, method.lastIndexOf('.')) + " on " + thread;
        if (!tried.contains(here)
            && !MethodHook.isInside("<clinit>")
            && armed.compareAndSet(true, false)) {
          tried.add(here);
          place = here;
          throw new IllegalStateException("planted");
        }
      }
    }

    /** On the control thread, what matters is who calls the compiler. */
    private static String leadersFrames() {
      return StackWalker.getInstance()
          .walk(frames -> frames.filter(at -> at.getClassName().contains(".control.")).toList())
          .toString();
    }

    private HttpReply refresh() throws Exception {
      boolean wasArmed = armed.getAndSet(false);
      node.client().drop("web");
      run(EDGES.formatted(9), Map.of("save_as", "web"));
      armed.set(wasArmed);
      HttpReply begun = post("datasets/kept/refresh", Map.of());
      return begun.status() == 200
          ? get("refreshes/" + Json.decode(RefreshStatus.class, begun.body()).id() + "?wait=60")
          : begun;
    }

    /** A query that meets a defect may fail, but may not give another answer. */
    private String reach(Map<String, Object> options) throws Exception {
      Map<String, Object> onWeb = new HashMap<>(options);
      onWeb.put("dataset", "web");
      String query = run(REACH.formatted(++programs), onWeb);
      String total = total(query);
      assertTrue(total.isEmpty() || total.equals("10\n"), place + " gave " + total);
      return query;
    }

    private String run(String program, Map<String, Object> options) throws Exception {
      HttpReply reply = post("queries", submission(program, options));
      if (reply.status() != 200) {
        return "none";
      }
      String query = Json.decode(QueryStatus.class, reply.body()).id();
      get("queries/" + query + "?wait=60");
      return query;
    }

    private String total(String query) throws Exception {
      HttpReply page = get("queries/" + query + "/outputs/total?format=text");
      return page.status() == 200 ? new String(page.body(), UTF_8) : "";
    }

    private static Map<String, Object> submission(String program, Map<String, Object> options) {
      Map<String, Object> body = new HashMap<>(options);
      body.put("program", new ProgramText("p.dl", program));
      return body;
    }

    private HttpReply post(String path, Object body) throws Exception {
      return node.send(0, node.operator(), "POST", "/api/v1/" + path, Json.encode(body));
    }

    private HttpReply get(String path) throws Exception {
      return node.send(0, node.operator(), "GET", "/api/v1/" + path, new byte[0]);
    }
  }
}
