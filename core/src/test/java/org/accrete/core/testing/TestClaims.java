package org.accrete.core.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.regex.Pattern;
import org.junit.jupiter.api.TestTemplate;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.platform.commons.support.AnnotationSupport;

/**
 * Lets several {@link TestJob}s share a class, and a new one go on after a hang. Each job is
 * offered every test, and runs those for which it is first to create a file in {@code TEST_CLAIMS}.
 * So no test is left out. Only tests whose names contain the pattern {@code TEST_FILTER} are
 * wanted.
 */
public final class TestClaims implements ExecutionCondition {
  static final String NOT_OURS = "for another job";

  private final Pattern wanted = Pattern.compile(System.getenv().getOrDefault("TEST_FILTER", ""));

  @Override
  public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
    boolean holdsTests =
        context.getTestMethod().isEmpty()
            || (AnnotationSupport.isAnnotated(context.getTestMethod(), TestTemplate.class)
                && context.getParent().flatMap(ExtensionContext::getTestMethod).isEmpty());
    return holdsTests || (isWanted(context) && claim(context))
        ? ConditionEvaluationResult.enabled(null)
        : ConditionEvaluationResult.disabled(NOT_OURS);
  }

  private boolean isWanted(ExtensionContext test) {
    return wanted
        .matcher(test.getRequiredTestMethod().getName() + " " + test.getDisplayName())
        .find();
  }

  /** An id only numbers the arguments, and another process might list them in another order. */
  private static boolean claim(ExtensionContext test) {
    UUID key = UUID.nameUUIDFromBytes((test.getUniqueId() + test.getDisplayName()).getBytes(UTF_8));
    try {
      Files.createFile(Path.of(System.getenv("TEST_CLAIMS"), key.toString()));
      return true;
    } catch (FileAlreadyExistsException taken) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
