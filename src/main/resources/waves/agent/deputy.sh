#!/usr/bin/env bash
# An agent's deputy (Deputy.java). Given the folder of tickets, and the command that takes them.
# The agent writes a line when it puts a ticket out, and several a second for as long as one is out.
folder=$1
shift

any_out() { compgen -G "$folder/*" >/dev/null; }

while read -r; do
  while any_out && read -r -t 1; do :; done
  if any_out; then "$@" </dev/null; fi
done
if any_out; then "$@" </dev/null; fi
rm -rf "$folder"
