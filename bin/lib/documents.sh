# Sourced by bin/release and bin/site. Expects $root.

# Copies the manual into a folder, with every file that it links to, so that no link breaks.
# The journal stays in the repository, so a link to it becomes plain text.
copy_documents() (
  local into=$1 page
  cd "$root"
  mkdir -p "$into"
  cp -R ./*.md CITATION.cff LICENSE NOTICE docs rules deploy "$into"
  for page in ./*.md $(find docs deploy -name '*.md'); do copy_linked_files "$page" "$into"; done
)

copy_linked_files() {
  local page=$1 into=$2 target
  sed -Ei 's|\[([^][]*)\]\((\.\./)*journal/[^)]*\)|\1|g' "$into/$page"
  for target in $(grep -oE '\]\([[:alnum:]_./-]+' "$into/$page" | cut -c3-); do
    target=${page%/*}/$target
    if [[ -e $target && ! -e $into/$target ]]; then
      target=./$(realpath --relative-to=. "$target")
      cp -R --parents "$target" "$into"
      if [[ $target == *.md ]]; then copy_linked_files "$target" "$into"; fi
    fi
  done
}
