#!/usr/bin/env python3
"""Runs two Ceph clusters on ctl until it is killed. /log/ceph/N gets the files that a client of cluster N needs."""
import concurrent.futures
import contextlib
import pathlib
import signal
import subprocess
import sys

sys.path.insert(0, '/opt/waves/bench')
from ceph_cluster import USER, CephCluster  # noqa: E402


class OnController(CephCluster):
    def make_machine(self, number):
        self.address = f'192.0.2.{10 + number}'
        subprocess.run(['ip', 'address', 'add', self.address + '/24', 'dev', 'hosts'], check=True)
        return []


def start(number):
    cluster = OnController(stack, pathlib.Path(f'/var/lib/ceph/{number}'), number)
    folder = pathlib.Path(f'/log/ceph/{number}')
    folder.mkdir(parents=True)
    (folder / 'ceph.conf').write_text(f'[global]\nmon_host = {cluster.address}\n[client.{USER}]\nkey = {cluster.key}\n')
    (folder / 'key').write_text(cluster.key)


with contextlib.ExitStack() as stack, concurrent.futures.ThreadPoolExecutor() as pool:
    list(pool.map(start, (1, 2)))
    pathlib.Path('/log/ceph/ready').touch()
    signal.pause()
