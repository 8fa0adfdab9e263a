"""Removes the folder that a failed migration has left at its destination.

Nova would delete whatever has the server's name. But hosts may share their folders, so by the time of a rollback that
can hold the disks of a guest which has since moved to a neighbour.
"""
import pathlib
import shutil
from collections.abc import Callable
from typing import Any

from .disks import folder_of

MARK = 'waves-made-for-'


def mark(migration: Any) -> None:
    """No other live migration takes over a folder that exists."""
    (folder_of(migration.instance_uuid) / (MARK + migration.uuid)).touch()


def unmark(uuid: str) -> None:
    """Any other arrival does."""
    for path in folder_of(uuid).glob(MARK + '*'):
        path.unlink(missing_ok=True)


def remove(migration: Any, has_moved_on: Callable[[], bool]) -> None:
    def is_left_over(folder: pathlib.Path) -> bool:
        return (folder / (MARK + migration.uuid)).exists() or folder.exists() and not has_moved_on()

    named = folder_of(migration.instance_uuid)
    if not is_left_over(named):
        return
    # No lock reaches the neighbours, so it looks again once none of them can get at the folder.
    taken = named.rename(f'{named}_{migration.uuid}')
    try:
        if is_left_over(taken):
            shutil.rmtree(taken)
    finally:
        if taken.exists():
            taken.rename(named)
