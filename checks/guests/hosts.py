"""A cluster of real schedulers and agents, with hosts that are set up as docs/libvirt.md says.

Each host has a system-mode libvirtd, QEMU as the user libvirt-qemu, and an unprivileged agent. It lives in mount,
process and network namespaces of its own, with an empty /run, /var/lib, /var/log and /etc/libvirt. All hosts see one
shared folder. This needs root.
"""
from __future__ import annotations

import atexit
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
import uuid
from pathlib import Path
from typing import IO, Callable, Iterable

from .accelerator import uses_kvm

WAVES = str(Path(__file__).resolve().parents[2] / "waves")
IMAGES = "/var/lib/libvirt/images"
NOBODY = 65534

# The first process of a host. It starts a libvirtd for each line of its input.
BOOT = r"""#!/bin/bash
set -e
home=$1
umount -l /sys; mount -t sysfs -o ro sysfs /sys
ip link set lo up
mkdir -p $home/dev; mount -t tmpfs -o mode=755 tmpfs $home/dev  # A /dev of its own, with KVM only if guests use it.
cp -a /dev/{null,zero,full,random,urandom,tty,fd,stdin,stdout,stderr} $home/dev
if [[ $WAVES_LAB_KVM == 1 ]]; then cp -a /dev/kvm $home/dev; chown libvirt-qemu $home/dev/kvm; fi
mkdir -p $home/dev/{net,pts}; mkdir -m 1777 $home/dev/shm
cp -a /dev/net/tun $home/dev/net; umount -l /dev; mount --move $home/dev /dev
mount -t devpts -o newinstance,ptmxmode=666,gid=5,mode=620 devpts /dev/pts; mknod -m 666 /dev/ptmx c 5 2
mkdir -p $home/{run/libvirt,lib/libvirt/{images,qemu},log/libvirt/qemu,var-cache,over,work}
mount -t overlay overlay -o "lowerdir=/etc,upperdir=$home/over,workdir=$home/work" /etc
mount --bind $home/etc/libvirt /etc/libvirt
mkdir -p /etc/waves; mount --bind $home/etc/waves /etc/waves
mount --bind $home/run /run; mount --bind $home/lib /var/lib; mount --bind $home/log /var/log
mount --bind $home/var-cache /var/cache
mkdir -p /var/cache/libvirt/qemu; ln -sfn $2 /var/cache/libvirt/qemu/capabilities
install -d -m 0750 -o nobody -g libvirt-qemu /run/waves-libvirt
install -d -m 2770 -o nobody -g libvirt-qemu /run/waves-libvirt/streams
install -d -m 0711 -o nobody /var/lib/libvirt/images
install -d -o tss -g tss /var/lib/swtpm-localca
set +e
virtlogd </dev/null &
while read -r _; do libvirtd </dev/null & done
"""


class Fault(Exception):
    """A step that had to work did not."""


def until(test: Callable[[], object], seconds: float) -> bool:
    end = time.monotonic() + seconds
    while not test():
        if time.monotonic() > end:
            return False
        time.sleep(0.2)
    return True


def run(words: list[str], seconds: float = 45) -> tuple[int, str]:
    """The exit status and the output. A command that takes too long is ended, and has the status 124."""
    try:
        done = subprocess.run(words, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                              timeout=max(1, seconds), env=dict(os.environ, LC_ALL="C.UTF-8"))
        return done.returncode, done.stdout.decode(errors="replace").strip()
    except subprocess.TimeoutExpired as slow:
        return 124, (slow.stdout or b"").decode(errors="replace") + "\nno answer in time"


def must(words: list[str]) -> str:
    status, text = run(words)
    if status:
        raise Fault(" ".join(text.split()).removeprefix("error: "))
    return text


def descendants(pid: int) -> list[int]:
    found: list[int] = []
    try:
        for task in Path(f"/proc/{pid}/task").iterdir():
            for child in map(int, (task / "children").read_text().split()):
                found += [child, *descendants(child)]
    except OSError:
        pass  # It has ended.
    return found


def program(pid: int) -> str:
    try:
        return Path(f"/proc/{pid}/comm").read_text().strip()
    except OSError:
        return ""


def send(pids: Iterable[int], number: int) -> None:
    for pid in pids:
        try:
            os.kill(pid, number)
        except ProcessLookupError:
            pass


class Host:
    def __init__(self, hall: Hall, name: str, number: int) -> None:
        self.hall, self.name, self.port = hall, name, 7500 + number
        self.home = f"{hall.dir}/{name}"
        self.socket = self.home + "/run/libvirt/libvirt-sock"
        self.agent_socket = "/run/libvirt/libvirt-sock"
        self.cluster = f"{hall.dir}/cluster.json"  # Where its agent finds the schedulers.
        self.launcher = hall.waves
        self.options = ""  # More of the agent's --hypervisor, such as "&store=NAME:DIR".
        self.machine: subprocess.Popen[bytes] | None = None
        self.agent: subprocess.Popen[bytes] | None = None
        for folder in "libvirt", "waves":
            Path(self.home, "etc", folder).mkdir(parents=True)
        Path(self.home, "etc/libvirt/libvirtd.conf").write_text(
            f'host_uuid = "{uuid.uuid4()}"\nunix_sock_group = "libvirt"\nunix_sock_rw_perms = "0770"\n'
            'auth_unix_rw = "none"\nauth_unix_ro = "none"\n')
        Path(self.home, "etc/libvirt/qemu.conf").write_text(
            'security_driver = "none"\nmax_core = 0\ncgroup_controllers = []\n'
            f'shared_filesystems = ["{hall.shared}"]\n')
        Path(self.home, "etc/libvirt/qemu.conf").chmod(0o600)
        Path(self.home, "etc/waves/libvirt-allowed").write_text(f"{hall.shared}\n{IMAGES}\n/dev/guests\n")

    def power_on(self) -> None:
        self.machine = subprocess.Popen(
            ["unshare", "--mount", "--net", "--ipc", "--pid", "--fork", "--kill-child", "--mount-proc",
             self.hall.dir + "/boot", self.home, self.hall.dir + "/probes"],
            stdin=subprocess.PIPE, stdout=self.hall.log(self.name + "-libvirt"), stderr=subprocess.STDOUT,
            start_new_session=True)
        self.start_daemon()

    def power_off(self) -> None:
        """Ends the daemon, the guests and the agent at once, and wipes what a real host keeps in /run."""
        if self.machine:
            send(descendants(self.machine.pid), signal.SIGKILL)
            self.kill_agent()
            self.machine.wait()
        self.machine = None
        shutil.rmtree(self.home + "/run", ignore_errors=True)

    def start_daemon(self) -> None:
        assert self.machine and self.machine.stdin
        self.machine.stdin.write(b"\n")
        self.machine.stdin.flush()

    def await_daemon(self) -> None:
        if not until(lambda: run(self.client() + ["list"])[0] == 0, 60):
            raise Fault(f"the libvirt of {self.name} does not answer")

    def daemons(self) -> list[int]:
        return [pid for pid in descendants(self.machine.pid) if program(pid) == "libvirtd"] if self.machine else []

    def enter(self, *spaces: str) -> list[str]:
        assert self.machine
        return ["nsenter", "-t", str(descendants(self.machine.pid)[0]), *spaces, "--wd=/"]

    def client(self) -> list[str]:
        return ["virsh", "-q", "-c", "qemu+unix:///system?socket=" + self.socket]

    def start_agent(self) -> None:
        address = f"{self.hall.ip}:{self.port}"
        self.agent = subprocess.Popen(
            self.enter("-m", "-p") + [
                "setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--groups=libvirt,libvirt-qemu",
                "--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search",
                self.launcher, "agent", "--host", self.name, "--cluster", self.cluster, "--listen", address,
                "--sflow", address,
                "--hypervisor", f"libvirt:{self.agent_socket}?folder=/run/waves-libvirt&disks={IMAGES}"
                f"&devices=/dev/guests/{self.options}"],
            umask=0o007, env=dict(os.environ, WAVES_CACHE="/proc/none", TMPDIR="/tmp"),
            stdout=self.hall.log(self.name + "-agent"), stderr=subprocess.STDOUT)

    def agent_jvm(self) -> list[int]:
        """The agent itself, without its deputy and its other helpers."""
        return descendants(self.agent.pid)[:1] if self.agent else []

    def kill_agent(self) -> None:
        """Kills the agent with all that it has started."""
        agent, self.agent = self.agent, None
        if agent:
            send([*descendants(agent.pid), agent.pid], signal.SIGKILL)
            agent.wait()


class Hall:
    """Hosts whose names begin with `a` are in the hall to be emptied, and the others in the second hall."""

    def __init__(self, hosts: Iterable[str], schedulers: int = 1, waves: str = WAVES) -> None:
        if os.geteuid() != 0:
            raise Fault("it needs root, for namespaces with several users")
        # Under KVM the agents get no waiver, so they would refuse a guest that was emulated after all.
        os.environ["WAVES_ALLOW_EMULATION"] = "0" if uses_kvm() else "1"
        self.waves = waves
        self.dir = tempfile.mkdtemp(prefix="zoo")
        self.shared, self.site, self.cluster = (f"{self.dir}/{name}" for name in ("shared", "site", "cluster.json"))
        self.ip = f"127.{random.randint(20, 250)}.{random.randint(1, 250)}.1"
        self.scheduler_ids = [f"s{i}" for i in range(schedulers)]
        self.schedulers: dict[str, subprocess.Popen[bytes]] = {}
        self.hosts = {name: Host(self, name, number) for number, name in enumerate(hosts)}
        atexit.register(self.close)
        for folder, mode in (self.dir, 0o755), (self.shared, 0o777), (self.dir + "/probes", 0o755):
            os.makedirs(folder, exist_ok=True)
            os.chmod(folder, mode)
        Path(self.dir, "boot").write_text(BOOT)
        Path(self.dir, "boot").chmod(0o755)
        Path(self.cluster).write_text(json.dumps({"credentials": "credentials", "schedulers": [
            {"id": name, **{use: f"{self.ip}:{7400 + 10 * i + k}" for k, use in enumerate(("raft", "agent", "api"))}}
            for i, name in enumerate(self.scheduler_ids)]}))

    def start(self) -> None:
        for host in self.hosts.values():
            host.power_on()
        must([self.waves, "certs", "operator:admin", *("agent:" + name for name in self.hosts),
              "--cluster", self.cluster])
        must(["chmod", "-R", "a+rX", self.dir + "/credentials"])
        for name in self.scheduler_ids:
            self.start_scheduler(name)
        for host in self.hosts.values():
            host.await_daemon()

    def start_scheduler(self, name: str) -> None:
        self.schedulers[name] = subprocess.Popen(
            [self.waves, "scheduler", "--id", name, "--cluster", self.cluster, "--data", f"{self.dir}/data-{name}",
             "--runtime", f"{self.dir}/mark-{name}"], stdout=self.log(name), stderr=subprocess.STDOUT)

    def log(self, name: str) -> IO[str]:
        return open(f"{self.dir}/{name}.log", "a")

    def stop_cluster(self) -> None:
        for scheduler in self.schedulers.values():
            scheduler.kill()
            scheduler.wait()
        for host in self.hosts.values():
            host.kill_agent()

    def close(self) -> None:
        atexit.unregister(self.close)
        self.stop_cluster()
        for host in self.hosts.values():
            host.power_off()
        if os.environ.get("KEEP"):
            print("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)
