"""One viewer's connections shut every operator out of the leader."""
import asyncio
import collections
import os
import resource
import time

from limits_rig import CONTROL, Cluster, need, say, spawn, until, verdict


CONNECTIONS = 300 if CONTROL else 3500
resource.setrlimit(resource.RLIMIT_NOFILE, (min(8192, resource.getrlimit(resource.RLIMIT_NOFILE)[1]),) * 2)
cluster = Cluster()
leader = cluster.up()
cluster.waves("certs", "--cluster", cluster.file, "viewer:dashboard", check=True)
cluster.cli("survey", "examples/demo", "--for", "1s", "--as", "operator:admin")
cluster.cli("resume", "--as", "operator:admin", check=True)
viewer, counts, end = cluster.context("viewer/dashboard"), collections.Counter(), time.time() + 240


async def poll():
    while time.time() < end:
        try:
            reader, writer = await asyncio.open_connection(
                *cluster.apis[leader], ssl=viewer, local_addr=("127.0.0.2", 0), ssl_handshake_timeout=240
            )
            counts["open"] += 1
            try:
                while time.time() < end:
                    writer.write(b"GET /v1/status HTTP/1.1\r\nHost: scheduler\r\n\r\n")
                    head = (await reader.readuntil(b"\r\n\r\n")).lower()
                    counts[head[9:12].decode()] += 1
                    if b"content-length:" in head:
                        await reader.readexactly(int(head.split(b"content-length:")[1].split(b"\r")[0]))
                    else:
                        await reader.readuntil(b"\r\n0\r\n\r\n")
            finally:
                counts["open"] -= 1
                writer.transport.abort()
        except (OSError, EOFError):
            counts["closed"] += 1
            await asyncio.sleep(1)


async def flood():
    polls = []
    for _ in range(CONNECTIONS):
        polls.append(asyncio.create_task(poll()))
        await asyncio.sleep(0.012)
    counts["all begun"] = 1
    await asyncio.wait(polls)


spawn(asyncio.run, flood())
need(lambda: counts["all begun"], 150, "the viewer's connections")
until(lambda: counts["open"] >= min(CONNECTIONS, 2040), 30)
say("the viewer's connections and answers:", dict(counts))
counts["200"] or verdict(2, "the viewer was never answered")
began = time.time()
done = cluster.cli("pause", "--as", "operator:admin")
say(
    "pause exited with %d after %.1f s: %s"
    % (done.returncode, time.time() - began, " | ".join((done.stdout + done.stderr).splitlines()))
)
say(
    "the leader's /healthz:",
    cluster.call(leader, "/healthz", timeout=5)[0] or "no answer",
    "; ended schedulers:",
    cluster.exits(),
)
if os.environ.get("KEEP") == "1":
    say(*cluster.grep(leader, "request_failed")[:3])
verdict(*((0, "the operator was served") if done.returncode == 0 else (1, "one viewer kept the operator from pausing")))
