/**
 * A cluster and a script inside a Slurm job. Start from {@link org.accrete.cli.job.JobLauncher}.
 */
package org.accrete.cli.job;
