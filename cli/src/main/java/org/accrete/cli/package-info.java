/** The {@code accrete} command: its entry point, and how failures become exit codes. */
package org.accrete.cli;
