"""A `cancel` of many VMs, beside many open drains, runs each leader out of memory in turn."""
import os
import time

from limits_rig import CONTROL, Cluster, host_row, say, spawn, until, verdict, vm_row, write_site


VMS, HOSTS = int(os.environ.get("VMS", 40000)), 1000
DRAINS = 5 if CONTROL else int(os.environ.get("DRAINS", 950))
cluster = Cluster(heap="512m")
leader = cluster.up()
vms = [vm_row("vm-%05d" % n, "a-%d" % (n % HOSTS)) for n in range(VMS)]
site = write_site(
    cluster.dir + "/site",
    [
        host_row("%s-%d" % (side, n), "hall-" + side, "rack-%s%d" % (side, n // 10))
        for side in "ab"
        for n in range(HOSTS)
    ],
    vms,
)
cluster.cli("survey", site, "--for", "1s")
tomorrow = int(1000 * (time.time() + 86400))
for n in range(DRAINS):
    status, answer = cluster.command({"drain": {"hosts": ["a-%d" % n], "start_epoch_ms": tomorrow + 3600_000 * n}})
    if status == 409 and n > 0:
        break
    status == 200 or verdict(2, answer)
term = cluster.replica(cluster.leader())["term"]
say("%d drains are open, in term %d" % (n + 1, term))
began, result = time.time(), []
spawn(lambda: result.append(cluster.command({"cancel": {"vms": [one["vm"] for one in vms]}}, seconds=80)))
until(lambda: result or len(cluster.exits()) > 1, 90)
say("after %.0f s the cancel has the answer %s" % (time.time() - began, str(result[0])[:200] if result else None))
time.sleep(5)
say(
    "terms:",
    [cluster.replica(i).get("term") for i in cluster.ids],
    "; ended schedulers:",
    {i: (code, cluster.grep(i, "OutOfMemory")[-1:]) for i, code in cluster.exits().items()},
)
if cluster.exits():
    verdict(1, "%d of 3 schedulers ended" % len(cluster.exits()))
verdict(
    *(
        (0, "the command was answered")
        if result and result[0][0] in (200, 400, 409, 413)
        else (1, "the command was never answered")
    )
)
