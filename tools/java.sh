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

# Names the folder for the start-up caches of this jar on this JDK, if one can be written.
# usage: find_caches JAR
find_caches() {
  local caches=${WAVES_CACHE:-${CACHE_DIRECTORY:-${XDG_CACHE_HOME:-${HOME:-/nonexistent}/.cache}/waves}} sum
  unset WAVES_BUILD_CACHE
  if mkdir -p "$caches" 2>/dev/null && [[ -w $caches ]]; then
    sum=$(cat "$1" "$java_home/release" | cksum)
    export WAVES_BUILD_CACHE=$caches/build-${sum%% *}
  fi
}

# Has a server start from its cache. One that has none starts at once, and it is made meanwhile.
# usage: use_cache ROLE, from run_waves, whose jar and options it changes
use_cache() {
  find_caches "$jar"
  [[ -n ${WAVES_BUILD_CACHE:-} ]] || return 0
  local home=$WAVES_BUILD_CACHE/$1
  if [[ -f $home/classes ]]; then
    jar=$home/waves.jar
    options+=(-XX:+UnlockDiagnosticVMOptions -XX:ArchiveRelocationMode=0 "-XX:AOTCache=$home/classes")
  elif [[ $asks_only == false ]]; then
    # Commands come in bursts, and only the first is to make it.
    [[ $1 != command ]] || { mkdir -p "$WAVES_BUILD_CACHE" && mkdir "$home.begun"; } 2>/dev/null || return 0
    # nice alone would leave it an agent's real-time priority.
    local humbly=(nice -n 19)
    [[ $OSTYPE != linux* ]] || humbly+=(chrt --other 0)
    ("${humbly[@]}" "$java_home/bin/java" -Xmx64m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -cp "$jar" \
      waves.startup.StartCache "$1" "$WAVES_BUILD_CACHE" </dev/null >>"${WAVES_BUILD_CACHE%/*}/$1.log" 2>&1 &)
  fi
}

# Java reads its arguments, and writes those of other programs, in the locale's encoding. With no
# locale, or one that is not installed, that is ASCII, which would mangle a name such as büro.
use_unicode() {
  [[ $OSTYPE == linux* ]] || return 0
  case $(locale charmap 2>&1) in
  *ANSI_X3.4* | *locale:*) export LC_ALL=C.UTF-8 ;;
  esac
}

# Whether an argument is a site of over 25,000 VMs.
names_large_site() {
  local word
  for word; do
    [[ -f $word/vms.csv && -r $word/vms.csv ]] && (($(wc -l <"$word/vms.csv") > 25000)) && return 0
  done
  return 1
}

# Replaces this shell with waves.
# usage: run_waves JAR AGENT_OPTIONS_FILE [ARGUMENT...]
run_waves() {
  local jar=$1 agent_options=$2 options own asks_only=false
  shift 2
  use_unicode
  [[ $# -gt 1 && ! " $* " =~ \ (-h|--help|--check)\  ]] || asks_only=true
  # The JVM's own warnings would otherwise mix with results on standard output.
  options=(-Xlog:disable '-Xlog:all=warning,cds*=off,aot*=off:stderr'
    --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow)
  local kind=${1:-}
  # A small hall's plan is over before the optimising compiler would pay.
  [[ $kind != plan ]] || names_large_site "$@" || kind=status
  case $kind in
  agent)
    # BoringSSL allocates a buffer for each record. In a shared arena it would come from another core.
    export MALLOC_ARENA_MAX=64
    options+=("@$agent_options" "-Djava.library.path=${jar%/*}/lib/native")
    local zstd=${jar%/*}/lib/native/libzstd-jni-${OSTYPE%%-*}-${HOSTTYPE/x86_64/amd64}.so
    [[ ! -f $zstd ]] || options+=("-DZstdNativePath=$zstd")
    use_cache agent
    ;;
  scheduler)
    # Left alone, the heap follows the machine's size and not the hall's, and so do its pauses.
    # A plan outlives many collections, so it is not copied from one to the next. The poller on a
    # thread of its own takes a quarter off what idle agents cost.
    export MALLOC_ARENA_MAX=2
    options+=(-Xms128m -XX:MaxNewSize=64m -XX:MaxTenuringThreshold=1 -XX:GCTimeRatio=4 -Djdk.pollerMode=1)
    [[ $OSTYPE != linux* ]] || options+=(-XX:+UseTransparentHugePages -Xlog:pagesize=off:stderr)
    options+=(-XX:MetaspaceSize=128m "-Djava.library.path=${jar%/*}/lib/native")
    if (($(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN) <= 4)); then
      # For half a minute after a restart, the optimising compiler and the slow code that feeds it
      # would take the cores that commits need. See journal/handshakes.md.
      options+=(-XX:TieredStopAtLevel=1)
      # So would marking a heap that starts small, and handshakes and plans at the usual priority.
      # The other compiler keeps its priority, or a new leader would interpret its code for as long
      # as it was busy. The policy warns a user who may not raise any priority; none is raised.
      options+=(-Xms512m -XX:-PrintWarnings -XX:ThreadPriorityPolicy=1
        -XX:JavaPriority1_To_OSPriority=10 -XX:JavaPriority9_To_OSPriority=0 -XX:JavaPriority10_To_OSPriority=0)
    else
      # The optimising compiler would spend a third of the start on code that only the start runs.
      options+=(-XX:Tier4InvocationThreshold=50000 -XX:Tier4MinInvocationThreshold=6000
        -XX:Tier4CompileThreshold=150000 -XX:Tier4BackEdgeThreshold=400000)
    fi
    # A thread that ran out of memory may have none left with which to stop the replica.
    options+=(-XX:+ExitOnOutOfMemoryError)
    use_cache scheduler
    ;;
  survey | evacuate | move | status | why | pause | resume | cancel | budget | cordon | exclude | \
    schedule | staging | limits | resolve | racks | history | report | replicas | token | revoke | \
    hosts | vms | definition)
    [[ $# -gt 1 ]] || asks_only=false
    # Much of their code runs once for each VM, so it is compiled after fewer calls than usual.
    options+=(-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -XX:CompileThresholdScaling=0.25)
    use_cache command
    ;;
  plan)
    # See journal/planning-speed.md.
    options+=(-XX:+UseParallelGC -Xmn256m -XX:MaxTenuringThreshold=1 -XX:MetaspaceSize=128m
      -XX:FreqInlineSize=100 -XX:InlineSmallCode=1000 -XX:LoopUnrollLimit=0)
    [[ $OSTYPE != linux* ]] || options+=(-XX:+UseTransparentHugePages -Xlog:pagesize=off:stderr)
    use_cache command
    ;;
  simulate | audit)
    # One thread waits on memory, so small objects and large pages pay. What outlives one
    # collection is evidence, and stays. Less inlining and less work on loops, which are
    # short here, let the compiler finish sooner.
    options+=(-XX:+UseParallelGC -Xmn256m -XX:MaxTenuringThreshold=1 -XX:MetaspaceSize=128m
      -XX:+UseCompactObjectHeaders -XX:FreqInlineSize=100 -XX:InlineSmallCode=1000
      -XX:LoopUnrollLimit=0 -XX:-UseLoopPredicate -XX:-UseProfiledLoopPredicate
      -XX:-PartialPeelLoop -XX:-LoopUnswitching -XX:-UseSuperWord)
    [[ $OSTYPE != linux* ]] || options+=(-XX:+UseTransparentHugePages -Xlog:pagesize=off:stderr)
    ;;
  *)
    [[ ${1:-} != lab && ${1:-} != demo ]] || find_caches "$jar"
    # Making the caches takes longer than they save in one demo.
    [[ ${1:-} != demo || -f ${WAVES_BUILD_CACHE:-}/scheduler/classes ]] || unset WAVES_BUILD_CACHE
    # The other commands end before the optimising compiler would pay for itself.
    options+=(-XX:TieredStopAtLevel=1 -XX:+UseSerialGC)
    [[ ! -f ${jar%.jar}.jsa ]] || options+=("-XX:SharedArchiveFile=${jar%.jar}.jsa")
    ;;
  esac
  read -ra own <<<"${WAVES_JAVA_OPTS:-}"
  exec "$java_home/bin/java" "${options[@]}" ${own[@]+"${own[@]}"} -jar "$jar" "$@"
}
