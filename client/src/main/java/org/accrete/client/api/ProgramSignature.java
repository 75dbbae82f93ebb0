package org.accrete.client.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.accrete.core.columns.Type;
import org.jspecify.annotations.Nullable;

/**
 * The answer of {@code POST /api/v1/check}: what a sound program takes and gives.
 *
 * @param datasets those that its inputs name, once it has been linked
 * @param missing the inputs that are neither supplied nor stored
 */
public record ProgramSignature(
    List<Schema> inputs,
    List<Schema> outputs,
    List<String> datasets,
    List<String> missing,
    List<Parameter> parameters,
    List<ErrorResponse.Diagnostic> warnings) {
  /** A {@code .param}, with its default or the value that it was given. */
  public record Parameter(String name, Type type, String value) {}

  /**
   * What the request may have beside a {@link ProgramText}'s fields, as a query would.
   *
   * @param supplied the relations whose rows would come with the query
   */
  @JsonIgnoreProperties(ignoreUnknown = true) // The program is in the same object.
  public record Context(
      @Nullable List<String> datasets,
      @Nullable Map<String, String> use,
      @Nullable Map<String, String> parameters,
      @Nullable Set<String> supplied) {}
}
