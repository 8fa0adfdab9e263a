# shellcheck shell=sh
# Runs the operator's program on a host, under a lock (LocalRun.java). Given the program, the host and the lock's file.
exec 9>"$3"
flock 9 || exit
echo
read -r _ || exit 0
signalled=
trap 'signalled=1' HUP INT QUIT TERM
# Standard output is kept for the command's own words or JSON.
(exec "$1" "$2") >&2 </dev/null
status=$?
# What the program started has the lock too. It keeps it only if the program may have been cut short.
[ -n "$signalled" ] || [ "$status" -gt 128 ] || flock --unlock 9
exit "$status"
