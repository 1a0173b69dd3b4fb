# shellcheck shell=bash
# Derives JVM options from --memory. A running JVM cannot lower its own heap limit.

# Adds to the array java_options for the command-line arguments given. Isoproof reports invalid sizes.
add_memory_options() {
  local argument words=() file_words previous='' size=''
  for argument; do
    if [[ $argument == @* && -f ${argument:1} ]]; then
      read -r -d '' -a file_words < <(sed -e 's/#.*//' -e "s/[\"'\r]//g" -- "${argument:1}") || true
      words+=("${file_words[@]}")
    else
      words+=("$argument")
    fi
  done
  for argument in "${words[@]}"; do
    [[ $previous == --memory ]] && size=$argument
    [[ $argument == --memory=* ]] && size=${argument#*=}
    previous=$argument
  done
  [[ ${size,,} =~ ^\ *([0-9]{1,6})(\.([0-9]{1,6}))?\ ?([kmgt])(i?b)?\ *$ ]] || return 0

  local -A kibibytes=([k]=1 [m]=$((1 << 10)) [g]=$((1 << 20)) [t]=$((1 << 30)))
  local fraction=${BASH_REMATCH[3]}000
  local limit_mib=$((10#${BASH_REMATCH[1]}${fraction:0:3} * ${kibibytes[${BASH_REMATCH[4]}]} / 1000 / 1024))
  ((limit_mib >= 512)) || return 0

  # The checker's MemoryBudget assumes this heap size and thread count.
  local heap_mib=$((limit_mib < 8192 ? limit_mib / 2 : 3072 + limit_mib / 8))
  ((heap_mib <= 30720)) || heap_mib=30720
  local thread_count=$((heap_mib / 128))
  java_options+=("-Xmx${heap_mib}m")
  ((heap_mib >= 1280)) || java_options+=("-XX:MaxNewSize=$((heap_mib / 5))m")
  ((thread_count >= $(nproc))) || java_options+=("-XX:ActiveProcessorCount=$thread_count")
}
