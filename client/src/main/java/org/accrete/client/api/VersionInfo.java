package org.accrete.client.api;

/**
 * {@code GET /api/v1/datasets/NAME/version} and {@code /api/v1/nodes/NODE/drain}: the version that
 * a change of the data set, or of the node's drain, must name.
 */
public record VersionInfo(String version) {}
