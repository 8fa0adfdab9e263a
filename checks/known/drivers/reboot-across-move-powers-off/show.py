"""`virsh reboot` is given, and the guest takes its time to shut down. It moves meanwhile. CONTROL=1: no move."""

import time

from libvirt_hall import CONTROL, Hall, need, say, until, verdict
from more import last, linux, press

hall = Hall()
a, b = hall.start()
linux(hall, "web", a)
need(lambda: "tick" in str(last(hall, "web")), 90, "the guest's boot")
hall.serve()
a.virsh("reboot", "web", check=True)
where = a
if not CONTROL:
    hall.evacuate()
    need(lambda: hall.state("web") == "MOVED", 90, "move")
    where = b
    time.sleep(2)
press(where, "web", "p")
booted = until(lambda: open(hall.dir + "/web.out", errors="replace").read().count("tick 1 ") > 1, 30)
hall.show("web")
say(booted)
print(hall.waves("why", "web").text)
verdict(*((0, "it has booted again") if booted else (1, "the guest that was to reboot is off")))
