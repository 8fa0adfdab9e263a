# shellcheck shell=bash
# Sourced by the launchers. Sets java_home to a Java of release 25 or later, or exits.

find_java() {
  local home
  for home in "${JAVA_HOME:-}" "$(on_path)" /usr/lib/jvm/* /opt/java/* \
    "${HOME:-}"/.sdkman/candidates/java/* /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if [[ -x $home/bin/$1 && -r $home/release && $(<"$home/release") =~ JAVA_VERSION=\"([0-9]+) ]] &&
      ((BASH_REMATCH[1] >= 25)); then
      # shellcheck disable=SC2034
      java_home=$home
      return
    fi
  done
  echo "waves needs JDK 25: install it from https://adoptium.net, or set JAVA_HOME to one." >&2
  exit 1
}

on_path() {
  local java
  java=$(command -v java) && java=$(readlink -f "$java") && echo "${java%/bin/java}"
}

# Replaces this shell with waves.
# usage: run_waves JAR AGENT_OPTIONS_FILE [ARGUMENT...]
run_waves() {
  local jar=$1 agent_options=$2 options own
  shift 2
  # The JVM's own warnings would otherwise mix with results on standard output.
  options=(-Xlog:disable '-Xlog:all=warning,cds*=off,aot*=off:stderr'
    --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow)
  case ${1:-} in
  agent)
    export MALLOC_ARENA_MAX=1
    options+=("@$agent_options")
    ;;
  scheduler)
    # Left alone, the heap follows the machine's size and not the hall's, and so do its pauses.
    export MALLOC_ARENA_MAX=2
    options+=(-Xms128m -XX:MaxNewSize=128m)
    ;;
  simulate | audit)
    # One thread waits on memory, so small objects and large pages pay. What outlives one
    # collection is evidence, and stays. Less inlining halves the compiler's work.
    options+=(-XX:+UseSerialGC -Xmn256m -XX:MaxTenuringThreshold=1 -XX:MetaspaceSize=128m
      -XX:+UseCompactObjectHeaders -XX:FreqInlineSize=100 -XX:InlineSmallCode=1000)
    [[ $OSTYPE != linux* ]] || options+=(-XX:+UseTransparentHugePages -Xlog:pagesize=off:stderr)
    ;;
  *)
    # The other commands end before the optimising compiler would pay for itself.
    options+=(-XX:TieredStopAtLevel=1 -XX:+UseSerialGC)
    [[ ! -f ${jar%.jar}.jsa ]] || options+=("-XX:SharedArchiveFile=${jar%.jar}.jsa")
    ;;
  esac
  read -ra own <<<"${WAVES_JAVA_OPTS:-}"
  exec "$java_home/bin/java" "${options[@]}" ${own[@]+"${own[@]}"} -jar "$jar" "$@"
}
