# How each fault of a timetable is injected and undone on Linux. A site's file is read after this
# one, and may replace any function. The clock and the network need root, date, tc and iptables.

node_pid() { cat "$out/pid"; }

# A node that exits by itself goes on record, and is started again as a service manager would.
keep_node_running() {
  local pid code
  while true; do
    run_node &
    pid=$!
    echo $pid >"$out/pid"
    wait $pid
    code=$?
    [[ $(cat "$out/killed" 2>/dev/null) == "$pid" ]] && return
    printf 'Exited {"at":%s,"node":"%s","code":%s}\n' "$(now | tr -d .)" "$self" $code >>"$out/events"
    sleep 5
  done
}

start_node() {
  keep_node_running >>"$out/node.log" 2>&1 </dev/null 3<&- &
  disown
}

stop_node() {
  # One that has just exited by itself is about to be started again.
  until kill -0 "$(node_pid)" 2>/dev/null; do sleep 0.2; done
  node_pid >"$out/killed"
  kill -KILL "$(node_pid)"
  while kill -0 "$(node_pid)" 2>/dev/null; do sleep 0.05; done
}

# With curl, since the command takes seconds to start on a busy machine, and the leader may change.
cluster_says() {
  curl --silent --fail --max-time 3 --cacert "$ACCRETE_CREDENTIALS/cluster.pem" --connect-to "accrete:443:$self" \
    --oauth2-bearer "$(<"$ACCRETE_CREDENTIALS/operator.token")" https://accrete/api/v1/cluster |
    jq --exit-status --null-input "input | $1" >/dev/null 2>&1
}

# A disk is harmed only while the cluster says that it could do without that disk.
has_every_copy() { cluster_says '.under_replicated == 0 and all(.nodes[]; .state == "up")'; }

# Overwrites 16 bytes in about a third of a folder's files, and keeps their times.
overwrite_some() {
  local file size
  while read -r size file; do
    ((RANDOM % 3 == 0)) || continue
    touch --reference="$file" "$out/time" &&
      dd if=/dev/urandom of="$file" bs=1 count=16 seek=$(((RANDOM << 15 | RANDOM) % (size - 16))) \
        conv=notrunc,nocreat status=none && touch --no-create --reference="$out/time" "$file"
  done < <(find "$1" -type f -size +16c -printf '%s %p\n') 2>/dev/null
  true
}

inject_kill() { stop_node; }
undo_kill() { start_node; }

inject_pause() { kill -STOP "$(node_pid)"; }
undo_pause() { kill -CONT "$(node_pid)"; }

# The folder that is taken away is kept, and is what the next old_disk brings back.
swap_folder() {
  stop_node
  mv "$data_dir" "$data_dir.taken"
  [[ $1 == old && -d $data_dir.old ]] && mv "$data_dir.old" "$data_dir"
  rm -rf "$data_dir.old"
  mv "$data_dir.taken" "$data_dir.old"
}

allow_empty_disk() { has_every_copy; }
inject_empty_disk() { swap_folder empty; }
undo_empty_disk() { start_node; }

allow_old_disk() { [[ -d $data_dir.old ]] && has_every_copy; }
inject_old_disk() { swap_folder old; }
undo_old_disk() { start_node; }

allow_corrupt_disk() { has_every_copy; }
inject_corrupt_disk() { stop_node && overwrite_some "$data_dir"; }
undo_corrupt_disk() { start_node; }

# Rot that no query has met yet is a lost copy that the cluster knows nothing of. A restart makes
# the node check its files, so that a later fault does not take the only good copy.
allow_rot() { has_every_copy; }
inject_rot() { overwrite_some "$data_dir/store/parts"; }
undo_rot() { stop_node && start_node; }

free_bytes() { df --output=avail -B1 "$data_dir" | tail -1; }

# fallocate fails if the node writes meanwhile, but keeps what it got.
inject_full_disk() {
  fallocate --length "$(free_bytes)" "$data_dir.filler" 2>/dev/null || (($(free_bytes) < 64 << 20))
}
undo_full_disk() { rm -f "$data_dir.filler"; }

inject_clock_jump() { date --set '+2 hours' >/dev/null; }
undo_clock_jump() { date --set "@$(now)" >/dev/null; }

inject_bad_link() { tc qdisc add dev "$interface" root netem delay 125ms 25ms loss 10%; }
undo_bad_link() { tc qdisc del dev "$interface" root; }

# block DIRECTIONS STEP: drops the traffic of every STEP-th other machine. Clients still get through.
block() {
  local peers index host
  IFS=, read -ra peers <<<"$ACCRETE_CLUSTER"
  iptables -N fault-check && iptables -I INPUT -j fault-check && iptables -I OUTPUT -j fault-check || return
  for ((index = 0; index < ${#peers[@]}; index += $2)); do
    host=${peers[index]%:*}
    [[ $host == "${self%:*}" ]] && continue
    iptables -A fault-check -s "$host" -j DROP
    [[ $1 == in ]] || iptables -A fault-check -d "$host" -j DROP
  done
}
unblock() {
  iptables -D INPUT -j fault-check
  iptables -D OUTPUT -j fault-check
  iptables -F fault-check && iptables -X fault-check
}

inject_partition() { block both 1; }
undo_partition() { unblock; }
inject_one_way_partition() { block in 1; }
undo_one_way_partition() { unblock; }
inject_partial_partition() { block both 2; }
undo_partial_partition() { unblock; }
