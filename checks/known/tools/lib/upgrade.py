"""A lab of the earlier release OLD, and its upgrade to this checkout."""

import itertools
import os
from pathlib import Path

import kit

NEW = Path(kit.WAVES)


def old_lab(folder, *options):
    kit.WAVES = str(Path(os.environ["OLD"]) / "waves")
    return kit.Lab(folder, *options)


def upgrade(lab, role="scheduler"):
    """Restarts these processes from this checkout's jar, and takes its command line too."""
    for name in lab.named(role):
        lab.kill(name)
    for name in lab.named(role):
        command = lab.processes[name]["command"]
        java = next(word for word in command if word.endswith("/java"))
        line = list(itertools.dropwhile(lambda word: word not in (role, "lab-" + role), command))
        line = ["lab-" + role, *(word for word in line[1:] if not word.startswith("--window-ms"))]
        jar = NEW.parent / "target/waves.jar"
        lab.processes[name]["command"] = [java, "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-jar", jar, *line]
        lab.start(name)
    kit.WAVES = str(NEW)
    if not lab.settle():
        kit.give_up("no leader after the upgrade")
