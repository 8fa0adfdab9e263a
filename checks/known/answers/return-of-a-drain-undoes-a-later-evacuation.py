"""`return --drain` fetches a VM that a later evacuation, and not the drain, took out of the hall."""
from lab import CONTROL, main, until, vm
from steps import await_empty, start, waves


def play(lab):
    site = start(lab, [vm("web", "a-1", 0.25), vm("db", "a-2", 0.25)], {"a-1": "ra1", "a-2": "ra2", "b-1": "rb1"})
    waves(lab, "drain", "--rack", "ra1")
    await_empty(lab, "ra1", "a-1")
    if not CONTROL:
        waves(lab, "evacuate", site, "--rack", "ra2", "--anyway")
        until(lambda: lab.racks()["ra2"] == "EMPTY", 60, "ra2 is safe", 0.3)
    before = lab.where()
    waves(lab, "return", "--drain", "ra1", ok=(0, 2))
    until(lambda: lab.where() != before, 15, every_s=0.3)
    lab.story("web")
    crossed = before["web"][0] != lab.where()["web"][0]
    return (
        crossed,
        (
            f"the drain took no guest out of its hall; its return found web on {before['web']}, and left it on"
            f" {lab.where()['web']}"
        ),
    )


main(play)
