"""A bare QEMU is in a copy that may be throttled, on sound storage. Its owner gives `stop`, and `cont` 0.1 s later.
CONTROL=1: the same before the move. FORMAT=raw: a disk that needs no guard."""

import os
import subprocess
import time

from qemu_hall import need, run, say


def test(h, control):
    kind, img = os.environ.get("FORMAT", "qcow2"), h.dir + "/db.img"
    subprocess.run(["qemu-img", "create", "-q", "-f", kind, img, "16M"], check=True)
    h.define(
        "db",
        "a1",
        128,
        h.linux("mib=32 rate=6000") + " -drive if=virtio,format=%s,cache=none,file=%s" % (kind, img),
        dirty_mb_s=25,
        hot_gib=0.032,
        compress="no",
    )
    q = h.boot("db")
    h.up()
    need(lambda: "disk ok" in str(q.lines()[-1:]), 120, "the boot")
    h.survey()
    if not control:
        h.waves("evacuate", h.site, "--anyway")
        need(lambda: q.migration().get("ram", {}).get("transferred", 0) > 10 << 20, 60, "the copy")
    q.qmp("stop"), time.sleep(0.1)
    say("cont:", q.qmp("cont"))
    time.sleep(8)
    runs = any(each.state() == "running" for each in h.qemus("db"))
    say("OK" if runs else "BUG: the guest is left paused")
    return 0 if runs else 1


run(test, gbps=0.3, pause_ms=1000)
