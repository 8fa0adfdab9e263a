"""Steps that the scripts on a lab of stand-in guests share."""
import subprocess

from lab import WAVES, until


HOSTS = {"a-1": "ra1", "a-2": "ra2", "a-3": "ra3", "b-1": "rb1", "b-2": "rb2"}


def start(cluster, vms, hosts=HOSTS, **settings):
    """Starts a lab, and gives it its site."""
    site = cluster.site("site", hosts, vms, **settings)
    cluster.up(site)
    cluster.cli("survey", site, ok=(0, 1, 3))
    return site


def waves(lab, *words, ok=(0,)):
    done = lab.cli(*words, ok=ok)
    lab.say(
        f"waves {' '.join(map(str, words))}: exit {done.returncode}"
        + "".join("\n    " + line for line in (done.stdout + done.stderr).splitlines())
    )
    return done


def background(lab, *words):
    """Starts a command. The lab ends it if it is still running when the script ends."""
    lab.say("in the background: waves " + " ".join(words))
    child = subprocess.Popen(
        [WAVES, *words, "--cluster", str(lab.dir / "cluster.json")],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    lab.children["command"] = child
    return child


def outcome(lab, child, limit_s):
    """Its exit status, or None if it is still running."""
    try:
        text = child.communicate(timeout=limit_s)[0]
    except subprocess.TimeoutExpired:
        return None
    lab.say(f"that command: exit {child.returncode}" + "".join("\n    " + line for line in text.splitlines()))
    return child.returncode


def drain(lab, name):
    return next((each for each in lab.ask("/v1/drains") if each["name"] == name), None)


def stage(lab, name, host):
    return next((each["stage"] for each in (drain(lab, name) or {"hosts": []})["hosts"] if each["host"] == host), None)


def await_empty(lab, name, host):
    until(lambda: stage(lab, name, host) == "EMPTY", 60, f"{host} is empty", 0.3)
