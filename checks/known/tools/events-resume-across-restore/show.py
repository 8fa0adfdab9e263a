"""After every scheduler is restored, `events --after N` goes on in another history, and skips what came first.

CONTROL=1 restarts everything without the restore.
"""

import json
import shutil

from kit import CONTROL, WORK, Lab, give_up, say, site, until, verdict

lab = Lab(site("site", "vm,host,memory_gib,vcpus\nweb,a-1,1,1\n"))
schedulers, agents = lab.named("scheduler"), lab.named("agent")


def events(*words):
    done = lab.w("events", *words)
    return done.returncode, [json.loads(line) for line in done.stdout.splitlines()]


def brief(lines):
    return ["%s %s %s" % (line["index"], line["event"], line["rack"] or line["host"]) for line in lines]


def is_safe(lines):
    return [line["event"] for line in lines if line["rack"] == "rack-1"][-1:] == ["RACK_SAFE"]


def restart(names, between):
    for name in names:
        lab.kill(name)
    between()
    for name in names:
        lab.start(name)
    lab.settle()


def restore():
    shutil.rmtree(lab.folder / "runtime")
    if not CONTROL:
        shutil.rmtree(lab.folder / "data")
        shutil.copytree(WORK / "backup", lab.folder / "data")


lab.survey(lab.site)
restart(schedulers, lambda: shutil.copytree(lab.folder / "data", WORK / "backup"))
lab.w("evacuate", lab.site, "--anyway", must=True)
if not until(60, lambda: is_safe(events()[1])):
    give_up("rack-1 was not called safe")
seen = events()[1]
say("read before:", brief(seen))
restart(schedulers + agents, restore)
if not until(40, lambda: (lab.json("status", "web")["host"] or "").startswith("b-")):
    give_up("web was not found")
lab.w("move", "web", "--back", must=True)
if not until(60, lambda: lab.running().get("web", "").startswith("a-")):
    give_up("web did not move back")
lab.finish()
status, later = events("--after", seen[-1]["index"])
say("read after: exit", status, brief(later))
say("the cluster's own:", brief(events()[1]), lab.running())
wrong = status == 0 and lab.running()["web"] == "a-1" and is_safe(seen + later)
verdict(wrong, "the reader has rack-1 %s, and web runs on %s" % ("safe" if wrong else "in doubt", lab.running()["web"]))
