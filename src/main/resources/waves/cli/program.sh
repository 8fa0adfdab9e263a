# shellcheck shell=sh
# Runs the operator's program on a host, under two locks (LocalRun.java).
# Given the program, the host, the run's lock and the host's.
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
  # A program may close the descriptors of the locks, as ssh does, so their files name its process.
  read -r process 2>/dev/null </proc/self/stat
  printf %s "$process" >"$3" && printf %s "$process" >"$4" || exit
  # Standard output is kept for the command's own words or JSON.
  exec "$1" "$2" >&2 </dev/null
)
status=$?
# What the program started has the locks too. It keeps them only if the program may have been cut short.
[ -n "$signalled" ] || [ "$status" -gt 128 ] || { flock --unlock 8; flock --unlock 9; }
exit "$status"
