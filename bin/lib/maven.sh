# Sourced by the scripts in bin/ that build. Expects $root.

maven() {
  if ! command -v mvn >/dev/null; then
    echo "error: building Accrete needs Maven 3.8 or newer. Install it (apt-get install maven)." >&2
    return 2
  fi
  # The flags silence what JDK 25 has to say about Maven's own libraries.
  (cd "$root" &&
    MAVEN_OPTS="--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow ${MAVEN_OPTS:-}" \
      mvn --batch-mode -Djansi.mode=strip -Djansi.noreset=true --no-transfer-progress --threads 1C "$@")
}
