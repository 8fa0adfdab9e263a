"""Tells the host's agent where Nova keeps instances' disks, so that no guest comes here whose disks are elsewhere.

Nova takes any two hosts with images_type = rbd for sharing storage, even if they use different Ceph clusters. The
agent's class SameNovaPool reads the file.
"""
import json

import nova.conf
from nova.storage import rbd_utils

from .offer import FOLDER

FILE = FOLDER / '.pool'


def forget() -> None:
    """The settings may have changed since nova-compute last ran."""
    FILE.unlink(missing_ok=True)


def tell() -> None:
    """Nova calls this whenever it has counted its resources, for which it has just reached Ceph itself."""
    if FILE.exists():
        return
    settings = nova.conf.CONF.libvirt
    place = {'fsid': '', 'pool': ''}
    if settings.images_type == 'rbd':
        place = {'fsid': rbd_utils.RBDDriver().get_fsid(), 'pool': settings.images_rbd_pool}
    draft = FILE.with_suffix('.draft')
    draft.write_text(json.dumps(place))
    draft.chmod(0o640)
    draft.rename(FILE)
