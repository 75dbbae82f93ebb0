#!/usr/bin/env bash
# Runs `accrete job` with the options of Slurm that it needs; see docs/operations/slurm.md.
#
#   sbatch --nodes 16 --time 8:00:00 accrete.sbatch --dir /scratch/vera/cluster analysis.sh
#
# Set ACCRETE to the command if it is not on the path. Every machine must see it.
#
#SBATCH --job-name=accrete
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
exec "${ACCRETE:-accrete}" job ${PORT:+--port "$PORT"} ${LOCAL_DISK:+--local-disk "$LOCAL_DISK"} "$@"
