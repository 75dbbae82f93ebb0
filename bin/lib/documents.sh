# Sourced by bin/release and bin/site. Expects $root.

# Copies the documents into a folder, with every file that they link to, so that no link breaks.
copy_documents() (
  local into=$1 page
  cd "$root"
  mkdir -p "$into"
  cp -R ./*.md CITATION.cff LICENSE NOTICE docs journal rules deploy "$into"
  for page in ./*.md {docs,journal,deploy/*}/*.md; do copy_linked_files "$page" "$into"; done
)

copy_linked_files() {
  local page=$1 into=$2 target
  for target in $(grep -oE '\]\([[:alnum:]_./-]+' "$page" | cut -c3-); do
    target=${page%/*}/$target
    if [[ -e $target && ! -e $into/$target ]]; then
      target=./$(realpath --relative-to=. "$target")
      cp -R --parents "$target" "$into"
      if [[ $target == *.md ]]; then copy_linked_files "$target" "$into"; fi
    fi
  done
}
