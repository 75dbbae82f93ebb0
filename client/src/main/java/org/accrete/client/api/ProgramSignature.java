package org.accrete.client.api;

import java.util.List;

/** The answer of {@code POST /api/v1/check}: what a sound program takes and gives. */
public record ProgramSignature(List<Schema> inputs, List<Schema> outputs) {}
