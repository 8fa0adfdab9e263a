"""Reads beside new files run the schedulers out of memory, at a heap that their own check accepts."""
import collections
import os
import time

from limits_rig import CONTROL, Cluster, T0, read_table, say, spawn, verdict, write_table


VMS = int(os.environ.get("VMS", 44000))
READS = [] if CONTROL else ["/v1/vms"] * 2 + ["/v1/report?vms=true"] * 4
cluster = Cluster(heap="512m")
cluster.up()
site = cluster.generate("site", "--vms", VMS, "--plain")
rows, answers = read_table(site + "/vms.csv"), collections.Counter()
first = cluster.cli("evacuate", site, "--anyway")
if first.returncode == 2 and not cluster.exits():
    verdict(0, "the site was refused: " + (first.stdout + first.stderr)[:200])
first.returncode == 0 or verdict(2, first.stdout + first.stderr)


def read(path):
    while True:
        answers[path, cluster.ask(path, raw=True)[0]] += 1
        time.sleep(2)


for path in READS:
    spawn(read, path)
for step in range(1, 11):
    write_table(site + "/vms.csv", [{**row, "max_downtime_ms": 400 + step} for row in rows])
    done = cluster.cli("evacuate", site, "--anyway")
    say("change %d: exit %d; ended schedulers: %s; reads: %s" % (step, done.returncode, cluster.exits(), dict(answers)))
    if len(cluster.exits()) > 1 or (cluster.exits() and os.environ.get("GO_ON") != "1") or time.time() > T0 + 200:
        break
if cluster.exits():
    verdict(1, "schedulers ended: %s" % {i: cluster.grep(i, "OutOfMemory")[-1:] for i in cluster.exits()})
verdict(0, "every scheduler went on")
