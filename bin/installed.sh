# How bin/keel finds Java and its jars in an unpacked release, where nothing is built. The caller sets $root.

if [[ -z ${JAVA_HOME:-} ]] && java=$(command -v java); then
  JAVA_HOME=$("$java" -XshowSettings:properties -version 2>&1 | sed -n 's/^ *java.home = //p')
fi
java_version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "${JAVA_HOME:-}/release" 2>/dev/null) || true
if [[ ! -x ${JAVA_HOME:-}/bin/java ]] || ((${java_version:-0} < 21)); then
  echo "Keel needs Java 21 or newer${java_version:+, and $JAVA_HOME is Java $java_version}: put such a Java first on the path, or set JAVA_HOME to where it is." >&2
  exit 1
fi
export JAVA_HOME

quiet_flags=(--enable-native-access=ALL-UNNAMED)
((java_version < 23)) || quiet_flags+=(--sun-misc-unsafe-memory-access=allow)
jar=$root/lib/keel-cli.jar
libraries=$root/lib
