"""`drain --put-back --dry-run` lists moves back that the real drain cannot make, and exits with 0."""
import os

from lab import CONTROL, main, until, vm
from steps import await_empty, start, waves


def play(lab):
    # Two guests of one spread group share a host, as their tenant has booted them so.
    # WAY=cordon cordons the host instead.
    cordon = os.environ.get("WAY") == "cordon"
    start(
        lab,
        [vm(name, "a-1", 0.25, spread_group="" if CONTROL or cordon else "dns") for name in ("dns-1", "dns-2")],
        evacuate=None,
    )
    if cordon and not CONTROL:
        waves(lab, "cordon", "a-1")
    dry = waves(lab, "drain", "--host", "a-1", "--put-back", "--dry-run", ok=(0, 2, 3)).returncode
    if waves(lab, "drain", "--host", "a-1", "--put-back", ok=(0, 2)).returncode:
        return dry == 0, f"the drain was refused, and its dry run exited with {dry}"
    await_empty(lab, "a-1", "a-1")
    waves(lab, "drain", "--done", "a-1")
    until(lambda: set(lab.where().values()) == {"a-1"}, 20, every_s=0.3)
    waves(lab, "drains")
    away = {name: lab.vm(name)["state"] for name, host in lab.where().items() if host != "a-1"}
    return (
        dry == 0 and bool(away),
        f"the dry run exited with {dry}; guests that the real drain did not put back: {away}",
    )


main(play)
