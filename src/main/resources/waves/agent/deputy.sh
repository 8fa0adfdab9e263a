#!/usr/bin/env bash
# An agent's deputy (Deputy.java). Given the folder of tickets, and the command that takes them.
# The agent writes a line when it puts a ticket out, and several a second for as long as one is out.
folder=$1
shift

shopt -s nullglob

look() { out=("$folder"/*) && ((${#out[@]})); }

still_out() {
  for ticket in "${out[@]}"; do [[ -e $ticket ]] && return; done
  return 1
}

while read -r; do
  while look && read -r -t 1; do :; done
  # Only a ticket that was out for the whole silence counts. A newer one's line is still to come.
  if still_out; then "$@" </dev/null; fi
done
if look; then "$@" </dev/null; fi
rm -rf "$folder"
