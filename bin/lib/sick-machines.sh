# shellcheck shell=bash
# Lets the benchmark make one of its own nodes sick, and nothing else on this machine.

# Runs a command with benchmarks/sick-disk.c preloaded, and on a network of its own if the system
# allows that.
with_sick_machines() {
  ACCRETE_SICK_DISKS=$(mktemp -d)
  export ACCRETE_SICK_DISKS
  trap 'rm -rf "$ACCRETE_SICK_DISKS"' EXIT
  local library=$ACCRETE_SICK_DISKS/sick-disk.so
  gcc -O -shared -fPIC -o "$library" "${root:?}/benchmarks/sick-disk.c" -ldl
  PATH=$PATH:/usr/sbin
  local isolated=(unshare --map-root-user --net sh -ec 'ip link set lo up; exec "$@"' -
    env ACCRETE_OWN_NETWORK=1)
  "${isolated[@]}" tc qdisc add dev lo root htb 2>/dev/null || isolated=()
  "${isolated[@]}" env LD_PRELOAD="$library" "$@"
}
