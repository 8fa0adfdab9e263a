"""The parts of checks/nova in which a server has no domain, no image in Glance, or a disk in another format.

They need local disks. Each makes its own server and deletes it again, and c3 must have no other.
"""
import contextlib
import subprocess

from cluster import SITE, require, until

PARTS = ['failed-start', 'failed-reboot', 'raw-disk', 'deleted-image', 'flattened-disk', 'restore-cold',
         'failing-last-step']


class Server:
    def __init__(self, cluster, name):
        self.cluster, self.name = cluster, name
        shown = cluster.cloud('server', name)
        self.uuid, self.domain = shown['id'], shown['OS-EXT-SRV-ATTR:instance_name']

    def state(self):
        shown = self.cluster.cloud('server', self.name)
        return shown['status'], shown['OS-EXT-SRV-ATTR:host'], shown['OS-EXT-STS:task_state']

    def await_state(self, status, host):
        until(lambda: f'{self.name} being {status} on {host}, as it is {self.state()}',
              lambda: self.state() == (status, host, None), every=1)

    def await_reason(self, words):
        until(f'"{words}" among the reasons of {self.name}',
              lambda: words in self.cluster.waves('why', self.domain, allowed=range(4)), every=1)

    def disk(self, verb):
        """Writes a pattern on its disk, or requires it there."""
        self.cluster.on(self.state()[1], 'qemu-io', *(['-rU'] if verb == 'read' else []),
                        '-c', f'{verb} -P 7 8M 4M', f'/var/lib/nova/instances/{self.uuid}/disk')

    def stop(self):
        host = self.state()[1]
        self.cluster.cloud('stop', self.name)
        self.await_state('SHUTOFF', host)
        self.disk('write')
        until('waves seeing the stop',
              lambda: 'shut off' in self.cluster.waves('status', self.domain, allowed=range(4)))

    def move(self, host):
        status = self.state()[0]
        self.cluster.waves('move', self.domain, '--to', host)
        self.await_state(status, host)

    def start_on_its_data(self):
        host = self.state()[1]
        self.disk('read')
        self.cluster.cloud('start', self.name)
        self.await_state('ACTIVE', host)


@contextlib.contextmanager
def own_server(cluster, number, host='c3'):
    cluster.cloud('order', host, number, 'own-image')
    cluster.cloud('await_active', f'vm{number}')
    server = Server(cluster, f'vm{number}')
    until(f'waves knowing {server.name}', lambda: host in cluster.waves('status', server.domain, allowed=range(4)), 1)
    yield server
    cluster.cloud('delete', server.name)
    until('the deletion', lambda: server.name not in {each['name'] for each in cluster.cloud('servers')})


def lose_domain(cluster, server, action, status):
    """Nova undefines a domain before it starts it. The server must occupy its host until it is left on purpose."""
    cluster.on('c3', '/lab/service', 'kill', 'virtlogd')
    cluster.cloud(action, server.name)
    server.await_state(status, 'c3')
    cluster.on('c3', '/lab/service', 'start', 'virtlogd')
    require(not cluster.cloud('copies_of', server.name), 'the server still has a domain')
    cluster.waves('drain', '--host', 'c3')
    until('the reason of the drain', lambda: server.domain in cluster.waves('drains', allowed=range(4)), 1, 60)
    # Status 0 would call the host empty.
    cluster.on('ctl', 'timeout', 15, '/lab/waves', 'drain', '--host', 'c3', '--watch', allowed=(1, 3, 124))
    cluster.waves('leave', server.domain)
    cluster.waves('drain', '--host', 'c3', '--watch')
    cluster.waves('drain', '--end', 'c3')
    until('Nova enabling c3', lambda: all(each['status'] == 'enabled' for each in cluster.cloud('services')))


def failed_start(cluster):
    with own_server(cluster, 31) as server:
        server.stop()
        lose_domain(cluster, server, 'start', 'SHUTOFF')


def failed_reboot(cluster):
    with own_server(cluster, 32) as server:
        lose_domain(cluster, server, 'reboot', 'ERROR')


# Nova's own migration needs SSH, which the lab lacks. So this asks what the driver is asked when such a disk arrives.
IS_A_RAW_DISK_FLATTENED = """
import tempfile
from nova import conf, objects
objects.register_all()
from nova.virt.libvirt import imagebackend
from waves import glance
conf.CONF([], default_config_files=[])
with tempfile.NamedTemporaryFile() as raw:
    raw.truncate(1 << 20)
    image = imagebackend.Qcow2.__new__(imagebackend.Qcow2)
    image.path = raw.name
    print(glance._is_flattened(image))
"""


def raw_disk(cluster):
    """A raw disk may go only to a Nova that reads raw disks, whether its server runs or not."""
    def require_refusal():
        survey = cluster.waves('survey', SITE, '--for', '3s', allowed=range(4))
        require('read them as qcow2' in survey, f'the survey says: {survey}')
        cluster.waves('move', server.domain, '--to', 'c4', allowed=range(4))
        server.await_reason('read them as qcow2')
        cluster.waves('cancel', server.domain)
        until('the end of the move', lambda: server.state()[1:] == ('c1', None))

    require(cluster.on('c1', 'python3', '-c', IS_A_RAW_DISK_FLATTENED).strip() == 'False', 'a raw disk is flattened')
    cluster.restart('c1', 'nova-compute', 'OS_LIBVIRT__IMAGES_TYPE=flat')
    with own_server(cluster, 33, 'c1') as server:
        require_refusal()
        server.stop()
        require_refusal()
        cluster.restart('c4', 'nova-compute', 'OS_LIBVIRT__IMAGES_TYPE=flat')
        server.move('c4')
        server.start_on_its_data()
    for host in ('c1', 'c4'):
        cluster.restart(host, 'nova-compute')


def deleted_image(cluster):
    """A server whose image is gone is refused while it is shut off, and moves once it runs. The lab has no SSH."""
    with own_server(cluster, 34) as server:
        cluster.cloud('delete_image_of', server.name)
        server.stop()
        cluster.waves('move', server.domain, '--to', 'c4')
        server.await_reason('no longer in Glance')
        cluster.cloud('start', server.name)
        server.await_state('ACTIVE', 'c4')
        server.disk('read')


def flattened_disk(cluster):
    """A live move flattens the disk. The next move must not need its deleted image."""
    with own_server(cluster, 36) as server:
        server.move('c4')
        server.stop()
        cluster.cloud('delete_image_of', server.name)
        server.move('c1')
        server.start_on_its_data()


def restore_cold(cluster):
    """A shut-off server is soft-deleted and restored while an attempt holds its offer. Nova means it to run then."""
    cluster.restart('ctl', 'nova-api', 'OS_DEFAULT__RECLAIM_INSTANCE_INTERVAL=3600')
    with own_server(cluster, 37) as server:
        server.stop()
        offer = cluster.offers('c3') / server.domain
        freezer = subprocess.Popen(cluster.command('c3', 'bash', '-c', 'read && kill -STOP $(</run/agent.lab)'),
                                   stdin=subprocess.PIPE)
        with subprocess.Popen(cluster.command('ctl', '/lab/waves', 'move', server.domain, '--to', 'c4'),
                              stdout=subprocess.DEVNULL):
            until('the attempt', lambda: any(offer.glob('taken-*')), every=0.002)
            freezer.communicate(b'\n')
        cluster.cloud('delete', server.name)
        server.await_state('SOFT_DELETED', 'c3')
        cluster.cloud('restore', server.name)
        require(any(offer.glob('taken-*')), 'the attempt ended before the restore')
        cluster.signal('c3', 'agent', 'CONT')
        until('the restored server running on c4', lambda: cluster.cloud('copies_of', server.name) == {'c4': 'running'})
        server.await_state('ACTIVE', 'c4')
        server.disk('read')
        cluster.restart('ctl', 'nova-api')


def failing_last_step(cluster):
    """Status must say why Nova cannot define a server that has landed."""
    with own_server(cluster, 38) as server:
        server.stop()
        cluster.waves('move', server.domain, '--to', 'c4')
        until('the attempt', lambda: any((cluster.offers('c3') / server.domain).glob('taken-*')), every=0.002)
        cluster.on('c4', '/lab/service', 'kill', 'nova-compute')
        until('the reason', lambda: 'failed with MessagingTimeout' in cluster.waves('status', allowed=range(4)), 2)
        cluster.on('c4', '/lab/service', 'start', 'nova-compute')
        server.await_state('SHUTOFF', 'c4')
