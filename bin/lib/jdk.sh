# Sourced by the scripts in bin/. Points JAVA_HOME at a JDK 25 or newer, or says how to get one.

# Reads the release file, since starting a JVM only to ask its version would slow every command.
is_recent_jdk() {
  local line
  [[ -x $1/bin/javac && -r $1/release ]] || return 1
  while read -r line; do
    if [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]]; then
      ((BASH_REMATCH[1] >= 25))
      return
    fi
  done <"$1/release"
  return 1
}

find_jdk() {
  local home on_path
  is_recent_jdk "${JAVA_HOME:-}" && return
  on_path=$(readlink -f "$(command -v java)" 2>/dev/null) || true
  for home in "${on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home /opt/homebrew/opt/openjdk*/libexec/*/Contents/Home; do
    if is_recent_jdk "$home"; then
      JAVA_HOME=$home
      return
    fi
  done
  cat >&2 <<'MESSAGE'
error: Accrete needs JDK 25, and there is none in JAVA_HOME, on the PATH or in the usual folders.
Set JAVA_HOME to one, or install one and repeat this command:

  Debian 13, Ubuntu 24.04 or later   sudo apt-get install openjdk-25-jdk-headless
  Fedora, RHEL 9 or later            sudo dnf install java-25-openjdk-devel
  macOS                              brew install openjdk@25
  any Linux, without root            download the JDK 25 .tar.gz from https://adoptium.net, then
                                     mkdir -p ~/.jdks && tar -C ~/.jdks -xzf OpenJDK25U-jdk_*.tar.gz

A release of Accrete brings its own Java, and needs none of this.
MESSAGE
  exit 2
}

find_jdk
export JAVA_HOME
