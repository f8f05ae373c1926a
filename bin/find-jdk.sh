# shellcheck shell=bash
# Sourced by the other scripts. Exports JAVA_HOME as a JDK 25.0.3 or a later 25.x, or exits and says how to get one.
# JdkCheck has the reasons, and repeats the check for a node that is started without these scripts.

is_suitable_jdk() {
  local feature interim update
  [[ -x $1/bin/java && -r $1/release ]] || return 1
  IFS=. read -r feature interim update _ < <(sed -n 's/^JAVA_VERSION="\([0-9.]*\).*/\1/p' "$1/release")
  ((${feature:-0} == 25 && (${interim:-0} > 0 || ${update:-0} >= 3)))
}

find_jdk() {
  local candidate on_path
  on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${on_path%/bin/java}" /usr/lib/jvm/* /opt/java/* /opt/*jdk* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if is_suitable_jdk "$candidate"; then
      echo "$candidate"
      return
    fi
  done
  echo "tidemark: no JDK 25 of version 25.0.3 or later was found. Install one, for example from" \
    "https://adoptium.net/temurin/releases/?version=25, and set JAVA_HOME to its directory." >&2
  return 1
}

JAVA_HOME=$(find_jdk) || exit 1
export JAVA_HOME
