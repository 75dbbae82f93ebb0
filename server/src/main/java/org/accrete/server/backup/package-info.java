/**
 * The files of a data set's backup: writing them, and reading them back. See {@link BackupFolder}.
 */
package org.accrete.server.backup;
