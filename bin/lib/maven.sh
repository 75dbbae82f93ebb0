# Sourced by the scripts in bin/ that build. Expects $root.

# The URL of the mirror of Central in the user's Maven settings, if there is one.
mirror_in_settings() {
  local settings=${MAVEN_USER_HOME:-${HOME:-}/.m2}/settings.xml
  [[ -r $settings ]] || return 0
  tr -d ' \t\r\n' <"$settings" | sed 's/<!--/\n&/g; s/-->/&\n/g' | grep -v '^<!--' | tr -d '\n' |
    sed 's/<mirror>/\n/g' | grep -E '<mirrorOf>([^<]*,)?(central|\*|external:\*)[,<]' |
    sed -n '1s|^[^\n]*<url>\([^<]*[^</]\)/*</url>.*</mirror>.*|\1|p' || true
}

# Runs the Maven that the wrapper pins, if it can be fetched, and otherwise an installed one.
maven() (
  cd "$root"
  # The flags silence what JDK 25 has to say about Maven's own libraries.
  export MAVEN_OPTS="--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow ${MAVEN_OPTS:-}"
  export MVNW_REPOURL=${MVNW_REPOURL:-$(mirror_in_settings)}
  if [[ -n $MVNW_REPOURL ]] && ./mvnw --version >/dev/null; then
    command=./mvnw
  elif command -v mvn >/dev/null; then
    command=mvn
  else
    cat >&2 <<'MESSAGE'
error: building Accrete needs Maven. Do one of these:
  - set MVNW_REPOURL to the URL of Maven Central or of your site's mirror. The wrapper then
    fetches Maven into ~/.m2, which needs unzip and no root;
  - install Maven 3.8 or newer: apt-get install maven, dnf install maven or brew install maven.
MESSAGE
    exit 2
  fi
  exec $command --batch-mode -Djansi.mode=strip -Djansi.noreset=true --no-transfer-progress --threads 1C "$@"
)
