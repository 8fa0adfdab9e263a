"""A drain with no start is acknowledged as the repeat of one that starts in 10 hours."""
from lab import CONTROL, main, until, vm
from steps import drain, start, waves


def play(lab):
    start(lab, [vm("web", "a-1", 0.25)], evacuate=None)
    waves(lab, "drain", "--host", "a-1", "--start", "+10h", "--id", "change-1")
    # The control differs from the first command in its priority, and not in its start.
    other = ["--start", "+10h", "--priority", "5"] if CONTROL else []
    code = waves(lab, "drain", "--host", "a-1", *other, "--id", "change-1", ok=(0, 2)).returncode
    moved = until(lambda: lab.where()["web"] != "a-1", 10, every_s=0.3)
    return (
        code == 0 and not moved,
        f"a different command with a taken id exited with {code}, and the drain is {drain(lab, 'a-1')['state']}",
    )


main(play)
