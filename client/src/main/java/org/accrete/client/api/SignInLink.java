package org.accrete.client.api;

import org.jspecify.annotations.Nullable;

/**
 * {@code POST /api/v1/invitations}: a link that signs one browser in to the console.
 *
 * @param plainNode the node's address, if it was asked on loopback without TLS. The console is then
 *     best opened from a file.
 */
public record SignInLink(String url, @Nullable String plainNode) {}
