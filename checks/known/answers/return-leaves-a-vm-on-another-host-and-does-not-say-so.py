"""After two stalls at the source, `return` puts a VM on another host than its own, and reports plain success."""
import time

from lab import CONTROL, SetUp, fault, main, vm


AT_S = 20


def play(lab):
    stalls = [] if CONTROL else [fault(AT_S + i, "pause", "agent:b-1", 1, "stopped") for i in (0, 1)]
    site = lab.site(
        "site", {"a-1": "rack-1", "a-2": "rack-2", "b-1": "rack-9"}, [vm("web", "a-1", 2)], lab={"faults": stalls}
    )
    lab.up(site)
    before = time.time()
    lab.cli("evacuate", lab.dir / "site")
    after = time.time()
    lab.cli("status", "--watch")
    if lab.where()["web"] != "b-1" or time.time() > before + AT_S:
        raise SetUp("the evacuation did not end before the stalls")
    time.sleep(after + AT_S + 2 - time.time())
    back = lab.cli("return", "--watch", ok=None)
    print(back.stdout + back.stderr)
    lab.story("web")
    if not CONTROL and len(lab.pauses("web")) < 4:
        raise SetUp("two switchovers were not given up")
    host = lab.where()["web"]
    named = any("web" in line and host in line for line in (back.stdout + back.stderr).splitlines())
    return (
        host != "a-1" and back.returncode == 0 and not named,
        (
            f"web began on a-1 and is on {host}; return exited with {back.returncode}, and"
            f" {'said' if named else 'did not say'} so"
        ),
    )


main(play)
