"""A relay that gives loopback connections the round trip of a long path."""
import contextlib
import multiprocessing
import os
import socket
import socketserver
import time
from queue import SimpleQueue

from two_hosts import MIB, spawn


def delay(source: socket.socket, sink: socket.socket, delay_s: float) -> None:
    """Passes bytes on late, until either end fails."""
    held: SimpleQueue[tuple[float, bytes]] = SimpleQueue()

    def take() -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(MIB):
                held.put((time.monotonic() + delay_s, data))
        held.put((0, b""))

    spawn(take)
    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with contextlib.suppress(OSError):
        for due, data in iter(held.get, (0, b"")):
            if (early_s := due - time.monotonic()) > 0:
                time.sleep(early_s)
            sink.sendall(data)


def relay(stack: contextlib.ExitStack, to: str, round_trip_s: float) -> str:
    """Returns the address of a long path to a listener. Each connection has a process, which ends with it."""
    class Delayed(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            far = socket.create_connection(tuple(to.split(":")))
            spawn(lambda: (delay(far, self.request, round_trip_s / 2), os._exit(0)))
            delay(self.request, far, round_trip_s / 2)

    class Server(socketserver.ForkingTCPServer):
        max_children = request_queue_size = 512

    with Server(("127.0.0.1", 0), Delayed) as server:
        process = multiprocessing.get_context("fork").Process(target=server.serve_forever)
        process.start()
        stack.callback(process.kill)
        return "%s:%d" % server.server_address
