#!/usr/bin/env bash
# A Slurm site of six machines, m1 to m6, in the working folder. Each machine has its own network and
# processes, and they share the file system. Nothing can be reached from outside.
#   slurm-site.sh run             runs the site until standard input ends
#   slurm-site.sh power-off m1    inside the site: ends a machine without a word to its peers
set -euo pipefail
PATH=$PATH:/usr/sbin
export SLURM_CONF=$PWD/slurm/slurm.conf

configure() {
  mkdir -p slurm/state
  cat >"$SLURM_CONF" <<CONF
ClusterName=test
SlurmctldHost=login
SlurmUser=root
AuthType=auth/none
CredType=cred/none
ProctrackType=proctrack/linuxproc
MpiDefault=none
MailProg=/bin/true
StateSaveLocation=$PWD/slurm/state
SlurmdSpoolDir=/run/slurmd
SlurmctldPidFile=$PWD/slurm/slurmctld.pid
SlurmdPidFile=/run/slurmd.pid
SlurmdParameters=config_overrides
SchedulerParameters=sched_interval=1,batch_sched_delay=0
TopologyPlugin=topology/tree
MessageTimeout=60
BatchStartTimeout=300
SlurmdTimeout=0
ReturnToService=0
MinJobAge=3600
NodeName=m[1-6] CPUs=1 RealMemory=1000
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
PartitionName=all Nodes=m[1-6] Default=YES GraceTime=20
PartitionName=urgent Nodes=m[1-6] PriorityTier=2
CONF
  printf 'SwitchName=%s\n' 's1 Nodes=m[1,4]' 's2 Nodes=m[2,5]' 's3 Nodes=m[3,6]' 'top Switches=s[1-3]' \
    >slurm/topology.conf
  {
    echo "127.0.0.1 localhost"
    echo "192.0.2.100 login"
    for i in {1..6}; do echo "192.0.2.$i m$i"; done
  } >slurm/hosts
}

# Process 1 of the site's namespaces. Everything else ends with it.
login() {
  configure
  hostname login
  mount --bind slurm/hosts /etc/hosts
  mount -t tmpfs none /run
  ip link set lo up
  ip link add name switch type bridge
  ip address add 192.0.2.100/24 dev switch
  ip link set switch up
  slurmctld -D >slurm/login.log 2>&1 &
  for i in {1..6}; do
    ip netns add "m$i"
    ip link add name "port-m$i" master switch up type veth peer name eth0 netns "m$i"
    nsenter "--net=/run/netns/m$i" unshare --uts --pid --fork --kill-child --mount-proc \
      bash "$0" machine "$i" >"slurm/m$i.log" 2>&1 &
    echo $! >"slurm/m$i.pid"
  done
  until [[ $(sinfo --noheader --states=idle --responding --format=%D 2>/dev/null) == 6 ]]; do sleep 0.2; done
  echo ready
  cat >/dev/null
}

machine() {
  hostname "m$1"
  mount -t tmpfs none /run
  # Java names a file there after its process id, which is not unique across machines.
  mkdir -p /tmp/hsperfdata_root
  mount -t tmpfs none /tmp/hsperfdata_root
  ip link set lo up
  ip address add "192.0.2.$1/24" dev eth0
  ip link set eth0 up
  slurmd -D &
  wait
}

case $1 in
  run) exec unshare --net --uts --pid --fork --kill-child --mount-proc bash "$0" login ;;
  login) login ;;
  machine) machine "$2" ;;
  power-off)
    ip link set "port-$2" down
    kill -KILL "$(<"slurm/$2.pid")"
    ;;
esac
