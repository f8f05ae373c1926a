# shellcheck shell=bash
# Sourced by the other scripts. Exports JAVA_HOME as a JDK 25, or exits and says how to get one.
# No other release is accepted, because VirtualThreads calls a private constructor of this one.

is_suitable_jdk() {
  local version
  [[ -x $1/bin/java && -r $1/release ]] || return 1
  version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release")
  ((${version:-0} == 25))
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
  echo "tidemark: no JDK 25 was found. Install one, for example from" \
    "https://adoptium.net/temurin/releases/?version=25, and set JAVA_HOME to its directory." >&2
  return 1
}

JAVA_HOME=$(find_jdk) || exit 1
export JAVA_HOME
