"""Lets the agents move a booked guest's local disks, which Nova would copy into empty images of its own."""
import contextlib
import json
import os
import pathlib
import stat
from collections.abc import Iterator
from typing import Any

import nova.conf
import nova.exception
import nova.privsep.path
import nova.virt.libvirt.utils

from .offer import FOLDER


def share_all(uuids: list[str]) -> None:
    folder_of('.waves').mkdir(mode=0o770, exist_ok=True)
    for name in ['.waves', *uuids]:
        share(name)


def share(name: str) -> None:
    """Lets the agent write a folder. Where that fails, the agent says so if it ever needs to."""
    with contextlib.suppress(OSError):
        os.chown(folder_of(name), -1, FOLDER.stat().st_gid)
        folder_of(name).chmod(folder_of(name).stat().st_mode | stat.S_IRWXG)


def mark(disk_info: str, destination: str | None) -> str:
    return json.dumps([disk | {'waves_destination': destination} for disk in json.loads(disk_info)])


def marked_for(host: str, disk_info: str | None) -> list[str]:
    """The names of the images that an agent brings to that host."""
    return [os.path.basename(disk['path']) for disk in json.loads(disk_info or '[]')
            if disk.get('waves_destination') == host]


def make_readable(uuid: str) -> None:
    """Gives an agent's copies the mode of Nova's own images, which Nova reads while QEMU owns them."""
    for image in folder_of(uuid).glob('disk*'):
        if not os.access(image, os.R_OK):
            with contextlib.suppress(nova.exception.FileNotFound):  # An abort takes the copy away.
                nova.privsep.path.chmod(str(image), 0o644)


def remove_unless_needed(remove: Any, cached: str, *args: Any, **kwargs: Any) -> None:
    """Nova's cache would drop the backing file of an image that is set aside, as no server here has it."""
    if os.path.basename(cached) not in _backing_files_set_aside():
        remove(cached, *args, **kwargs)


def _backing_files_set_aside() -> Iterator[str]:
    for folder in folder_of('.waves').iterdir():
        if not folder.is_symlink():
            nova.privsep.path.chown(str(folder), gid=FOLDER.stat().st_gid)
        for image in folder.glob('aside-*[0-9+]'):
            with contextlib.suppress(nova.exception.DiskNotFound, nova.exception.InvalidDiskInfo):  # Or it is raw.
                yield nova.virt.libvirt.utils.get_disk_backing_file(str(image), format='qcow2')


def folder_of(name: str) -> pathlib.Path:
    return pathlib.Path(nova.conf.CONF.instances_path, name)
