"""Lets the agents move a booked guest's local disks, which Nova would copy into empty images of its own."""
import json
import os
import pathlib
import stat
from typing import Any

import nova.conf
import nova.privsep.path
from nova.virt.libvirt import utils

from .offer import FOLDER, Offer


def make_folder_for_seeds() -> None:
    folder = pathlib.Path(nova.conf.CONF.instances_path, '.waves')
    folder.mkdir(mode=0o770, exist_ok=True)
    _share(folder)


def share_folder(instance: Any) -> None:
    _share(_folder(instance))


def mark(disk_info: str, offer: Offer) -> str:
    return json.dumps([disk | {'waves_destination': offer.destination()} for disk in json.loads(disk_info)])


def make_way(instance: Any, disk_info: str, host: str) -> None:
    """Removes the empty images that Nova has just made in a new folder, since an agent replaces no file."""
    for disk in json.loads(disk_info):
        if disk.get('waves_destination') == host:
            (_folder(instance) / os.path.basename(disk['path'])).unlink()
            share_folder(instance)


def make_readable(instance: Any) -> None:
    """Gives an agent's copies the mode of Nova's own images, which Nova reads while QEMU owns them."""
    for image in _folder(instance).glob('disk*'):
        if not os.access(image, os.R_OK):
            nova.privsep.path.chmod(str(image), 0o644)


def _folder(instance: Any) -> pathlib.Path:
    return pathlib.Path(utils.get_instance_path(instance))


def _share(folder: pathlib.Path) -> None:
    os.chown(folder, -1, FOLDER.stat().st_gid)
    folder.chmod(folder.stat().st_mode | stat.S_IRWXG)
