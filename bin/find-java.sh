# shellcheck shell=bash
# Sourced by the scripts in this directory.

# Exports JAVA_HOME as the first Java installation of version 25 or later, or exits with code 254.
# $1 is the Isoproof root directory, whose bundled runtime takes precedence.
export_java_home() {
  local candidate line path_java
  path_java=$(readlink -f "$(command -v java)" 2>/dev/null) || path_java=
  for candidate in "$1/runtime" "${JAVA_HOME:-}" "${path_java%/bin/java}" \
    "${ISOPROOF_JVM_DIRECTORY:-/usr/lib/jvm}"/* "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    [[ -x $candidate/bin/java && -r $candidate/release ]] || continue
    while read -r line; do
      if [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]] && ((BASH_REMATCH[1] >= 25)); then
        export JAVA_HOME=$candidate
        return
      fi
    done <"$candidate/release"
  done
  echo "isoproof: no JDK 25 or later in JAVA_HOME, on PATH or under ${ISOPROOF_JVM_DIRECTORY:-/usr/lib/jvm}." \
    "Install one (for example Temurin 25) and set JAVA_HOME to it." >&2
  exit 254
}
