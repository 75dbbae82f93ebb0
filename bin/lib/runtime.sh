# Sourced by launchers in a source tree. Sets $runtime to a folder of jars that match the sources,
# building it if need be. Expects $root, and $above_cli if a module on top of cli is to be launched.
#
# A runtime is named after a checksum of the sources and never changes once it is current, so a
# rebuild cannot pull jars from under the nodes of a running cluster.

launched=${above_cli:-cli}
runtimes=$root/target/runtime${above_cli:+-$above_cli}

find_sources() {
  local module paths=(pom.xml)
  for module in core compiler runtime storage control formats workloads client server cli ${above_cli:-}; do
    paths+=("$module/pom.xml" "$module/src/main")
  done
  (cd "$root" && find "${paths[@]}" rules "$@" 2>/dev/null) || true
}

checksum_of_sources() {
  find_sources -type f -exec cksum {} + | LC_ALL=C sort | cksum | tr ' ' -
}

build_runtime() {
  local folder=$runtimes/$1 log=$runtimes/build.log jars
  source "$root/bin/lib/maven.sh"
  echo "Building Accrete (once for each change to the sources) ..." >&2
  # A jar of an earlier version would otherwise be copied beside the new one.
  rm -f "$root/$launched/target/accrete-$launched"-*.jar
  if ! maven --quiet --projects "$launched" --also-make -DskipTests package >"$log" 2>&1; then
    head -n 40 "$log" >&2
    echo "error: the build failed. Its whole output is in $log" >&2
    exit 2
  fi
  rm -rf "$folder"
  mkdir -p "$folder/lib"
  IFS=: read -r -a jars <"$root/$launched/target/runtime-jars" || true
  cp "$root/$launched/target/accrete-$launched"-*.jar "${jars[@]}" "$folder/lib"
}

# Keeps the newest three runtimes, and any that a process still runs from.
prune_runtimes() {
  local folder running
  running=$(ps -A -ww -o args 2>/dev/null) || return 0
  ls -dt "$runtimes"/*/ | tail -n +4 | while read -r folder; do
    [[ $running == *"$folder"* ]] || rm -rf "$folder"
  done
}

refresh_runtime() (
  mkdir -p "$runtimes"
  exec 9>"$runtimes/lock"
  if command -v flock >/dev/null; then flock 9; fi
  # Dated before the sources are read, so that an edit made during the build is noticed next time.
  : >"$runtimes/started"
  checksum=$(checksum_of_sources)
  if [[ $(cat "$runtimes/current" 2>/dev/null) != "$checksum" || ! -d $runtimes/$checksum ]]; then
    build_runtime "$checksum" 9>&-
    prune_runtimes
  fi
  echo "$checksum" >"$runtimes/next"
  touch -r "$runtimes/started" "$runtimes/next"
  mv "$runtimes/next" "$runtimes/current"
)

if [[ ! -f $runtimes/current || -n $(find_sources -newer "$runtimes/current" -print -quit) ]]; then
  refresh_runtime
fi
read -r runtime <"$runtimes/current"
runtime=$runtimes/$runtime
