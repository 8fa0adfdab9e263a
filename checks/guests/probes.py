"""Ways to watch a move from outside, and to act at an exact step of it."""
from __future__ import annotations

import json
import shutil
import socket
import struct
import threading
from typing import Callable, NamedTuple

from .hosts import Host

# libvirt's numbers for a call: its program, and its procedure.
MONITOR, DESTROY, BEGIN, FINISH = (0x20008087, 1), (0x20008086, 12), (0x20008086, 302), (0x20008086, 306)
SUSPEND, PREPARE, PERFORM, CONFIRM = (0x20008086, 34), (0x20008086, 303), (0x20008086, 305), (0x20008086, 307)
CREATE_SNAPSHOT, UNDEFINE = (0x20008086, 185), (0x20008086, 231)
DEFINE, ATTACH, DETACH, UPLOAD, SET_METADATA = ((0x20008086, number) for number in (11, 160, 161, 208, 264))


def serve(path: str, handle: Callable[[socket.socket], None]) -> None:
    server = socket.socket(socket.AF_UNIX)
    server.bind(path)
    server.listen(64)

    def accept() -> None:
        while True:
            threading.Thread(target=handle, args=(server.accept()[0],), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()


class Trap(NamedTuple):
    call: tuple[int, int]
    words: tuple[bytes, ...]  # What the call's arguments must contain.
    answered: bool  # Whether it springs at libvirt's answer, or before the call reaches libvirt.
    action: Callable[[], None]


class Tap:
    """Relays an agent's calls to its libvirt unchanged, and holds one of them up while a trap's action runs."""

    def __init__(self, host: Host) -> None:
        self.target, self.lock = host.socket, threading.Lock()
        self.trap: Trap | None = None
        host.agent_socket = host.home + "/tap"
        serve(host.agent_socket, self.connect)
        shutil.chown(host.agent_socket, "nobody")

    def connect(self, near: socket.socket) -> None:
        with near, socket.socket(socket.AF_UNIX) as far:
            if far.connect_ex(self.target) == 0:
                asked: dict[int, bytes] = {}
                answers = threading.Thread(target=self.relay, args=(far, near, True, asked), daemon=True)
                answers.start()
                self.relay(near, far, False, asked)
                answers.join()

    def relay(self, source: socket.socket, sink: socket.socket, answers: bool, asked: dict[int, bytes]) -> None:
        try:
            stream = source.makefile("rb")
            while len(head := stream.read(4)) == 4:
                packet = stream.read(struct.unpack(">I", head)[0] - 4)
                program, _, procedure, _, serial = struct.unpack(">5I", packet[:20])
                arguments = asked.pop(serial, b"") if answers else asked.setdefault(serial, packet[24:])
                if trap := self.spring((program, procedure), arguments, answers):
                    trap.action()
                sink.sendall(head + packet)
        except (OSError, struct.error):
            pass  # One end has died.
        for end in source, sink:
            try:
                end.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def spring(self, call: tuple[int, int], arguments: bytes, answered: bool) -> Trap | None:
        with self.lock:
            trap = self.trap
            if trap and (trap.call, trap.answered) == (call, answered) and all(w in arguments for w in trap.words):
                self.trap = None
                return trap
        return None


class Witness:
    """Hears each QEMU of one guest stop and resume, on a second monitor. Add `xml` to the guest's domain."""

    def __init__(self, path: str) -> None:
        self.lock = threading.Lock()
        self.spans: list[list[float]] = []  # From each resume to its stop, by QEMU's clock.
        self.xml = (f"<q:commandline xmlns:q='http://libvirt.org/schemas/domain/qemu/1.0'><q:arg value='-chardev'/>"
                    f"<q:arg value='socket,id=witness,path={path}'/><q:arg value='-mon'/>"
                    "<q:arg value='chardev=witness,mode=control'/></q:commandline>")
        serve(path, self.listen)
        shutil.chown(path, "libvirt-qemu")

    def listen(self, link: socket.socket) -> None:
        span: list[float] = []
        try:
            link.sendall(b'{"execute":"qmp_capabilities"}')
            for said in map(json.loads, link.makefile("rb")):
                if said.get("event") in ("RESUME", "STOP"):
                    at = said["timestamp"]["seconds"] + said["timestamp"]["microseconds"] / 1e6
                    if said["event"] == "RESUME":
                        span = [at, float("inf")]
                        with self.lock:
                            self.spans.append(span)
                    elif span:
                        span[1] = at
        except (OSError, ValueError):
            pass  # Its QEMU has ended.

    def resumes(self) -> int:
        return len(self.spans)

    def ran_twice(self) -> bool:
        with self.lock:
            spans = sorted(self.spans)
        return any(later[0] < earlier[1] for earlier, later in zip(spans, spans[1:]))
