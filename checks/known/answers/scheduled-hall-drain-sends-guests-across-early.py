"""To schedule a hall's drain sends another drain's guests to the other hall at once."""
from lab import CONTROL, main, until, vm
from steps import await_empty, stage, start, waves


def play(lab):
    start(lab, [vm("web", "a-1", 0.25), vm("db", "a-2", 0.25), vm("mail", "a-3", 0.25)], evacuate=None)
    waves(lab, "drain", "--name", "patch", "--host", "a-1,a-2,a-3", "--at-once", "1")
    await_empty(lab, "patch", "a-1")
    if (
        not CONTROL
        and waves(lab, "drain", "--hall", "hall-a", "--to", "hall-b", "--start", "+10h", ok=(0, 2)).returncode
    ):
        return False, "the scheduled drain was refused"
    for host, then in (("a-1", "a-2"), ("a-2", "a-3")):
        if stage(lab, "patch", host) == "EMPTY":
            waves(lab, "drain", "--done", host, "--name", "patch")
            until(lambda: stage(lab, "patch", then) == "EMPTY", 20, every_s=0.3)
    waves(lab, "drains")
    crossed = {name: host for name, host in lab.where().items() if host.startswith("b")}
    return bool(crossed), f"guests that run in hall-b, which no request names for the next 10 hours: {crossed}"


main(play)
