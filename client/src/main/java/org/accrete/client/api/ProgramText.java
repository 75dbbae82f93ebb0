package org.accrete.client.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A program's source, and the file name that errors should cite.
 *
 * @param includes the texts of the user's files that it includes, each under its path from the same
 *     folder that {@code name} is from
 */
@JsonIgnoreProperties(ignoreUnknown = true) // A check has its context in the same object.
public record ProgramText(
    String name,
    String text,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<String, String> includes) {
  public ProgramText(String name, String text) {
    this(name, text, null);
  }
}
