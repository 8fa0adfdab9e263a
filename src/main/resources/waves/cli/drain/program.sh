# shellcheck shell=sh
# Runs the operator's program on a host, under two locks (LocalRun.java).
# Its arguments are the program, the host, the run's lock file, the host's lock file and the run's mark.
exec 9>"$3"
flock 9 || exit
# A restored cluster may have forgotten a run that is still at work.
exec 8>>"$4"
flock --nonblock 8 || exec printf B
echo
read -r _ || exit 0
signalled=
trap 'signalled=1' HUP INT QUIT TERM
(
  # Python, ssh and sudo close the descriptors of the locks, so their files describe the run (Survivors.java).
  export WAVES_RUN="${3##*/}"
  read -r boot 2>/dev/null </proc/sys/kernel/random/boot_id
  read -r process 2>/dev/null </proc/self/stat
  printf '%s\n' "$boot" "WAVES_RUN=$WAVES_RUN" "$process" | tee "$3" >"$4" || exit
  # Standard output is kept for the command's own words or JSON.
  exec prlimit --locks="$5:" -- "$1" "$2" >&2 </dev/null
)
status=$?
# What the program started has the locks too. It keeps them only if the program may have been cut short.
[ -n "$signalled" ] || [ "$status" -gt 128 ] || { true >/dev/fd/8; true >/dev/fd/9; flock --unlock 8; flock --unlock 9; }
exit "$status"
