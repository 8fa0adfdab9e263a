"""The path to b1 passes a stream's handshake and loses all that follows, as one that drops large packets does.
Within 45 s its moves should be given up. CONTROL=1: the path loses the handshake too."""

import socket
import threading
import time

from qemu_hall import ballast, need, run, say, until

HANDSHAKE_BYTES = 6000


def relay(source, sink, left):
    try:
        while data := source.recv(65536):
            left -= len(data)
            if left >= 0:
                sink.sendall(data)
    except OSError:
        pass
    for each in source, sink:
        try:
            each.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def serve(server, target, passed_bytes):
    while True:
        near, far = server.accept()[0], socket.create_connection(target)
        for way in (near, far, passed_bytes), (far, near, float("inf")):
            threading.Thread(target=relay, args=way, daemon=True).start()


def test(h, control):
    server, spawn = socket.create_server((h.ip, 22510)), h.spawn
    way = server, (h.ip, 22501), 0 if control else HANDSHAKE_BYTES
    threading.Thread(target=serve, args=way, daemon=True).start()
    h.spawn = lambda name, words: spawn(name, words + ["--advertise", "*=%s:22510" % h.ip] * (name == "b1"))
    h.define("db", "a1", 64, ballast(h), dirty_mb_s=0.1, hot_gib=0.001, compress="no")
    h.boot("db")
    h.up()
    h.survey()
    h.waves("evacuate", h.site, "--anyway")
    first, began = need(lambda: h.qemus("db", "b1"), 30, "its destination")[0].pid, time.time()
    ended = until(lambda: first not in [each.pid for each in h.qemus("db", "b1")], 65, 1)
    h.show("why", "db")
    say("OK: given up after" if ended else "BUG: the first attempt still stands after", round(time.time() - began), "s")
    return 0 if ended else 1


run(test, gbps=0.2)
