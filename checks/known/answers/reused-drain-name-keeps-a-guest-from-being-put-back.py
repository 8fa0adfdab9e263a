"""A guest is not put back if its temporary host is drained twice."""
from lab import CONTROL, main, until, vm
from steps import await_empty, start, waves


def play(lab):
    start(lab, [vm("web", "a-1", 0.25)], evacuate=None)
    waves(lab, "drain", "--host", "a-1", "--put-back")
    await_empty(lab, "a-1", "a-1")
    stopover = lab.where()["web"]
    # A drain takes its host's name by default, so a host that is drained twice has two drains of one name.
    for name in (stopover, "second" if CONTROL else stopover):
        waves(lab, "drain", "--host", stopover, *["--name", name] * (name != stopover))
        await_empty(lab, name, stopover)
        waves(lab, "drain", "--done", stopover)
    waves(lab, "drain", "--done", "a-1")
    until(lambda: lab.where()["web"] == "a-1", 20, every_s=0.3)
    waves(lab, "drains")
    return (
        lab.where()["web"] != "a-1",
        f"only drains have moved web, and 20 s after a-1 was given back it runs on {lab.where()['web']}",
    )


main(play)
