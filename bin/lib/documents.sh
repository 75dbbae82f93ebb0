# Sourced by bin/release and bin/site. Expects $root.

# Copies the documents into a folder, with every file that they link to, so that no link breaks.
copy_documents() (
  local into=$1 page target
  cd "$root"
  mkdir -p "$into"
  cp -R ./*.md CITATION.cff LICENSE NOTICE docs journal rules deploy "$into"
  cp --parents benchmarks/README.md "$into"
  (cd "$into" && find . -name '*.md') | while read -r page; do
    { grep -oE '\]\([[:alnum:]_./-]+' "$page" || true; } | while read -r target; do
      target=$(realpath --canonicalize-missing --relative-to=. "${page%/*}/${target#](}")
      if [[ -e $target && ! -e $into/$target ]]; then cp -R --parents "$target" "$into"; fi
    done
  done
)
