#!/usr/bin/env bash
# OLD is a built checkout of d6cb82d. Without one, it is built from this clone's history.
here=$(dirname "$(readlink -f "$0")")
if [[ -z ${OLD:-} ]]; then
  export OLD=$PWD/target/d6cb82d
  if [[ ! -d $OLD ]]; then
    mkdir -p "$OLD" && git archive d6cb82d | tar -x -C "$OLD" || exit 2
  fi
  "$OLD/waves" --version || exit 2
fi
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$here/../lib exec python3 "$here/show.py"
