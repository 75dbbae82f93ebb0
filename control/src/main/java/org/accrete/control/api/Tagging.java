package org.accrete.control.api;

import java.util.List;
import java.util.Map;
import org.accrete.core.wire.Tag;

/**
 * What was so when a data set was tagged.
 *
 * @param wallMillis the date, to show to users
 * @param stale by relation, why it was stale
 * @param unreadable those of the stale relations that no query could read
 */
public record Tagging(
    @Tag(1) long wallMillis, @Tag(2) Map<String, String> stale, @Tag(3) List<String> unreadable) {}
