"""The previous release's command line, on upgraded schedulers. OLD is a built checkout of 2427b3e.

The files list a VM that no agent has seen. With CASE=back a VM is asked back. CONTROL=1 has neither.
"""

import os
import subprocess
import time
from pathlib import Path

from kit import CASE, CONTROL, WORK, Lab, give_up, say, site, verdict

if "OLD" not in os.environ:
    give_up("set OLD")
VMS = "vm,host,memory_gib,vcpus\nweb,a-1,1,1\nmail,a-2,1,1\n"
lab = Lab(site("site", VMS))
files = site("files", VMS + ("" if CONTROL or CASE == "back" else "deleted,a-1,1,1\n"))


def old(*words):
    done = subprocess.run(
        [Path(os.environ["OLD"]) / "waves", *words, "--cluster", lab.file],
        capture_output=True,
        text=True,
        cwd=WORK,
        env={**os.environ, "WAVES_CACHE": "/dev/null/none"},
    )
    say("$ old waves", words[0], "-> exit", done.returncode, done.stderr[:130].strip())
    return "Cannot deserialize" in done.stderr


old("evacuate", files, "--anyway")
lab.finish()
if CASE == "back" and not CONTROL:
    old("pause")
    old("move", "web", "--back")
time.sleep(2)
broken = [words[0] for words in (["racks"], ["report"], ["plan", files], ["evacuate", files]) if old(*words)]
verdict(bool(broken), "commands that cannot read the schedulers' answer: %s" % broken)
