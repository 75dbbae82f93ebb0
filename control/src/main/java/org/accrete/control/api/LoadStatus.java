package org.accrete.control.api;

import java.util.List;
import java.util.Optional;
import org.accrete.core.time.WorkPhases;
import org.accrete.core.usage.ResourceUsage;

/**
 * How a load is doing, and what it has cost.
 *
 * @param done how much of its phase, from 0 to 1, if that is known
 * @param reason why it may be making no progress
 * @param rows those stored so far, with any duplicates
 * @param times its phases so far, which end with its commit
 * @param complete whether it is committed, and its cost is final
 */
public record LoadStatus(
    long id,
    String dataset,
    String owner,
    LoadPhase phase,
    Optional<Double> done,
    Optional<String> reason,
    long rows,
    WorkPhases times,
    List<LoadRecovery> recoveries,
    long remadeBlocks,
    boolean complete,
    ResourceUsage resources) {}
