#!/bin/bash
# Run from the root of a checkout. Exits with 1 if the bug shows, 0 if not, and 2 if the set-up failed.
# Its trigger is unknown, so this is one more series, whose output says why the guest waited if it hangs.
said=$(bench/real-rates waves,gib=1,data=noise,runs=1 --out target/known-bugs/real-rates 2>&1)
echo "$said"
case $said in
  *'no start of the copy'* | *'no end of the attempts'*) exit 1 ;;
  *'"case": '*) exit 0 ;;
  *) exit 2 ;;
esac
