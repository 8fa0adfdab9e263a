"""One viewer on a slow line keeps operators from every large read."""
import http.client
import time

from limits_rig import CONTROL, Cluster, say, spawn, verdict


cluster = Cluster(heap="512m")
leader = cluster.up()
cluster.waves("certs", "--cluster", cluster.file, "viewer:dashboard", check=True)
site = cluster.generate("site", "--vms", 44000, "--plain")
cluster.cli("evacuate", site, "--anyway", "--as", "operator:admin", check=True)
cluster.cli("vms", "--as", "operator:admin", check=True)
viewer, leader = cluster.context("viewer/dashboard"), cluster.leader()


def take(answer):
    try:
        while answer.read(20_000):
            time.sleep(0 if CONTROL else 0.15)
    except (OSError, http.client.HTTPException) as error:
        say("the viewer was cut off:", repr(error))


for path in ["/v1/report?vms=true"] * 4:
    line = http.client.HTTPSConnection(
        *cluster.apis[leader], context=viewer, timeout=60, source_address=("127.0.0.2", 0)
    )
    line.request("GET", path)
    answer = line.getresponse()
    say("the viewer's read of %s: %d" % (path, answer.status))
    spawn(take, answer)
began = time.time()
done = cluster.cli("vms", "--as", "operator:admin")
say(
    "the operator's `waves vms` exited with %d after %.0f s: %s"
    % (done.returncode, time.time() - began, " | ".join(done.stderr.splitlines()))
)
say("the operator's /v1/ledger, which `waves evacuate` plans from:", cluster.call(leader, "/v1/ledger", raw=True)[0])
cluster.exits() and verdict(2, "a scheduler ended")
verdict(
    *(
        (0, "the operator was served")
        if done.returncode == 0
        else (1, "one viewer kept the operator from listing the VMs")
    )
)
