# Sourced by the scripts in bin/ that build. Expects $root.

maven() (
  cd "$root"
  exec ./mvnw --batch-mode -Djansi.mode=strip -Djansi.noreset=true --no-transfer-progress --threads 1C "$@"
)
