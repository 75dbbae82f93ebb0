package org.accrete.cluster.routes;

import static org.accrete.cluster.routes.Futures.await;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.accrete.base.columns.RowBlock;
import org.accrete.base.columns.Symbols;
import org.accrete.base.rows.Heading;
import org.accrete.cluster.api.Dataset;
import org.accrete.cluster.api.Load;
import org.accrete.cluster.api.Schema;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Provenance;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.Service;
import org.accrete.workloads.Recipe;

/** Loads: rows that clients send, and rows that this node reads or generates itself. */
final class LoadRoutes {
  /** A task numbers its blocks from its split's number times this. */
  private static final int BLOCKS_PER_SPLIT = Integer.MAX_VALUE / Sources.MAX_SPLITS;

  private final Service service;
  private final ClusterRoutes cluster;
  private final Sources sources;
  private final Slots slots;

  LoadRoutes(Service service, ClusterRoutes cluster, Site site) {
    this.service = service;
    this.cluster = cluster;
    sources = new Sources(site.self(), site.allowedFolders());
    slots = new Slots(site.blocksAtOnce());
  }

  void addTo(RouteTable routeTable) {
    routeTable.add("POST", "/api/v1/loads", this::begin);
    routeTable.add(
        "POST",
        "/api/v1/loads/{load}/relations/{relation}/blocks/{block}",
        request -> slots.run(() -> put(request)));
    routeTable.add(
        "POST", "/api/v1/loads/{load}/tasks", request -> slots.run(() -> runTask(request)));
    routeTable.add("POST", "/api/v1/loads/{load}/commit", this::commit);
    routeTable.add("DELETE", "/api/v1/loads/{load}", this::abort);
    routeTable.add(
        "POST", "/api/v1/sources/generated", request -> sources.cut(request.json(Recipe.class)));
    routeTable.add(
        "POST",
        "/api/v1/sources/files",
        request -> sources.cut(request.json(Load.ServerFiles.class)));
  }

  private Load begin(Request request) {
    Load.Begin begin = request.json(Load.Begin.class);
    cluster.mustHaveFormed();
    List<Heading> headings = begin.relations().stream().map(Schema::heading).toList();
    LoadRequest load =
        new LoadRequest(begin.requestId(), begin.dataset(), headings, begin.append());
    return new Load(Long.toString(await(service.beginLoad(request.caller(), load))));
  }

  private Load.Receipt put(Request request) {
    RowBlock rows = RowBlock.decodeInput(request.body(), new Symbols());
    int block = (int) request.number("block", 0, Integer.MAX_VALUE);
    int splits = (int) request.number("splits", 1, Integer.MAX_VALUE);
    int split = (int) request.number("split", 0, Math.max(0, splits - 1));
    store(request, request.text("relation"), block, new Provenance(split, splits), rows);
    return new Load.Receipt(1, rows.rows());
  }

  private Load.Receipt runTask(Request request) {
    Sources.Split split = sources.open(request.json(Load.Task.class));
    AtomicInteger blocks = new AtomicInteger();
    AtomicLong rows = new AtomicLong();
    split.read(block -> {
      if (blocks.get() == BLOCKS_PER_SPLIT) {
        throw Refusal.badRequest(
            "a file of " + split.relation() + " is too large to read in one piece; split it");
      }
      int number = split.number() * BLOCKS_PER_SPLIT + blocks.getAndIncrement();
      store(request, split.relation(), number, split.provenance(), block);
      rows.addAndGet(block.rows());
    });
    return new Load.Receipt(blocks.get(), rows.get());
  }

  private void store(
      Request request, String relation, int block, Provenance provenance, RowBlock rows) {
    await(
        service.putBlock(request.caller(), request.id("load"), relation, block, provenance, rows));
  }

  private Dataset commit(Request request) {
    long blocks = request.json(Load.Commit.class).blocks();
    return Views.dataset(await(service.commitLoad(request.caller(), request.id("load"), blocks)));
  }

  private Object abort(Request request) {
    await(service.abortLoad(request.caller(), request.id("load")));
    return RouteTable.DONE;
  }
}
