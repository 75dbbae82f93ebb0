/**
 * What the user sees: results on standard output; progress and messages on standard error. Start at
 * {@link Terminal}.
 */
package org.accrete.cli.terminal;
