package org.accrete.client;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.accrete.client.api.BackupApi;

/** Has the nodes write one backup. What a lost node left unanswered is sent to another. */
final class BackupWriter {

  private BackupWriter() {}

  static BackupApi.Manifest write(
      ClusterConnection connection, String dataset, String folder, ProgressListener progress) {
    int nodes = connection.discoverNodes().nodes().size();
    BackupApi.Target target = new BackupApi.Target(UUID.randomUUID().toString(), folder);
    BackupApi.Plan plan =
        connection.call(
            post("backups", new BackupApi.Begin(target, dataset)), BackupApi.Plan.class);

    BackupApi.DataFile[] files = new BackupApi.DataFile[plan.tasks().size()];
    AtomicInteger done = new AtomicInteger();
    AtomicLong rows = new AtomicLong();
    ParallelJobs.forEach(
        files.length,
        ParallelJobs.remoteTasks(nodes),
        job -> {
          BackupApi.Task task = new BackupApi.Task(target, plan.tasks().get(job));
          files[job] = connection.call(post("backups/tasks", task), BackupApi.DataFile.class, job);
          progress.update(
              rows.addAndGet(files[job].rows()), (double) done.incrementAndGet() / files.length);
        });

    BackupApi.Commit commit =
        new BackupApi.Commit(target, dataset, plan.relations(), List.of(files));
    return connection.call(post("backups/commit", commit), BackupApi.Manifest.class);
  }

  private static ApiRequest post(String path, Object body) {
    return ApiRequest.post(path, body).asCostly();
  }
}
