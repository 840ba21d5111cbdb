# The JVM flags of bin/keel, which sources this with its own arguments and then reads $flags.
# KEEL_JAVA_OPTS comes after these on the command line, and so overrides them.

flags=(
  "${quiet_flags[@]}"
  "-Dkeel.home=$root"
  # Netty's own diagnostics cost time on every buffer.
  -Dio.netty.leakDetection.level=disabled
  -Dio.netty.jfr.enabled=false
  # The JVM's own warnings would otherwise land among the records on standard output.
  -Xlog:disable -Xlog:all=warning:stderr
)
# Smaller objects. The build's archive of classes must be made with the same flag.
((java_version < 25)) || flags+=(-XX:+UseCompactObjectHeaders)
# The build's archive of classes. The JVM would complain of one that does not fit, and then manage.
archive=$root/cli/target/keel-$java_version.jsa
if [[ $archive -nt $jar ]]; then
  flags+=("-XX:SharedArchiveFile=$archive" '-Xlog:cds*=off:stderr')
  ((java_version < 25)) || flags+=('-Xlog:aot*=off:stderr')
fi

case ${1:-} in
  broker)
    # A broker that is out of memory must fail over, and a GC pause must not look like a failure.
    flags+=(-XX:+ExitOnOutOfMemoryError -XX:MaxGCPauseMillis=20)
    # The JVM writes its counters to a mapped file inside pauses, which a busy disk then prolongs.
    flags+=(-XX:+PerfDisableSharedMem)
    # A broker has a few busy threads, so the JVM must not size its own by a large machine's cores.
    flags+=(-XX:ParallelGCThreads=4 -XX:CICompilerCount=3)
    # Left to itself the JVM would grow the heap by gigabytes to collect less often, and pause for
    # longer each time. A much smaller young generation spends too much of its time collecting.
    flags+=(-XX:MaxTenuringThreshold=3 -XX:GCTimeRatio=1)
    # The heap grows whenever young and old together outgrow it, or marking ends with little free,
    # and the young generation then spreads over the new room. So the shares must leave some over,
    # or the heap creeps up for ever. As it is, it grows only with what is live.
    flags+=(-XX:+UnlockExperimentalVMOptions -XX:G1NewSizePercent=40 -XX:G1MaxNewSizePercent=55)
    flags+=(-XX:-G1UseAdaptiveIHOP -XX:InitiatingHeapOccupancyPercent=35 -XX:MinHeapFreeRatio=55)
    # The heap's size, unless the operator has chosen one.
    [[ ${KEEL_JAVA_OPTS:-} =~ -Xm[nsx] ]] || flags+=(-Xms256m -Xmx4g)
    # A start after an overload may need 224 MiB outside the heap, however small that is.
    flags+=(-XX:MaxDirectMemorySize=4g)
    # The C library would keep what the compiler has freed, in an arena for each of its threads.
    export MALLOC_ARENA_MAX=${MALLOC_ARENA_MAX:-2}
    ((java_version < 25)) || [[ $OSTYPE != linux-gnu* ]] || flags+=(-XX:TrimNativeHeapInterval=5000)
    # The compiler would leave out every branch that has not run yet. The first failure takes them
    # all at once, and the busiest code would go back to the interpreter just when it is needed.
    flags+=(-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0)
    # That failure also sets the compilers to work, and on a busy machine they must give way to it.
    # The JVM would undo an operator's own niceness, and warn of raising priorities, which is not needed.
    if read -ra stat 2>/dev/null </proc/self/stat && ((stat[18] == 0)); then
      flags+=(-XX:ThreadPriorityPolicy=1 -XX:CompilerThreadPriority=10 -XX:-PrintWarnings)
    fi
    # Fewer TLB misses, where the kernel offers huge pages.
    if grep -qs '\[always\]\|\[madvise\]' /sys/kernel/mm/transparent_hugepage/enabled; then
      flags+=(-XX:+UseTransparentHugePages)
    fi
    collector=-XX:+UseG1GC
    ;;
  *)
    # Every other command is short, so a quick start matters more than peak speed.
    flags+=(-XX:TieredStopAtLevel=1 -XX:-UsePerfData)
    collector=-XX:+UseSerialGC
    ;;
esac
# The JVM refuses to start with two collectors, so the operator's choice replaces this one.
[[ ${KEEL_JAVA_OPTS:-} =~ -XX:\+Use[A-Za-z0-9]+GC( |$) ]] || flags+=("$collector")
