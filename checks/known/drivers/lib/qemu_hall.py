"""Real schedulers, agents and QEMUs, set up as docs/hypervisors.md and docs/deployment.md say.

Needs qemu-system-x86_64. Linux guests also need gcc, cpio and a kernel in /boot with its modules.
Every QEMU gets two more monitors, through which a test looks at it as an operator would.
"""

import glob
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.parse
import urllib.request

HERE = os.path.dirname(os.path.abspath(__file__))
WAVES = os.path.abspath("waves")
BEGAN = time.time()


class SetupFailed(Exception):
    pass


def say(*words):
    print("[%5.1f]" % (time.time() - BEGAN), *words, flush=True)


def until(test, seconds, every=0.1):
    end = time.time() + seconds
    while True:
        got = test()
        if got or time.time() > end:
            return got
        time.sleep(every)


def need(test, seconds, what, every=0.1):
    got = until(test, seconds, every)
    if not got:
        raise SetupFailed("timed out: " + what)
    return got


def alive(pid):
    try:
        return bool(open("/proc/%d/cmdline" % pid).read())
    except OSError:
        return False


class Qemu:
    def __init__(self, hall, host, vm, pid):
        self.host, self.vm, self.pid = host, vm, pid
        self.base = "%s/look/%s.%s.%d" % (hall.dir, host, vm, pid)

    def __repr__(self):
        return "%s@%s(%d)" % (self.vm, self.host, self.pid)

    def qmp(self, command, timeout=3, **arguments):
        """The reply's `return`, its error as a dict, or None if QEMU does not answer."""
        try:
            with socket.socket(socket.AF_UNIX) as s:
                s.settimeout(timeout)
                s.connect(self.base + ".mon")
                f = s.makefile("rw")
                f.readline()
                for message in ({"execute": "qmp_capabilities"}, {"execute": command, "arguments": arguments}):
                    f.write(json.dumps(message) + "\n")
                    f.flush()
                    reply = {"event": 1}
                    while "event" in reply:
                        reply = json.loads(f.readline())
                return reply.get("return", reply)
        except (OSError, ValueError):
            return None

    def await_event(self, test, seconds):
        """The first event that passes the test, or None."""
        end = time.time() + seconds
        try:
            with socket.socket(socket.AF_UNIX) as s:
                s.settimeout(seconds)
                s.connect(self.base + ".events")
                s.sendall(b'{"execute": "qmp_capabilities"}\n')
                for line in s.makefile():
                    message = json.loads(line)
                    if "event" in message and test(message):
                        return message
                    s.settimeout(max(0.01, end - time.time()))
        except (OSError, ValueError):
            return None

    def state(self):
        return (self.qmp("query-status") or {}).get("status")

    def migration(self):
        return self.qmp("query-migrate") or {}

    def lines(self):
        try:
            return open(self.base + ".out", errors="replace").read().split("\n")[:-1]
        except OSError:
            return []

    def type(self, letters):
        with socket.socket(socket.AF_UNIX) as s:
            s.connect(self.base + ".tty")
            s.sendall(letters.encode())
            time.sleep(0.1)

    def memory(self, seconds=30):
        before = len(self.lines())
        self.type("m")
        got = until(lambda: [line for line in self.lines()[before:] if line.startswith("memory")], seconds)
        return got[0] if got else "no answer"


class Hall:
    def __init__(self, sources=("a1",), destinations=("b1",), schedulers=1, gbps=1.0, stream_gbps=10, pause_ms=2000):
        self.dir = tempfile.mkdtemp()
        self.ip = "127.%d.%d.%d" % tuple(random.randint(20, 250) for _ in range(3))
        self.hosts = {h: "hall-a" for h in sources} | {h: "hall-b" for h in destinations}
        self.ids = ["s%d" % i for i in range(schedulers)]
        self.gbps, self.stream_gbps, self.pause_ms = gbps, stream_gbps, pause_ms
        self.vms, self.running, self.children = {}, {}, []
        self.site, self.cluster = self.dir + "/site", self.dir + "/cluster.json"
        for name in ("site", "look", "vms", "logs", *self.hosts):
            os.mkdir("%s/%s" % (self.dir, name))
        for host in self.hosts:
            self.write_start(host)

    def write_start(self, host, before=""):
        """The host's start program. `before` is shell that it runs before it becomes QEMU."""
        path = "%s/start-%s" % (self.dir, host)
        with open(path + ".new", "w") as f:
            f.write(f"""#!/bin/sh
vm=$1 bytes=$2 host={host}
shift 2
look={self.dir}/look/$host.$vm.$$
: >"$look.pid"
{before}
. "{self.dir}/vms/$vm.sh"
exec qemu-system-x86_64 -nodefaults -accel tcg,tb-size=32 -display none -m "${{bytes}}B$more_memory" \\
  -qmp "unix:$look.mon,server=on,wait=off" -qmp "unix:$look.events,server=on,wait=off" \\
  -chardev "socket,id=tty,path=$look.tty,server=on,wait=off,logfile=$look.out" -serial chardev:tty "$@"
""")
        os.chmod(path + ".new", 0o755)
        os.rename(path + ".new", path)

    def linux(self, settings=""):
        """Options that boot init.c under this machine's kernel."""
        kernels = sorted(glob.glob("/boot/vmlinuz-*"))
        if not kernels:
            raise SetupFailed("no kernel in /boot")
        image = self.dir + "/initramfs"
        if not os.path.exists(image):
            root = self.dir + "/root"
            os.mkdir(root)
            subprocess.run(
                ["gcc", "-static", "-O2", "-w", "-o", root + "/init", HERE + "/init.c", "-lpthread"], check=True
            )
            listed = subprocess.run(
                [
                    "/sbin/modprobe",
                    "-aD",
                    "-S",
                    kernels[-1].split("vmlinuz-")[1],
                    "virtio_pci",
                    "virtio_blk",
                    "virtio_net",
                    "virtio_balloon",
                    "virtio_mem",
                ],
                capture_output=True,
                text=True,
            ).stdout
            for i, module in enumerate(
                dict.fromkeys(line.split()[1] for line in listed.splitlines() if line.startswith("insmod"))
            ):
                shutil.copy(module, "%s/m%d" % (root, i))
            subprocess.run("ls | cpio -o -H newc --quiet >../initramfs", shell=True, cwd=root, check=True)
        return "-kernel %s -initrd %s -append 'console=null quiet mitigations=off %s'" % (kernels[-1], image, settings)

    def define(self, vm, host, mib=64, options="", more_memory="", **columns):
        self.vms[vm] = {"vm": vm, "host": host, "memory_gib": mib / 1024, "vcpus": 1, **columns, "_mib": mib}
        with open("%s/vms/%s.sh" % (self.dir, vm), "w") as f:
            f.write('more_memory=%s\nset -- %s "$@"\n' % (more_memory, options))

    def boot(self, vm, host=None, folder=None, name=None):
        host = host or self.vms[vm]["host"]
        folder = folder or "%s/%s" % (self.dir, host)
        monitors = []
        for kind in ("qmp", "fence"):
            monitors += [
                "-chardev",
                "socket,id=waves-%s,path=%s/%s.%s,server=on,wait=off" % (kind, folder, name or vm, kind),
                "-mon",
                "chardev=waves-%s,mode=control" % kind,
            ]
        p = self.spawn("boot-" + vm, ["%s/start-%s" % (self.dir, host), vm, str(self.vms[vm]["_mib"] << 20), *monitors])
        qemu = Qemu(self, host, vm, p.pid)
        need(lambda: qemu.state() == "running", 30, "QEMU of %s: %s" % (vm, self.dir))
        return qemu

    def qemus(self, vm="*", host="*"):
        found = []
        for path in sorted(glob.glob("%s/look/%s.%s.*.pid" % (self.dir, host, vm)), key=os.path.getmtime):
            h, v, pid, _ = os.path.basename(path).split(".")
            try:
                words = open("/proc/%s/cmdline" % pid).read()  # The id may since have gone to another process.
                if path[:-3] + "mon" in words or "%s/start-%s\0%s\0" % (self.dir, h, v) in words:
                    found.append(Qemu(self, h, v, int(pid)))
            except OSError:
                pass
        return found

    def spawn(self, name, command):
        log = open("%s/logs/%s" % (self.dir, name), "a")
        p = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        self.children.append(p)
        self.running[name] = p
        return p

    def log(self, name):
        return open("%s/logs/%s" % (self.dir, name), errors="replace").read()

    def write_site(self):
        with open(self.site + "/site.yaml", "w") as f:
            f.write(f"""links:
  - {{name: link, between: [hall-a, hall-b], gbps: {self.gbps}}}
migration_share: 0.7
rack_uplink_gbps: 10
stream_gbps: {self.stream_gbps}
max_downtime_ms: {self.pause_ms}
max_throttle_pct: 99
max_split_s: 600
vcpus_per_core: 4
evacuate: {{from: hall-a, to: hall-b, within: 1h}}
""")
        with open(self.site + "/hosts.csv", "w") as f:
            f.write("host,hall,rack,memory_gib,cores,migration_gbps\n")
            f.writelines("%s,%s,rack-%s,8,8,10\n" % (h, hall, h) for h, hall in self.hosts.items())
        columns = list(dict.fromkeys(c for row in self.vms.values() for c in row if c[0] != "_"))
        with open(self.site + "/vms.csv", "w") as f:
            f.write(",".join(columns) + "\n")
            f.writelines(",".join(str(row.get(c, "")) for c in columns) + "\n" for row in self.vms.values())

    def up(self):
        self.write_site()
        json.dump(
            {
                "credentials": "credentials",
                "schedulers": [
                    {
                        "id": s,
                        **{k: "%s:%d" % (self.ip, 22400 + 10 * i + j) for j, k in enumerate(("raft", "agent", "api"))},
                    }
                    for i, s in enumerate(self.ids)
                ],
            },
            open(self.cluster, "w"),
        )
        made = self.waves("certs", "--site", self.site, "operator:test")
        if made.returncode:
            raise SetupFailed(made.stdout)
        self.tls = ssl.create_default_context(cafile=self.dir + "/credentials/ca.pem")
        self.tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self.tls.load_cert_chain(self.dir + "/credentials/operator/test.pem")
        for s in self.ids:
            self.scheduler(s)
        for host in self.hosts:
            self.agent(host)
        need(lambda: self.get("status"), 90, "a leader", 0.5)

    def survey(self):
        need(
            lambda: all(
                any("agent_joined" in line and h in line for s in self.ids for line in self.log(s).splitlines())
                for h in self.hosts
            ),
            60,
            "the agents",
        )
        return self.waves("survey", self.site, "--for", "1s")

    def scheduler(self, s):
        return self.spawn(
            s,
            [
                WAVES,
                "scheduler",
                "--id",
                s,
                "--cluster",
                self.cluster,
                "--data",
                "%s/data-%s" % (self.dir, s),
                "--runtime",
                "%s/run-%s" % (self.dir, s),
            ],
        )

    def agent(self, host, folder=None, port=None):
        port = port or 22500 + list(self.hosts).index(host)
        uri = "qemu:%s?start=%s/start-%s&only=%s/look/%s." % (
            folder or self.dir + "/" + host,
            self.dir,
            host,
            self.dir,
            host,
        )
        return self.spawn(
            host,
            [
                WAVES,
                "agent",
                "--host",
                host,
                "--cluster",
                self.cluster,
                "--hypervisor",
                uri,
                "--listen",
                "%s:%d" % (self.ip, port),
                "--sflow",
                "%s:%d" % (self.ip, port + 100),
            ],
        )

    def kill(self, name, how=signal.SIGKILL):
        self.running[name].send_signal(how)
        if how in (signal.SIGKILL, signal.SIGTERM):
            self.running[name].wait()

    def waves(self, *words, timeout=90):
        return subprocess.run(
            [WAVES, *words, "--cluster", self.cluster],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=timeout,
        )

    def show(self, *words):
        done = self.waves(*words)
        say(
            "$ waves %s  (exit %d)\n        %s"
            % (" ".join(words), done.returncode, done.stdout.strip().replace("\n", "\n        "))
        )
        return done

    def get(self, path, body=None):
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls)
        )
        for i in range(len(self.ids)):
            request = urllib.request.Request(
                "https://%s:%d/v1/%s" % (self.ip, 22402 + 10 * i, path),
                body and json.dumps(body).encode(),
                {"Content-Type": "application/json"},
            )
            try:
                return json.load(opener.open(request, timeout=3))
            except (OSError, ValueError):
                pass

    def vm(self, name):
        return self.get("vm?name=" + urllib.parse.quote(name)) or {}

    def racks(self):
        return self.get("racks")

    def down(self):
        for p in self.children:
            if p.poll() is None:
                p.kill()
                p.wait()
        for qemu in self.qemus():
            os.kill(qemu.pid, signal.SIGKILL)
        if os.environ.get("KEEP"):
            print("kept", self.dir)
        else:
            time.sleep(0.3)
            shutil.rmtree(self.dir, ignore_errors=True)


def run(test, **settings):
    """Exits with what test(hall, control) returns, or with 2 if the set-up fails."""
    hall = Hall(**settings)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        status = test(hall, os.environ.get("CONTROL") == "1")
    except Exception:
        traceback.print_exc()
        status = 2
    finally:
        hall.down()
    sys.exit(status)


def ballast(h, mib=32):
    """Options that fill a guest's memory with noise, so that its copy takes time. It needs no system."""
    path = "%s/ballast-%d" % (h.dir, mib)
    if not os.path.exists(path):
        open(path, "wb").write(os.urandom(mib << 20))
    return "-device loader,file=%s,addr=0x1000000,force-raw=on" % path


def power_off(h, host):
    h.kill(host)
    for q in h.qemus(host=host):
        os.kill(q.pid, signal.SIGKILL)
    say(host, "has lost its power")


def end(q):
    q.qmp("quit")
    need(lambda: not alive(q.pid), 10, "the end of %s" % q)


def copying(h, vm):
    return need(lambda: (h.vm(vm).get("copy") or {}).get("sent_bytes"), 60, "the copy")


def rejoin(h, host):
    """Starts the host's agent, and waits until it has had time to clear up."""

    def joins():
        return sum("agent_joined" in line and host in line for s in h.ids for line in h.log(s).splitlines())

    before = joins()
    h.agent(host)
    need(lambda: joins() > before, 60, "the agent of " + host)
    time.sleep(6)
    print("".join("        %s\n" % line for line in h.log(host).splitlines()[-8:] if "vm=" in line), end="")


def rack(h, name):
    return next(r for r in h.racks() if name in (r.get("name"), r.get("rack")))
