package org.accrete.control.api;

import org.accrete.core.usage.ResourceUsage;

/**
 * What a load has cost.
 *
 * @param complete whether it is committed, and its cost is final
 */
public record LoadStatus(long id, boolean complete, ResourceUsage resources) {}
