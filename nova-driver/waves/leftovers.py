"""Removes the folder that a failed migration has left at its destination.

Nova would delete whatever has the server's name. But hosts may share their folders, so by the time of a rollback that
can hold the disks of a guest which has since moved to a neighbour.
"""
import contextlib
import os
import pathlib
import shutil
from typing import Any

from .disks import folder_of
from .records import host_of, later_destinations

MARK = 'waves-made-for-'


def take_over(context: Any, uuid: str, migrate_data: Any, empty_images: list[str]) -> None:
    """Marks the folder that Nova has just prepared, and removes those images, since an agent replaces no file.

    No other live migration uses a folder that exists. But one may have made it anew while this preparation stalled.
    """
    folder = os.open(folder_of(uuid), os.O_RDONLY)
    try:
        if 'migration' in migrate_data:  # A source of an earlier release does not say.
            if _has_moved_on(context, migrate_data.migration):
                return
            os.close(os.open(MARK + migrate_data.migration.uuid, os.O_CREAT | os.O_WRONLY, 0o644, dir_fd=folder))
        for name in empty_images:
            with contextlib.suppress(FileNotFoundError):  # Nova makes none on a backing file that it could not fetch.
                os.unlink(name, dir_fd=folder)
    finally:
        os.close(folder)


def unmark(uuid: str) -> None:
    """Any other arrival uses the folder as it finds it."""
    for path in folder_of(uuid).glob(MARK + '*'):
        path.unlink(missing_ok=True)


def remove(context: Any, migration: Any) -> None:
    def is_left_over(folder: pathlib.Path) -> bool:
        return (folder / (MARK + migration.uuid)).exists() or folder.exists() and not _has_moved_on(context, migration)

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


def _has_moved_on(context: Any, migration: Any) -> bool:
    return (host_of(context, migration.instance_uuid) not in (migration.source_compute, None)
            or bool(later_destinations(context, migration)))
