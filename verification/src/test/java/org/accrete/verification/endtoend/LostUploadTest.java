package org.accrete.verification.endtoend;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.accrete.cli.command.ClusterLocation;
import org.accrete.client.Client;
import org.accrete.client.ProgressListener;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.workloads.GeneratorSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A large upload keeps one copy of each block until it is clustered. */
class LostUploadTest {
  private static final String COPY =
      ".decl d(x: number, y: number, w: number) .output d d(x, y, w) :- edge(x, y, w).";

  /** Does something before its last split is first read, once all the others have been stored. */
  private static final class Interrupted implements RowSource {
    final AtomicInteger reads = new AtomicInteger();
    private final Semaphore stored = new Semaphore(0);
    private final AtomicInteger readsOfLast = new AtomicInteger();
    private final RowSource rows;
    private final Runnable fault;

    Interrupted(RowSource rows, Runnable fault) {
      this.rows = rows;
      this.fault = fault;
    }

    @Override
    public RelationSchema schema() {
      return rows.schema();
    }

    @Override
    public int splits() {
      return rows.splits();
    }

    @Override
    public void read(int split, Consumer<RowBlock> blocks) {
      reads.incrementAndGet();
      if (split == splits() - 1 && readsOfLast.getAndIncrement() == 0) {
        stored.acquireUninterruptibly(split);
        fault.run();
      }
      try {
        rows.read(split, blocks);
      } finally {
        stored.release();
      }
    }
  }

  @TempDir Path folder;

  @Test
  void theBlocksOfANodeThatDiesAreReadAndSentAgain() throws Exception {
    Shell shell = new Shell(folder);
    shell.write("copy.dl", COPY);
    shell.json("cluster start --dir cluster --nodes 3 --threads 1 --memory 768M");
    try {
      Client client = ClusterLocation.of(shell.path("cluster").toString()).connect();
      RowSource edges = new GeneratorSpec("graph", 1, 200_000, Map.of()).sources().getFirst();
      ProcessHandle victim =
          ProcessHandle.of(client.cluster().nodes().getLast().pid()).orElseThrow();
      Interrupted interrupted = new Interrupted(edges, victim::destroyForcibly);
      client.load("interrupted", false, ProgressListener.NONE).upload(List.of(interrupted));
      assertTrue(interrupted.reads.get() > edges.splits(), "no split was read again");

      shell.json("generate graph --seed 1 --rows 200000 --dataset whole");
      assertEquals(digest(shell, "whole"), digest(shell, "interrupted"));
    } finally {
      shell.json("cluster stop");
    }
  }

  private static String digest(Shell shell, String dataset) throws Exception {
    return shell
        .json("query copy.dl --dataset " + dataset)
        .required("outputs")
        .required("d")
        .required("digest")
        .asText();
  }
}
