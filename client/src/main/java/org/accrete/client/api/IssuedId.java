package org.accrete.client.api;

/** {@code POST /api/v1/request-ids}: an id with which no copy acts again, however late it comes. */
public record IssuedId(String requestId) {}
