"""Tells the host's agent how Nova keeps instances' disks, so that no guest comes here that Nova could not start.

Nova defines a guest anew at each start, from this host's settings. It takes any two hosts with images_type = rbd for
sharing storage, and any file for qcow2 if images_type says so. The agent's class NovaStorage reads the file.
"""
import json
from typing import Any

import nova.conf
from nova.storage import rbd_utils

from .offer import FOLDER

FILE = FOLDER / '.pool'


class Pool:
    def __init__(self, backend: Any) -> None:
        """The settings may have changed since nova-compute last ran. Ceph is not asked yet, since it may be down."""
        conf, kind = nova.conf.CONF, backend.__name__.lower()
        self._told = {'images_type': kind, 'instances_path': conf.instances_path, 'fsid': '',
                      'pool': conf.libvirt.images_rbd_pool if kind == 'rbd' else '',
                      'volume_group': conf.libvirt.images_volume_group if kind == 'lvm' else ''}
        _write(self._told)

    def tell_cluster(self) -> None:
        """Nova calls this whenever it has counted its resources, for which it has just reached Ceph itself."""
        if self._told['pool'] and not self._told['fsid']:
            told = self._told | {'fsid': rbd_utils.RBDDriver().get_fsid()}
            _write(told)
            self._told = told


def _write(told: dict[str, str]) -> None:
    draft = FILE.with_suffix('.draft')
    draft.write_text(json.dumps(told))
    draft.chmod(0o640)
    draft.rename(FILE)
