package org.accrete.client.api;

/** {@code POST /api/v1/invitations}: a link that signs one browser in to the console. */
public record SignInLink(String url) {}
