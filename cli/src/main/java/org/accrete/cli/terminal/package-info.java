/** What the user sees: results on standard output; progress and messages on standard error. */
package org.accrete.cli.terminal;
