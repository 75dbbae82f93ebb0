package org.accrete.control.api;

import org.accrete.core.wire.Tag;

/** A fault that a load lived through, so long after it began. */
public record LoadRecovery(@Tag(1) String cause, @Tag(2) long atMillis) {}
