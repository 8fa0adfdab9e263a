"""A lab's cloud with waves on it, and what can be seen of both from outside."""
import json
import pathlib
import re
import subprocess
import threading
import time

LAB = pathlib.Path(__file__).resolve().with_name('lab')
HALLS = {'c1': 'hall-a', 'c2': 'hall-a', 'c3': 'hall-b', 'c4': 'hall-b'}
SCHEDULERS = ('s0', 's1', 's2')
SITE = '/log/waves/site'
PATIENCE_S = 420
# What libvirt must say of a server that has this status in Nova.
STATES = {'ACTIVE': 'running', 'PAUSED': 'paused', 'SHUTOFF': 'shut off'}


class Wrong(Exception):
    pass


def require(holds, what):
    if not holds:
        raise Wrong(what)


def until(what, test, every=0.5, seconds=PATIENCE_S):
    end = time.monotonic() + seconds
    while not (result := test()):
        if time.monotonic() > end:
            raise Wrong(f'gave up on {what() if callable(what) else what}')
        time.sleep(every)
    return result


class Cluster:
    def __init__(self, run):
        self.run = run
        self.idle = {}  # The status of each server that is not meant to be ACTIVE.

    def command(self, host, *words):
        return [LAB, 'on', self.run, host, *map(str, words)]

    def on(self, host, *words, allowed=(0,)):
        done = subprocess.run(self.command(host, *words), capture_output=True, text=True)
        if done.returncode not in allowed:
            raise Wrong(f'{words} on {host} ended with {done.returncode}: {done.stdout}{done.stderr}')
        return done.stdout

    def cloud(self, *words):
        return json.loads(self.on('ctl', '/lab/cloud.py', *words) or 'null')

    def waves(self, *words, allowed=(0,)):
        return self.on('ctl', 'timeout', 3 * PATIENCE_S, '/lab/waves', *words, allowed=allowed)

    def proc(self, host):
        return pathlib.Path('/proc', (self.run / host / 'pid').read_text().strip())

    def has(self, setting):
        """Whether the lab was started with `local-disks`, or with `rbd-disks`."""
        return (self.proc('c1') / 'root/etc' / setting).exists()

    def start_waves(self, group, link_gbps):
        """The files name the halls and one declared group. All else comes from the cloud."""
        site = self.run / SITE[1:]
        site.mkdir(parents=True)
        (site.parent / 'cluster.json').write_text(json.dumps({'credentials': 'credentials', 'schedulers': [
            {'id': name} | {port: f'192.0.2.10:75{n}{k}' for k, port in enumerate(('raft', 'agent', 'api'))}
            for n, name in enumerate(SCHEDULERS)]}))
        (site / 'site.yaml').write_text(json.dumps({
            'links': [{'name': 'only', 'between': ['hall-a', 'hall-b'], 'gbps': link_gbps}], 'migration_share': 0.7,
            'rack_uplink_gbps': 1, 'stream_gbps': 1, 'max_downtime_ms': 5000, 'max_throttle_pct': 0,
            'max_split_s': 600, 'vcpus_per_core': 4, 'evacuate': {'from': 'hall-a', 'to': 'hall-b', 'within': '6h'}}))
        (site / 'hosts.csv').write_text('host,hall,rack,memory_gib,cores,migration_gbps\n' + ''.join(
            f'{host},{hall},rack-{host},8,8,1\n' for host, hall in HALLS.items()))
        servers = [self.cloud('server', vm) for vm in group]
        (site / 'vms.csv').write_text('vm,host,memory_gib,vcpus,affinity_group\n' + ''.join(
            f'{each["OS-EXT-SRV-ATTR:instance_name"]},{each["OS-EXT-SRV-ATTR:host"]},0.25,1,pair\n'
            for each in servers))
        self.waves('certs', '--site', SITE, 'operator:lab')
        self.on('ctl', '/lab/service', 'start', *SCHEDULERS)
        for host in HALLS:
            self.on(host, 'chown', 'waves', f'/log/waves/credentials/agent/{host}.pem')
            self.on(host, '/lab/service', 'start', 'agent')
        self.survey()

    def survey(self, domains=None):
        domains = domains or {each['OS-EXT-SRV-ATTR:instance_name'] for each in self.cloud('servers')}

        def knows_all():
            self.waves('survey', SITE, '--for', '2s', allowed=range(4))
            listed = self.waves('status', '--list', 'STAYING', allowed=range(4))
            return all(domain in listed for domain in domains)

        until('the survey', knows_all)

    def wipe(self):
        self.on('ctl', '/lab/service', 'kill', *SCHEDULERS)
        self.on('ctl', 'rm', '-r', '/var/lib/waves', '/run/waves')
        self.on('ctl', '/lab/service', 'start', *SCHEDULERS)

    def restart(self, host, service, *environment):
        self.on(host, '/lab/service', 'kill', service)
        self.on(host, 'env', *environment, '/lab/service', 'start', service)

    def signal(self, host, service, name):
        self.on(host, 'bash', '-c', f'kill -{name} -- -$(</run/{service}.lab)')

    def leader(self):
        return json.loads(self.waves('status', '--json', allowed=range(4)))['leader']

    def qemu_log(self, host, domain):
        return self.proc(host) / f'root/var/log/libvirt/qemu/{domain}.log'

    def boots(self, domain):
        """How often any host has started a QEMU for it, other than to receive it."""
        logs = (self.qemu_log(host, domain) for host in HALLS)
        text = ''.join(log.read_text() for log in logs if log.exists())
        return text.count('\n-name guest=') - text.count('\n-incoming ')

    def agreed(self):
        """Waits until every guest exists once, answers unless it is idle, and all the records agree. Returns them."""
        last = {}

        def agree():
            try:
                last.update(self.cloud('records'))
            except Wrong as wrong:  # A port or a domain can go between two calls.
                last['wrong'] = wrong
                return False
            last['wrong'] = [(vm, seen) for vm, seen in last['servers'].items() if seen != seen | {
                'status': self.idle.get(vm, 'ACTIVE'), 'task': None, 'placement': [seen['host']],
                'neutron': {seen['host']: 'ACTIVE'}, 'libvirt': {seen['host']: STATES[self.idle.get(vm, 'ACTIVE')]},
                'answers': vm not in self.idle}]
            last['wrong'] += [stray for stray in last['strays'].items() if stray[1]]
            last['wrong'] += [path for host in HALLS for path in self.offers(host).glob('[!.]*')]
            return not last['wrong']

        until(lambda: f'the records: {last["wrong"]}', agree, every=1)
        return last['servers']

    def offers(self, host):
        return self.proc(host) / 'root/var/lib/waves-offers'

    def logged(self, service, words):
        """Returns a test of whether that service has logged those words since now."""
        path = self.run / 'log' / f'{service}.log'
        start = path.stat().st_size

        def test():
            with open(path, 'rb') as log:
                log.seek(start)
                return words.encode() in log.read()

        return test

    def carried(self):
        """All the bytes that computes have sent each other, with their headers and acknowledgements."""
        def counters(host):
            return re.search(r' hosts:(.*)', (self.proc(host) / 'net/dev').read_text())[1].split()

        return sum(int(counters(host)[0]) for host in HALLS) - int(counters('ctl')[8])


class Meter(threading.Thread):
    """Samples the link, with the time before and after each reading, so that a late thread overstates nothing."""

    def __init__(self, cluster):
        super().__init__(daemon=True)
        self.cluster, self.samples, self.over = cluster, [], threading.Event()
        self.start()

    def run(self):
        while not self.over.wait(0.1):
            self.samples.append((time.monotonic(), self.cluster.carried(), time.monotonic()))

    def mbps(self):
        """Ends it, and returns the rate over about a second from each sample on."""
        self.over.set()
        self.join()
        return [(b - a) * 8e-6 / (end - start)
                for (start, a, _), (_, b, end) in zip(self.samples, self.samples[10:])]
