"""A libvirt destination's QEMU hangs in mid-copy. Within 45 s the attempt should be given up.
CONTROL=1: it wakes after 5 s."""

import signal
import time

from libvirt_hall import CONTROL, Hall, need, send, until, verdict

hall = Hall()
a, b = hall.start()
hall.guest("db", a)
hall.serve()
hall.evacuate()
need(lambda: (hall.vm("db").get("copy") or {}).get("sent_bytes", 0) > 3e6, 60, "the copy")
attempt, (qemu,) = hall.vm("db")["copy"]["attempt"], b.qemus("db")
send(qemu, signal.SIGSTOP)
if CONTROL:
    time.sleep(5)
    send(qemu, signal.SIGCONT)
ended = until(lambda: (vm := hall.vm("db")) and (vm["copy"] or {}).get("attempt") != attempt, 65, 1)
need(lambda: hall.vm("db"), 10, "an answer from the leader")
print(hall.waves("why", "db").text)
verdict(*((0, "the attempt has ended") if ended else (1, "the attempt still stands 65 s after its QEMU hung")))
