"""Two halls in two network namespaces, with real schedulers, agents and emulated guests, under bare QEMU or libvirt.

Each link is a veth pair that carries nothing but migration, so its counters are the wire. Hosts whose names begin
with a are in the first hall. Run it as root, from the root of a built checkout. It needs numpy and binutils.
"""

import atexit
import bisect
import http.client
import http.server
import json
import os
import queue
import re
import shlex
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse
import uuid

import numpy

WAVES = os.path.abspath("./waves")
CONTROL = os.environ.get("CONTROL") == "1"
MIB, PAGE = 1 << 20, 4096
BEGAN = time.time()

LIBVIRT_HOST = r"""#!/bin/bash
home=$1
if [ "$2" = mount ]; then
  mkdir -p "$home/run/libvirt/qemu/run"
  mount -t tmpfs tmpfs "$home/run/libvirt/qemu/run"
  exec unshare --map-user=65534 --map-group=65534 "$0" "$home" serve
fi
export HOME=$home XDG_CONFIG_HOME=$home/etc XDG_CACHE_HOME=$home/cache XDG_RUNTIME_DIR=$home/run
export XDG_DATA_HOME=$home/data PATH=$PATH:/usr/sbin
while read -r _; do libvirtd </dev/null & done
"""


def say(*words):
    print("%6.1f s " % (time.time() - BEGAN), *words, flush=True)


def verdict(code, words):
    say({0: "OK:", 1: "BUG:", 2: "SET-UP FAILED:"}[code], words)
    sys.exit(code)


def _unexpected(*error):
    sys.__excepthook__(*error)
    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = _unexpected
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def isolate():
    """Runs this program again as the first process of namespaces of its own, so that nothing outlives it."""
    if "RIG_IS_ISOLATED" not in os.environ:
        os.environ.update(RIG_IS_ISOLATED="1", WAVES_ALLOW_EMULATION="1", PYTHONDONTWRITEBYTECODE="1")
        os.execvp(
            "unshare",
            [
                "unshare",
                "--net",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                "sh",
                "-c",
                'mount -t tmpfs tmpfs /dev/shm && "$@"; exit $?',
                "-",
                sys.executable,
                *sys.argv,
            ],
        )
    sh("ip link set lo up")
    # JVMs name files there by their process ids, which other namespaces have too.
    sh("mkdir -p /tmp/hsperfdata_root && mount -t tmpfs tmpfs /tmp/hsperfdata_root")


def sh(line):
    subprocess.run(line, shell=True, check=True)


def spawn(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def until(test, seconds, step=0.1):
    end = time.time() + seconds
    while not (got := test()) and time.time() < end:
        time.sleep(step)
    return got


def need(test, seconds, what, step=0.1):
    return until(test, seconds, step) or verdict(2, "timed out waiting for " + what)


def send(pid, number):
    try:
        os.kill(pid, number)
    except ProcessLookupError:
        pass


def processes(test):
    """Those of this rig's own process namespace whose command line passes the test."""
    found = []
    for name in filter(str.isdigit, os.listdir("/proc")):
        try:
            if test(open("/proc/%s/cmdline" % name, errors="replace").read().replace("\0", " ")):
                found.append(int(name))
        except OSError:
            pass
    return found


class Copy:
    """One QEMU of a guest, seen through a monitor of the rig's own."""

    def __init__(self, link):
        self.link, self.replies, self.lock = link, queue.SimpleQueue(), threading.Lock()
        self.pid = struct.unpack("3i", link.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]
        self.events, self.running, self.ended, self.asked, self.born = [], False, False, 0, time.time()
        try:
            self.host = re.search(r"/host-(\w+)/", open("/proc/%d/cmdline" % self.pid).read())[1]
        except (OSError, TypeError):
            self.host = "?"
        spawn(self.listen)

    def listen(self):
        try:
            self.link.sendall(b'{"execute":"qmp_capabilities"}{"execute":"query-status"}')
            for said in map(json.loads, self.link.makefile("rb")):
                if "id" in said:
                    self.replies.put(said)
                elif said.get("event") in ("STOP", "RESUME"):
                    self.running = said["event"] == "RESUME"
                    stamp = said["timestamp"]
                    self.events.append((stamp["seconds"] + stamp["microseconds"] / 1e6, self.running))
                elif said.get("return", {}).get("running") and not self.running:
                    self.running = True
                    self.events.append((time.time(), True))
        except (OSError, ValueError):
            pass
        if self.running:
            self.events.append((time.time(), False))
        self.running, self.ended = False, True

    def call(self, command, wait_s=10, **arguments):
        """None if QEMU does not answer in time."""
        with self.lock:
            self.asked += 1
            try:
                self.link.sendall(json.dumps(dict(execute=command, arguments=arguments, id=self.asked)).encode())
                while (reply := self.replies.get(timeout=wait_s))["id"] != self.asked:
                    pass
            except (OSError, queue.Empty):
                return None
            return reply.get("return", reply)

    def ask(self, line, wait_s=10):
        return self.call("human-monitor-command", wait_s, **{"command-line": line})

    def counts(self, wait_s=10):
        """The guest's count of writes and of wrong pages."""
        text = self.ask("info registers", wait_s)
        return text and tuple(int(re.search(name + r"=(\w+)", text)[1], 16) for name in ("EBP", "EBX"))


_NOISE = {}


def noise(mib):
    if mib not in _NOISE:
        words = numpy.arange(MIB, mib * MIB, 4, dtype=numpy.uint32) * numpy.uint32(0x9E3779B1)
        words ^= words >> 15
        words *= numpy.uint32(0x85EBCA77)
        words &= 0x0FFF0F0F
        pages = words.reshape(-1, PAGE // 4)
        pages[::4] = 0
        _NOISE[mib] = pages
    return _NOISE[mib]


class Guest:
    def __init__(
        self, rig, name, host, mib=256, mb_s=4, hot_mib=32, backend="ram", options="", xml="", machine="pc", **columns
    ):
        self.rig, self.name, self.first_host, self.mib, self.mb_s, self.hot_mib = rig, name, host, mib, mb_s, hot_mib
        self.backend, self.options, self.more_xml, self.columns, self.copies = backend, options, xml, columns, []
        self.machine = machine
        self.rom, self.witness, self.own_stops = "%s/%s.rom" % (rig.dir, name), "%s/%s.w" % (rig.dir, name), []
        tick_s = 0.002 if mb_s > 50 else 0.01
        symbols = dict(
            TOP=mib * MIB,
            HOT=hot_mib * 256,
            TICK_NS=int(tick_s * 1e9),
            WRITES=max(1, round(mb_s * 1e6 / PAGE * tick_s)),
        )
        sh(
            "as --32 -o {0} {1}/guest.s {2} && objcopy -O binary -j .text {0}".format(
                self.rom,
                os.path.dirname(os.path.abspath(__file__)),
                " ".join("--defsym=%s=%d" % s for s in symbols.items()),
            )
        )
        self.server = socket.socket(socket.AF_UNIX)
        self.server.bind(self.witness), self.server.listen(8)
        spawn(self.serve)

    def serve(self):
        while True:
            self.copies.append(Copy(self.server.accept()[0]))

    def command(self, host):
        """A bare QEMU's. HOME in the backend and the options stands for a folder that is the host's alone."""
        kind, _, rest = self.backend.partition(",")
        return (
            "qemu-system-x86_64 -machine %s,memory-backend=ram -accel tcg,tb-size=16 -nodefaults -no-user-config "
            "-display none -m %dM -object memory-backend-%s,id=ram,size=%dM%s -bios %s "
            "-chardev socket,id=witness,path=%s -mon chardev=witness,mode=control %s"
            % (self.machine, self.mib, kind, self.mib, rest and "," + rest, self.rom, self.witness, self.options)
        ).replace("HOME", host.home + "/local")

    def xml(self):
        return """<domain type='qemu' xmlns:q='http://libvirt.org/schemas/domain/qemu/1.0'>
          <name>%s</name><uuid>%s</uuid>
          <memory unit='MiB'>%d</memory>%s
          <os><type arch='x86_64' machine='%s'>hvm</type><loader type='rom'>%s</loader></os>
          <features><acpi/><tcg><tb-cache unit='MiB'>16</tb-cache></tcg></features>
          <devices><controller type='usb' model='none'/><memballoon model='none'/>%s</devices>
          <q:commandline><q:arg value='-chardev'/><q:arg value='socket,id=witness,path=%s'/>
          <q:arg value='-mon'/><q:arg value='chardev=witness,mode=control'/></q:commandline></domain>""" % (
            self.name,
            uuid.uuid5(uuid.NAMESPACE_DNS, self.name),
            self.mib,
            self.more_xml,
            self.machine,
            self.rom,
            self.options,
            self.witness,
        )

    def live(self):
        return [copy for copy in self.copies if not copy.ended]

    def runner(self):
        return next((copy for copy in self.copies if copy.running), None)

    def host(self):
        return (copy := self.runner()) and copy.host

    def is_settled_in(self, hall):
        return len(self.live()) == 1 and (self.host() or "?")[0] == hall

    def pauses(self, since=0):
        """Each time for which no copy ran, as its start and its length, and the time for which two ran."""
        found, twice_s, running, last = [], 0, 0, None
        for at, runs in sorted(event for copy in self.copies for event in copy.events):
            if last and last >= since and running == 0 and not any(a <= last <= b for a, b in self.own_stops):
                found.append((last, at - last))
            twice_s += at - last if running > 1 else 0
            running, last = running + (1 if runs else -1), at
        return found, twice_s

    def check(self):
        """Compares every byte above the first MiB. Returns the pages that were found wrong, then and now."""
        copy, hot, began = self.runner(), self.hot_mib * 256, time.time()
        base = int(copy.ask("gpa2hva %d" % MIB).split()[-1], 16)
        with open("/proc/%d/mem" % copy.pid, "rb", buffering=0) as memory:

            def read(first, count):
                data = os.pread(memory.fileno(), count * PAGE, base + first * PAGE)
                return numpy.frombuffer(data, numpy.uint32).reshape(-1, PAGE // 4)

            copy.call("stop")
            (writes, seen), found = copy.counts(), read(0, hot)
            copy.call("cont")
            self.own_stops.append((began, time.time()))
            page = numpy.arange(hot, dtype=numpy.int64)
            last = writes - 1 - (writes - 1 - page) % hot
            wanted = noise(self.mib)[:hot].copy()
            wanted[:, 0] = wanted[:, -1] = numpy.where((last // hot + page) % 3 == 0, 0, last + 1)
            differs = (found != wanted).any(axis=1)
            differs[writes % hot] = False  # It may be half written.
            wrong = [int(n) for n in numpy.flatnonzero(differs)]
            self.samples = [(n, int(wanted[n, 0]), int(found[n, 0])) for n in wrong[:4]]
            for first in range(hot, len(noise(self.mib)), 8192):
                wanted = noise(self.mib)[first:first + 8192]
                wrong += [first + int(n) for n in numpy.flatnonzero((read(first, len(wanted)) != wanted).any(axis=1))]
        return seen, wrong


class Host:
    def __init__(self, rig, name, number):
        self.rig, self.name, self.port, self.home = rig, name, 7100 + number, "%s/host-%s" % (rig.dir, name)
        self.side, self.agent, self.machine = 1 if name[0] == "a" else 2, None, None
        self.folder, self.socket = self.home + "/run/waves", self.home + "/run/libvirt/libvirt-sock"
        self.waves, self.more = WAVES, ""
        os.makedirs(self.folder, 0o700), os.makedirs(self.home + "/local")
        if rig.driver == "libvirt":
            os.makedirs(self.home + "/etc/libvirt"), os.makedirs(self.home + "/etc/waves")
            open(self.home + "/etc/waves/libvirt-allowed", "w").write(rig.dir + "\ncommandline\n")
            open(self.home + "/etc/libvirt/libvirtd.conf", "w").write('host_uuid = "%s"\n' % uuid.uuid4())
            open(self.home + "/etc/libvirt/qemu.conf", "w").write(
                'stdio_handler = "file"\nsecurity_driver = "none"\nmax_core = 0\nshared_filesystems = ["%s"]\n'
                % rig.dir
            )
            self.machine = subprocess.Popen(
                ["unshare", "--map-root-user", "--mount", rig.dir + "/libvirt-host", self.home, "mount"],
                stdin=subprocess.PIPE,
                stdout=rig.log(name + "-libvirt"),
                stderr=subprocess.STDOUT,
                start_new_session=True,
            )
            self.start_daemon()

    def start_daemon(self):
        self.machine.stdin.write(b"\n"), self.machine.stdin.flush()

    def daemons(self):
        return [
            pid
            for pid in processes(lambda line: line.startswith("libvirtd"))
            if "HOME=%s\0" % self.home in open("/proc/%d/environ" % pid).read()
        ]

    def virsh(self, *words):
        return subprocess.run(
            ["virsh", "-q", "-c", "qemu+unix:///session?socket=" + self.socket, *words],
            text=True,
            capture_output=True,
            timeout=60,
            env=dict(os.environ, LIBVIRT_AUTOSTART="0", HOME=self.rig.dir),
        )

    def boot(self, guest):
        if self.machine:
            need(lambda: self.virsh("list").returncode == 0, 60, "libvirt")
            open(self.home + "/new.xml", "w").write(guest.xml())
            for words in ("define", self.home + "/new.xml"), ("start", guest.name):
                if (done := self.virsh(*words)).returncode:
                    verdict(2, done.stderr)
        else:
            monitors = "".join(
                " -chardev socket,id=waves-{0},path={1}/{2}.{0},server=on,wait=off -mon chardev=waves-{0},"
                "mode=control".format(kind, self.folder, guest.name)
                for kind in ("qmp", "fence")
            )
            process = subprocess.Popen(
                shlex.split(guest.command(self) + monitors), stdout=self.rig.log("qemu"), stderr=subprocess.STDOUT
            )
            spawn(process.wait)

    def start_agent(self):
        if self.machine:
            need(lambda: self.virsh("list").returncode == 0, 60, "libvirt")
            uri = "libvirt:%s?folder=%s" % (self.socket, self.folder)
        else:
            uri = "qemu:%s?start=%s/start" % (self.folder, self.home)
            with open(self.home + "/start.new", "w") as file:
                file.write(
                    "#!/bin/sh\nvm=$1\nshift 2\ncase $vm in\n%sesac\n"
                    % "".join('%s) exec %s "$@";;\n' % (each.name, each.command(self)) for each in self.rig.guests)
                )
            os.chmod(self.home + "/start.new", 0o700), os.rename(self.home + "/start.new", self.home + "/start")
        words = [
            self.waves,
            "agent",
            "--host",
            self.name,
            "--cluster",
            self.rig.cluster,
            "--listen",
            "0.0.0.0:%d" % self.port,
            "--hypervisor",
            "%s%s&only=%s/" % (uri, self.more, self.home),
            "--sflow",
            "127.0.0.1:%d" % self.port,
        ]
        for link in self.rig.links:
            words += ["--advertise", "%s=10.9.%d.%d:%d" % (link.name, link.number, self.side, self.port)]
        self.agent = subprocess.Popen(
            (self.rig.far if self.side == 2 else []) + words, stdout=self.rig.log(self.name), stderr=subprocess.STDOUT
        )

    def kill_agent(self):
        self.agent.kill(), self.agent.wait()

    def said(self):
        return open("%s/%s.log" % (self.rig.dir, self.name), errors="replace").read()


class Link:
    """A veth pair. With `exact`, its packets are not merged, so that its counters have every header."""

    def __init__(self, rig, number, gbps, mtu, exact):
        self.rig, self.number, self.name, self.gbps, self.mtu = rig, number, "l%d" % number, gbps, mtu
        self.readings, self.tenants, self.tenant_bytes_per_s = [], [0, 0], [0, 0]
        sh("ip link add {0} type veth peer name {0} netns {1}".format(self.name, rig.holder.pid))
        for side in 1, 2:
            self.run(
                side,
                "sysctl -qw net.ipv6.conf.{0}.disable_ipv6=1; ip addr add 10.9.{1}.{2}/24 dev {0} && "
                "ip link set {0} up mtu {3} {4}".format(self.name, number, side, mtu, "gso_max_segs 1" * exact),
            )

    def run(self, side, line):
        subprocess.run((self.rig.far if side == 2 else []) + ["sh", "-c", line], check=True)

    def counters(self):
        """Bytes outwards and inwards, with the 24 of each Ethernet frame that Linux does not count."""
        fields = re.search(r"\b%s:(.*)" % self.name, open("/proc/net/dev").read())[1].split()
        return int(fields[8]) + 24 * int(fields[9]), int(fields[0]) + 24 * int(fields[1])

    def drop(self, match="", sides=(1, 2), action="drop"):
        """Drops the packets that match as they arrive, so after they have crossed."""
        for side in sides:
            self.run(
                side,
                "nft 'add table ip {0}; add chain ip {0} in {{ type filter hook input priority 0; }}; "
                "add rule ip {0} in iifname {0} {1} {2}'".format(self.name, match, action),
            )

    def heal(self):
        for side in 1, 2:
            self.run(side, "nft 'add table ip {0}; delete table ip {0}'".format(self.name))

    def busiest(self, since=0, to=float("inf")):
        """The most bytes in a second, each way, timed so as never to read high."""
        rows = [row for row in self.readings if since <= row[0] and row[1] <= to]
        ends, most = [row[1] for row in rows], [0, 0]
        for row in rows:
            other = rows[max(0, bisect.bisect_right(ends, row[0] + 1) - 1)]
            most = [max(most[way], other[2][way] - row[2][way]) for way in (0, 1)]
        return most

    def budget(self):
        return self.gbps * 0.7e9 / 8


class Rig:
    def __init__(
        self,
        driver="qemu",
        hosts=("a1", "b1"),
        links=(2,),
        mtu=9000,
        exact=False,
        schedulers=1,
        port_gbps=100,
        **settings,
    ):
        self.dir, self.driver, self.port_gbps = tempfile.mkdtemp(prefix="ch"), driver, port_gbps
        self.guests, self.schedulers, self.count = [], {}, schedulers
        atexit.register(self.close)
        self.settings = (
            dict(
                migration_share=0.7,
                rack_uplink_gbps=400,
                stream_gbps=40,
                max_downtime_ms=300,
                max_throttle_pct=0,
                max_split_s=600,
                vcpus_per_core=4,
                evacuate={"from": "hall-a", "to": "hall-b", "within": "1h"},
            )
            | settings
        )
        self.holder = subprocess.Popen(["unshare", "--net", "sleep", "inf"])
        need(
            lambda: os.readlink("/proc/%d/ns/net" % self.holder.pid) != os.readlink("/proc/self/ns/net"),
            5,
            "a namespace",
        )
        self.far = ["nsenter", "--net=/proc/%d/ns/net" % self.holder.pid]
        self.control = Link(self, 0, 0, 1500, False)
        self.control.run(2, "ip link set lo up")
        self.links = [Link(self, n + 1, gbps, mtu, exact) for n, gbps in enumerate(links)]
        open(self.dir + "/libvirt-host", "w").write(LIBVIRT_HOST), os.chmod(self.dir + "/libvirt-host", 0o755)
        self.hosts = {name: Host(self, name, n) for n, name in enumerate(hosts)}
        self.cluster, self.site = self.dir + "/cluster.json", self.dir + "/site"
        json.dump(
            dict(
                credentials="credentials",
                schedulers=[
                    dict(
                        id="s%d" % i,
                        **{
                            kind: "10.9.0.1:%d" % (7000 + 10 * i + n) for n, kind in enumerate(("raft", "agent", "api"))
                        },
                    )
                    for i in range(schedulers)
                ],
            ),
            open(self.cluster, "w"),
        )
        self.waves("certs", "operator:admin", *["agent:" + name for name in hosts], check=True)
        self.tls = ssl.create_default_context(cafile=self.dir + "/credentials/ca.pem")
        self.tls.check_hostname = False
        self.tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self.tls.load_cert_chain(self.dir + "/credentials/operator/admin.pem")
        spawn(self.measure), spawn(self.export)
        for i in range(schedulers):
            self.start_scheduler(i)

    def measure(self):
        last = time.time()
        while True:
            for link in self.links:
                before = time.time()
                counters = link.counters()
                link.readings.append((before, time.time(), counters))
                link.tenants = [n + rate * (before - last) for n, rate in zip(link.tenants, link.tenant_bytes_per_s)]
            last = before
            time.sleep(0.005)

    def export(self):
        links = self.links

        class Page(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                text = ""
                for link in links:
                    out, back = link.counters()
                    figures = dict(
                        octets_total=out + link.tenants[0],
                        migration_octets_total=out,
                        in_octets_total=back + link.tenants[1],
                        in_migration_octets_total=back,
                        speed_bits_per_second=link.gbps * 1e9,
                    )
                    text += "".join('waves_link_%s{link="%s"} %d\n' % (k, link.name, v) for k, v in figures.items())
                try:
                    self.send_response(200), self.end_headers(), self.wfile.write(text.encode())
                except OSError:
                    pass

            def log_message(self, *_):
                pass

        http.server.HTTPServer(("127.0.0.1", 7099), Page).serve_forever()

    def log(self, name):
        return open("%s/%s.log" % (self.dir, name), "a")

    def start_scheduler(self, i):
        self.schedulers[i] = subprocess.Popen(
            [
                WAVES,
                "scheduler",
                "--id",
                "s%d" % i,
                "--cluster",
                self.cluster,
                "--data",
                "%s/data%d" % (self.dir, i),
                "--runtime",
                "%s/mark%d" % (self.dir, i),
                "--counters",
                "http://127.0.0.1:7099/",
            ],
            stdout=self.log("s%d" % i),
            stderr=subprocess.STDOUT,
        )

    def guest(self, name, host="a1", **options):
        guest = Guest(self, name, host, **options)
        self.guests.append(guest)
        self.hosts[host].boot(guest)
        return guest

    def write_site(self):
        os.makedirs(self.site, exist_ok=True)
        links = [
            dict(name=link.name, between=["hall-a", "hall-b"], gbps=link.gbps, mtu=link.mtu) for link in self.links
        ]
        json.dump(dict(links=links) | self.settings, open(self.site + "/site.yaml", "w"))
        open(self.site + "/hosts.csv", "w").write(
            "host,hall,rack,memory_gib,cores,migration_gbps\n"
            + "".join("%s,hall-%s,rack-%s,64,32,%s\n" % (name, name[0], name, self.port_gbps) for name in self.hosts)
        )
        more = sorted({column for guest in self.guests for column in guest.columns})
        rows = [["vm", "host", "memory_gib", "vcpus", "dirty_mb_s", "hot_gib", *more]]
        rows += [
            [
                g.name,
                g.host() or g.first_host,
                g.mib / 1024,
                1,
                g.mb_s,
                g.hot_mib / 1024,
                *(g.columns.get(column, "") for column in more),
            ]
            for g in self.guests
        ]
        open(self.site + "/vms.csv", "w").write("".join(",".join(map(str, row)) + "\n" for row in rows))

    def serve(self):
        """Starts the agents, waits until the guests have filled their memory, and gives the cluster the site."""
        for host in self.hosts.values():
            host.start_agent()
        for guest in self.guests:
            need(
                lambda: guest.runner()
                and (guest.runner().counts() or (0, 1))[1] == 0
                and guest.runner().counts()[0] > 0,
                90,
                guest.name + " to fill its memory",
            )
        need(lambda: all("connected scheduler" in host.said() for host in self.hosts.values()), 60, "the agents")
        self.write_site()
        self.waves("survey", self.site, "--for", "2s")

    def waves(self, *words, check=False):
        done = subprocess.run([WAVES, *words, "--cluster", self.cluster], capture_output=True, text=True, timeout=120)
        done.text = (done.stdout + done.stderr).strip()
        print("$", *words, "\n" + done.text, file=self.log("commands"))
        if check and done.returncode:
            verdict(2, "waves %s: %s" % (words[0], done.text))
        return done

    def get(self, path):
        for i in range(self.count):
            try:
                link = http.client.HTTPSConnection("10.9.0.1", 7002 + 10 * i, context=self.tls, timeout=3)
                link.request("GET", path)
                if (answer := link.getresponse()).status == 200:
                    return json.load(answer)
            except (OSError, http.client.HTTPException):
                pass
        return {}

    def vm(self, name):
        got = self.get("/v1/vm?name=" + urllib.parse.quote(name))
        return got["vm"] if isinstance(got.get("vm"), dict) else got

    def events(self, kind):
        return [
            line.strip()
            for i in range(self.count)
            for line in open("%s/s%d.log" % (self.dir, i))
            if re.search(r"event=(%s)\b" % kind, line)
        ]

    def channels(self):
        """Of each attempt so far."""
        return [
            int(n) for host in self.hosts.values() for n in re.findall(r"sending vm=[^(].* channels=(\d+)", host.said())
        ]

    def close(self):
        for pid in processes(lambda line: self.dir in line or line.startswith("libvirtd")):
            send(pid, signal.SIGKILL)
        time.sleep(0.3)
        if os.environ.get("KEEP"):
            print("kept", self.dir, file=sys.stderr)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)
