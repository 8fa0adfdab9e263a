#!/usr/bin/env bash
# Run from the root of a checkout. Exit 1: the bug shows. 0: it does not. 2: the set-up failed.
here=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$here/../lib" exec python3 "$here/show.py"
