"""The storm, in a hall with placement rules, windows and a resume program."""
from .. import clients, hall
from ..night import Scenario
from . import storm

RULES = {"plain-0": {"needs": "gpu"}, "plain-4": {"needs": "gpu avx"}, "shop-3": {"needs": "avx"},
         **{vm: {"spread": "pair", "spread_by": "rack"} for vm in ("plain-3", "plain-5")}}
WINDOWS = {"shop-1": {"not_before": 25}, "shop-2": {"not_after": 55}, "plain-1": {"not_before": 40},
           "plain-2": {"not_after": 30}, "search-2": {"not_before": 15, "not_after": 45}}
LABELS = {"a-1": "gpu", "a-2": "gpu avx", "a-3": "avx", "b-1": "gpu", "b-2": "avx", "b-3": "gpu avx"}
OPEN = hall.Hall(labels=LABELS).changing(RULES)

FAILING, WORDS = "plain-4", "no such port"
# For one guest it takes longer than any pause may.
PROGRAM = f"""#!/bin/sh
printf '{{"vm": "%s", "host": "%s", "at": %s}}\\n' "$1" "$2" "$(date +%s.%N)" >>"$0.jsonl"
case $1 in
  {FAILING}) echo '{WORDS}' >&2; exit 3 ;;
  plain-7) sleep 3 ;;
esac
"""


def play(night):
    night.damage.copy_disks()
    with night.cluster.following_events():
        night.begin()
        storm.rage(night)
        night.operator.command(clients.survey(*night.adopt("no-windows", OPEN)))
        night.settle()
        night.end()


SCENARIO = Scenario("ruled", play, storm.cuts, OPEN.changing(WINDOWS), on_resume=PROGRAM)
