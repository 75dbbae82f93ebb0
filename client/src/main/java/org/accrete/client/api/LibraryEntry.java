package org.accrete.client.api;

import java.util.List;

/** One program of the rule library. {@code GET /api/v1/rules/NAME} gives its text. */
public record LibraryEntry(
    String name,
    String summary,
    List<String> inputs,
    List<String> outputs,
    List<ProgramSignature.Parameter> parameters) {

  /** {@code GET /api/v1/rules}. */
  public record Listing(List<LibraryEntry> rules) {}
}
