#!/usr/bin/env bash
# Runs Maven on JDK 25. It takes the first of these that it can get:
#   1. the pinned Maven, if Apache's wrapper has fetched it before;
#   2. the pinned Maven, from the repository in MVNW_REPOURL or the mirror in your Maven settings;
#   3. an installed mvn.
set -euo pipefail
root=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd -P)
source "$root/bin/lib/jdk.sh"

user_home=${MAVEN_USER_HOME:-${HOME:-}/.m2}
pinned=$(sed -n 's|^distributionUrl=.*/\(.*\)-bin.zip$|\1|p' "$root/.mvn/wrapper/maven-wrapper.properties")

# The URL of the mirror of Central in the user's Maven settings, if there is one.
mirror_in_settings() {
  [[ -r $user_home/settings.xml ]] || return 0
  tr -d ' \t\r\n' <"$user_home/settings.xml" | sed 's/<!--/\n&/g; s/-->/&\n/g' | grep -v '^<!--' |
    tr -d '\n' | sed 's/<mirror>/\n/g' | grep -E '<mirrorOf>([^<]*,)?(central|\*|external:\*)[,<]' |
    sed -n '1s|^[^\n]*<url>\([^<]*[^</]\)/*</url>.*</mirror>.*|\1|p' || true
}

fetched() {
  compgen -G "$user_home/wrapper/dists/$pinned/*/bin/mvn"
}

# Apache's script, unchanged, looks for its properties beside $0. The pinned checksum is the zip's.
fetch() {
  local repository=${MVNW_REPOURL:-$(mirror_in_settings)}
  [[ -n $repository ]] && command -v unzip >/dev/null &&
    MVNW_REPOURL=${repository%/} sh -c '. "${0%/*}/.mvn/wrapper/apache-mvnw"' "$root/mvnw" --version >/dev/null
}

# The flags silence what JDK 25 has to say about Maven's own libraries.
export MAVEN_OPTS="--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow ${MAVEN_OPTS:-}"
if found=$(fetched || { fetch && fetched; } || command -v mvn); then
  exec "${found%%$'\n'*}" "$@"
fi
cat >&2 <<'MESSAGE'
error: building Accrete needs Maven, which is not installed and could not be fetched. Do one of these:
  - repeat this command with MVNW_REPOURL set to the URL of Maven Central, or of your site's mirror.
    Maven is then fetched into ~/.m2, once. That needs unzip, but not root;
  - install Maven 3.8 or newer: apt-get install maven, dnf install maven or brew install maven.
MESSAGE
exit 2
