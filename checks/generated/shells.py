"""Runs `virsh` commands in shells that stay open. To start `virsh` costs far more than most commands do."""
from __future__ import annotations

import os
import select
import shlex
import subprocess
from collections import defaultdict

from guests.hosts import Fault, Host

LIMIT_S = 90
# virsh echoes its input. It joins the quoted parts of these marks, so only its output has them whole.
BEGIN, END = b"<<begin>>", b"<<end>>"
LINE = "echo '<<be''gin>>'; {}; echo '<<e''nd>>'\n"


class Shells:
    """Any thread may ask. Each command has a shell to itself."""

    def __init__(self) -> None:
        self.idle: dict[Host, list[subprocess.Popen[bytes]]] = defaultdict(list)

    def ask(self, host: Host, *words: str) -> str:
        try:
            shell = self.idle[host].pop()
        except IndexError:
            shell = subprocess.Popen(host.client(), stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0,
                                     stderr=subprocess.STDOUT, env=dict(os.environ, LC_ALL="C.UTF-8", TERM="dumb"))
        assert shell.stdin and shell.stdout
        shell.stdin.write(LINE.format(shlex.join(words)).encode())
        said = b""
        while END not in said:
            more = select.select([shell.stdout], [], [], LIMIT_S)[0] and shell.stdout.read(1 << 16)
            if not more:
                end(shell)
                raise Fault(f"virsh {words[0]} does not answer")
            said += more
        self.idle[host].append(shell)
        text = said.partition(BEGIN)[2].partition(END)[0].decode(errors="replace").strip()
        if any(line.startswith("error: ") for line in text.splitlines()):
            raise Fault(" ".join(text.split()).removeprefix("error: "))
        return text

    def close(self) -> None:
        for shells in self.idle.values():
            while shells:
                end(shells.pop())


def end(shell: subprocess.Popen[bytes]) -> None:
    shell.kill()
    shell.communicate()
