package org.accrete.core.testing;

import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;
import static org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder.request;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.Launcher;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherFactory;

/**
 * One process of {@code bin/test}. It runs the classes that its arguments name, in turn, and
 * appends what happens to the file {@code TEST_EVENTS}, which {@code bin/lib/testing/job.py} reads.
 */
public final class TestJob implements TestExecutionListener {
  private final PrintWriter events;

  private TestJob(PrintWriter events) {
    this.events = events;
  }

  public static void main(String[] classes) throws IOException {
    Path file = Path.of(System.getenv("TEST_EVENTS"));
    try (PrintWriter events =
        new PrintWriter(Files.newOutputStream(file), true, StandardCharsets.UTF_8)) {
      TestJob job = new TestJob(events);
      Launcher launcher = LauncherFactory.create();
      for (String name : classes) {
        job.report("opened", name, "");
        launcher.execute(
            request()
                .selectors(selectClass(name))
                .configurationParameter("junit.jupiter.extensions.autodetection.enabled", "true")
                .build(),
            job);
        job.report("closed", name, "");
      }
    }
    // A test may have left threads running.
    System.exit(0);
  }

  @Override
  public void executionStarted(TestIdentifier test) {
    if (test.isTest()) {
      report("started", name(test), "");
    }
  }

  @Override
  public void executionSkipped(TestIdentifier test, String reason) {
    if (!reason.equals(TestClaims.NOT_OURS)) {
      report("skipped", name(test), reason);
    }
  }

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    switch (result.getStatus()) {
      case SUCCESSFUL -> {
        if (test.isTest()) {
          report("passed", name(test), "");
        }
      }
      case ABORTED ->
          report(
              "skipped", name(test), result.getThrowable().map(Throwable::getMessage).orElse(""));
      case FAILED -> {
        StringWriter trace = new StringWriter();
        result.getThrowable().ifPresent(thrown -> thrown.printStackTrace(new PrintWriter(trace)));
        report("failed", name(test), trace.toString());
      }
    }
  }

  private static String name(TestIdentifier test) {
    String shown = test.getDisplayName();
    return test.getSource().orElse(null) instanceof MethodSource source
            && !shown.startsWith(source.getMethodName() + "(")
        ? source.getMethodName() + " " + shown
        : shown;
  }

  private void report(String event, String name, String detail) {
    String seconds = String.format(Locale.ROOT, "%.3f", System.currentTimeMillis() / 1e3);
    events.println(
        Stream.of(seconds, event, name, detail)
            .map(field -> field.replace('\t', ' ').replace('\n', '\f'))
            .collect(Collectors.joining("\t")));
  }
}
