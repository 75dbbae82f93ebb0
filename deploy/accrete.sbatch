#!/usr/bin/env bash
# A cluster for the length of one Slurm job, with a node on each machine:
#
#   sbatch --nodes 16 --time 8:00:00 accrete.sbatch [OPTIONS FOR EVERY NODE]
#
# ACCRETE is the command, and CREDENTIALS a folder; every machine must see both.
# Each job is a new cluster, whose credentials are in a folder of their own there. Every machine
# should be able to write in it.
# The data lives on each machine's own disk, under LOCAL_DISK. No later job uses it, and this one
# does not delete it, so choose a folder that your site clears after each job. To keep a data set, pass
# --backups FOLDER, and see docs/operations/backup.md.
#
#SBATCH --job-name=accrete
#SBATCH --exclusive
#SBATCH --ntasks-per-node=1
#SBATCH --no-kill
set -euo pipefail
umask 077 # The logs name data sets and quote programs.

accrete=${ACCRETE:-accrete}
job=accrete-$SLURM_JOB_ID${SLURM_RESTART_COUNT:+.$SLURM_RESTART_COUNT}
credentials=${CREDENTIALS:-$HOME/.accrete/jobs}/$job
data=${LOCAL_DISK:-/tmp}/$job
port=${PORT:-7400}

mapfile -t machines < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
count=$((${#machines[@]} < 3 ? ${#machines[@]} : 3))
coordinators=$(printf "%s:$port," "${machines[@]:0:count}")
coordinators=${coordinators%,}

srun --nodes=1 --ntasks=1 --nodelist="${machines[0]}" \
  "$accrete" init --data "$data" --coordinators "$coordinators" --credentials "$credentials"
echo "export ACCRETE_CLUSTER=https://$coordinators ACCRETE_CREDENTIALS=$credentials"

# A step for each machine, so that losing one does not end the others.
for machine in "${machines[@]}"; do
  srun --nodes=1 --ntasks=1 --nodelist="$machine" --output="accrete-$SLURM_JOB_ID-$machine.log" \
    "$accrete" node --data "$data" --listen "0.0.0.0:$port" --advertise "$machine" \
    --coordinators "$coordinators" --credentials "$credentials" \
    --expect-nodes "${#machines[@]}" "$@" &
done
wait
