"""`drain --put-back` exits with 0, and says nothing, when it does not put back the guests of an evacuated host."""
import os

from lab import CONTROL, main, until, vm
from steps import background, outcome, start, waves


def play(lab):
    site = start(lab, [vm("web", "a-1", 0.25)])
    # The operator's program works on the empty host until the script lets it end.
    program, began, go = lab.work / "patch", lab.work / "began", lab.work / "go"
    program.write_text(
        f"#!/bin/sh\ntouch {began}\nfor n in $(seq 600); do [ -e {go} ] && exit 0; sleep 0.1; done\nexit 1\n"
    )
    program.chmod(0o755)
    os.environ["WAVES_JAVA_OPTS"] = f"-Duser.home={lab.work}"
    command = background(lab, "drain", "--host", "a-1", "--put-back", "--when-empty", str(program))
    try:
        until(began.exists, 60, "the program has started")
        if not CONTROL:
            waves(lab, "evacuate", site, "--rack", "ra1", "--anyway", ok=(0, 2))
    finally:
        go.touch()
    code = outcome(lab, command, 40)
    until(lambda: lab.where()["web"] == "a-1", 5, every_s=0.3)
    waves(lab, "drains")
    return (
        code == 0 and lab.where()["web"] != "a-1",
        f"`drain --host a-1 --put-back` exited with {code}, and web runs on {lab.where()['web']}",
    )


main(play)
