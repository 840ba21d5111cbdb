# What the scripts here share: finding a JDK, and building. The caller sets $root and $module first.
# Nothing on the way to an existing build starts a process but one find, so it costs milliseconds.

die() {
  echo "$1" >&2
  exit 1
}

# Sets JAVA_HOME and java_version from the newest JDK installed. The caller's own wins a tie.
find_jdk() {
  local home line version best=
  java_version=20
  for home in "${JAVA_HOME:-}" /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /usr/local/*jdk* \
    /opt/*jdk* /opt/java/* {,"${HOME:-}"}/Library/Java/JavaVirtualMachines/*/Contents/Home \
    {/opt/homebrew,/usr/local}/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
    "${HOME:-}"/{.sdkman/candidates/java,.jdks,.asdf/installs/java,.local/share/mise/installs/java}/* \
    "${PATH_JDK:-}"; do
    [[ -x $home/bin/javac && -r $home/release ]] || continue
    version=0
    while read -r line; do
      [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]] && version=${BASH_REMATCH[1]} && break
    done <"$home/release"
    if ((version > java_version)); then
      java_version=$version best=$home
    fi
  done
  [[ -n $best ]] && export JAVA_HOME=$best
}

require_jdk() {
  find_jdk ||
    PATH_JDK=$(java -XshowSettings:properties -version 2>&1 | sed -n 's/^ *java.home = //p') find_jdk ||
    die "Keel needs a JDK, version 21 or newer: install one, or set JAVA_HOME to where it is."
  # Netty loads a native library, and it and Maven use Unsafe. Newer JDKs warn unless told.
  quiet_flags=(--enable-native-access=ALL-UNNAMED)
  if ((java_version >= 23)); then
    quiet_flags+=(--sun-misc-unsafe-memory-access=allow)
  fi
}

maven() {
  command -v mvn >/dev/null || die "Keel is built with Maven: install it, so that mvn is on the path."
  (cd "$root" && MAVEN_OPTS="${quiet_flags[*]} ${MAVEN_OPTS:-}" mvn -B "$@")
}

# Every build of the caller's $module writes this jar anew, and last. A folder's time tells of a file
# deleted from it.
jar=$root/$module/target/keel-$module.jar
lock=$root/target/build.lock

sources_precede() {
  local path sources=("$root/pom.xml")
  for path in "$root"/*/{pom.xml,src/main,src/build,patches}; do
    [[ ! -e $path || ($module != lab && $path == "$root"/lab/*) ]] || sources+=("$path")
  done
  [[ -f $1 && -z $(find "${sources[@]}" -newer "$1" -print -quit) ]]
}

# The lock is a link that names its holder, so that one left by a killed build can be told apart.
take_lock() {
  local holder waiting=
  mkdir -p "$root/target" 2>/dev/null && [[ -w $root/target ]] ||
    die "Keel must be built, but $root cannot be written."
  until ln -s $$ "$lock" 2>/dev/null; do
    holder=$(readlink "$lock") || continue
    if kill -0 "$holder" 2>/dev/null; then
      [[ -n $waiting ]] || echo "Waiting for another build of Keel, process $holder..." >&2
      waiting=yes
      sleep 0.2
    elif [[ $(readlink "$lock") == "$holder" ]]; then
      rm -f "$lock"
    fi
  done
  trap 'rm -f "$lock"' EXIT
}

build_if_stale() {
  [[ ! -L $lock ]] && sources_precede "$jar" && return
  take_lock
  if ! sources_precede "$jar"; then
    echo "Building Keel..." >&2
    local log=$root/target/build.log began=$root/target/build.began
    touch "$began"
    if ! maven -q -T 1C -Dmaven.test.skip -pl "$module" -am package >"$log" 2>&1 </dev/null; then
      cat "$log" >&2
      die "Keel could not be built: see the errors above."
    fi
    # A source that was saved during the build may not be in it.
    sources_precede "$began" || touch -r "$began" "$jar"
  fi
  rm -f "$lock"
  trap - EXIT
}
