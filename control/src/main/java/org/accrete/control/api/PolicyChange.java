package org.accrete.control.api;

import java.util.Optional;

/** An edit of the {@link ClusterPolicy}. What is absent stays as it is. */
public record PolicyChange(
    Optional<Long> maxTimeMillis,
    Optional<Long> maxQuotaBytes,
    Optional<ClusterPolicy.Revocation> revocation) {}
