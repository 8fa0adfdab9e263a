"""Large commands from one client, within its rate, stop every move."""
import collections
import os
import time

from limits_rig import CONTROL, Lab, host_row, need, say, spawn, until, verdict, vm_row, write_site


OTHERS, NAMES, WRITERS, RATE, WATCH_S = (
    int(os.environ.get(key, usual))
    for key, usual in (("OTHERS", 20000), ("NAMES", 20000), ("WRITERS", 4), ("RATE", 8), ("WATCH_S", 45))
)
lab = Lab()
hosts = [host_row("%s-%d" % (side, n), "hall-" + side, "rack-%s%d" % (side, n)) for side in "ab" for n in range(2)]
guests = [vm_row("guest-%d" % n, "a-%d" % (n % 2)) for n in range(40)]
lab.up(write_site(lab.dir + "/small", hosts, guests, gbps=10, downtime_ms=1000))
# A third hall takes no part in the evacuation, and needs no agents.
others = [vm_row("other-%05d" % n, "c-%d" % (n // 50)) for n in range(OTHERS)]
site = write_site(
    lab.dir + "/site",
    hosts + [host_row("c-%d" % n, "hall-c", "rack-c%d" % (n // 10)) for n in range(OTHERS // 50)],
    guests + others,
    gbps=10,
    downtime_ms=1000,
)
lab.cli("evacuate", site, "--anyway", "--overwrite", check=True)


def landed():
    return len({event["vm"] for event in lab.seen("Running") if event["host"][0] == "b"})


need(lambda: landed() >= 3, 90, "the first guests to land")
names = [one["vm"] for one in others[: 2 if CONTROL else NAMES]]
answers, end = collections.Counter(), time.time() + WATCH_S + 5


def repeat():
    while time.time() < end:
        began = time.time()
        answers[lab.command({"exclude": {"vms": names, "excluded": True}}, seconds=1)[0]] += 1
        time.sleep(max(0, began + WRITERS / RATE - time.time()))


writers = [spawn(repeat) for _ in range(WRITERS)]
time.sleep(5)
before = landed()
until(lambda: landed() == len(guests), end - time.time(), 1)
during = landed() - before
status = lab.cli("status").stdout
for writer in writers:
    writer.join()
say(
    "%d commands of %d names were answered %s, which is at most %d a second"
    % (sum(answers.values()), len(names), dict(answers), RATE)
)
say("%d guests had landed before, and %d landed in these %d s" % (before, during, WATCH_S))
if os.environ.get("KEEP") == "1":
    print("\n".join(line for line in status.splitlines() if "other-" not in line))
if during >= 5:
    verdict(0, "the evacuation went on")
until(lambda: landed() >= before + during + 5, 40, 1) or verdict(2, "guests do not land without the commands either")
verdict(1, "the evacuation stood still, and went on once the commands ended")
