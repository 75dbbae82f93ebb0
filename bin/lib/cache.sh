# Sourced by bin/accrete. Sets $cache to the JDK's ahead-of-time cache of the classes that commands
# and nodes load, and of one query's profiles, making it if need be. Without it they only start more
# slowly, so a failure leaves an empty file, and is not tried again. Expects $runtime and $java.

# A cache fits one JDK, and jars that have not been touched since. The JVM ignores any other.
cache=$runtime/cache/${JAVA_HOME//\//_}.aot

cache_is_current() {
  [[ -e $cache && ! $runtime/lib -nt $cache ]]
}

make_cache() (
  mkdir -p "$runtime/cache"
  exec 9>"$runtime/cache/lock"
  if command -v flock >/dev/null; then flock 9; fi
  cache_is_current && exit
  echo "Preparing Accrete to start quickly (once) ..." >&2
  stage=$(mktemp -d)
  trap 'rm -rf "$stage"' EXIT
  cd "$stage"
  env -u ACCRETE_TOKEN -u ACCRETE_CREDENTIALS HOME="$stage" "${java[@]}" -Xmx1g \
    -XX:AOTCacheOutput=classes.aot \
    org.accrete.cli.AotCacheTraining >"$runtime/cache/log" 2>&1 </dev/null || : >classes.aot
  mv classes.aot "$cache.new" && mv "$cache.new" "$cache"
)

# ACCRETE_NO_CACHE saves making the cache once after each build, which was not timed. It is off by
# default because `accrete status` took 0.39 to 0.57 s with the cache, and 0.66 to 0.84 without. Set
# it when you rebuild often and run few commands. See journal/decisions/client.md.
if ! cache_is_current && [[ ${1:-} != node && -w $runtime && -z ${ACCRETE_NO_CACHE:-} ]]; then
  make_cache || true
fi
