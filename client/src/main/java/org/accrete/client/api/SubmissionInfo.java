package org.accrete.client.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /api/v1/queries/ID/submission}: what a query was given.
 *
 * @param program linked, so it has the parameters and the data sets in it
 * @param library the program's name in the library, if it is from there
 * @param source the program as it was submitted, if it is short and the user's own
 * @param facts as a program would write them; none if they are many
 * @param factRows by relation, how many rows came with the query
 * @param allFacts whether {@code facts} says everything that came with the query
 */
public record SubmissionInfo(
    ProgramText program,
    @Nullable String library,
    @Nullable String source,
    List<String> datasets,
    Map<String, String> use,
    Map<String, String> parameters,
    List<String> only,
    List<String> facts,
    Map<String, Long> factRows,
    boolean allFacts) {}
