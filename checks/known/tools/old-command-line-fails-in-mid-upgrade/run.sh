#!/usr/bin/env bash
# OLD is a built checkout of 2427b3e. Without one, it is built from this clone's history.
here=$(dirname "$(readlink -f "$0")")
if [[ -z ${OLD:-} ]]; then
  export OLD=$PWD/target/2427b3e
  if [[ ! -d $OLD ]]; then
    mkdir -p "$OLD" && git archive 2427b3e | tar -x -C "$OLD" || exit 2
  fi
  "$OLD/waves" --version || exit 2
fi
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$here/../lib exec python3 "$here/show.py"
