"""The files that the driver shares with the host's agent. The agent's class Offer describes them."""
import contextlib
import dataclasses
import fcntl
import json
import os
import pathlib
from typing import IO, Any

from nova.objects.base import NovaObject
from oslo_utils import strutils

FOLDER = pathlib.Path('/var/lib/waves-offers')
# The schedulers' requests have ids that begin so, and Nova passes a request's id on to the source.
REQUEST_MARK = 'req-77617665-7300-'
MOST_FAILURE_CHARS = 300


def is_from_waves(context: Any) -> bool:
    return bool(context.global_id.startswith(REQUEST_MARK))


def announce() -> IO[str]:
    """Takes the lock without which the agent notes no booking. It is held while the file is open."""
    file = open(FOLDER / '.driver', 'w')
    os.fchmod(file.fileno(), 0o640)
    fcntl.lockf(file, fcntl.LOCK_EX)
    return file


@dataclasses.dataclass(frozen=True)
class Offer:
    """One domain's folder."""
    domain: str

    @staticmethod
    def unfinished() -> list['Offer']:
        return [Offer(path.parent.name) for path in FOLDER.glob('*/migration')]

    @staticmethod
    def withdrawn_unoffered() -> set['Offer']:
        """Those whose bookings have been withdrawn, and that Nova's request has not reached."""
        offers = {Offer(path.parent.name) for path in FOLDER.glob('*/unwanted')}
        return {offer for offer in offers if not (offer.is_under_way() or offer._path('closed').exists())}

    def is_booked(self) -> bool:
        return self._path('booking').exists()

    def is_named_by(self, context: Any) -> bool:
        """Whether the booking is the one whose number ends that request's id."""
        return self._read('booking').get('id') == int(context.global_id.removeprefix(REQUEST_MARK).replace('-', ''), 16)

    def awaits(self, context: Any) -> bool:
        """Whether that request's booking stands, and has had no offer."""
        return self.is_named_by(context) and not (
            self.is_unwanted() or self.is_under_way() or self._path('closed').exists())

    def draft(self, xml: str, migration: dict[str, Any]) -> None:
        """Saves the offer, and then all that a restarted nova-compute needs to end the migration."""
        self._write('draft', xml)
        self._write('migration', json.dumps(migration))

    def open(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            self._rename('draft', 'open')

    def is_draft(self) -> bool:
        return self._path('draft').exists()

    def discard(self) -> None:
        """Ends a draft as if it had never been made, so that the leader asks Nova what went wrong."""
        self._path('migration').unlink(missing_ok=True)

    def migration(self) -> dict[str, Any]:
        return self._read('migration')

    def migration_id(self) -> int | None:
        """The number of Nova's record of the migration that is offered, if any."""
        saved = self.migration()
        return NovaObject.obj_from_primitive(saved['data']).migration.id if saved else None

    def is_under_way(self) -> bool:
        return self._path('migration').exists()

    def ask_back(self) -> None:
        """It takes effect once no attempt holds the offer. An attempt that commits meanwhile wins."""
        with contextlib.suppress(FileExistsError):
            self._path('unwanted').touch(exist_ok=False)

    def is_unwanted(self) -> bool:
        return self._path('unwanted').exists()

    def withdraw(self) -> bool:
        """Returns whether no attempt can commit any more."""
        with contextlib.suppress(FileNotFoundError):
            self._rename('open', 'withdrawn')
        return self._path('withdrawn').exists()

    def is_forgotten(self) -> bool:
        return self._path('forgotten').exists()

    def mark_landed(self) -> None:
        for taken in (FOLDER / self.domain).glob('taken-*'):
            self._rename(taken.name, 'landed')

    def has_landed(self) -> bool:
        return self._path('landed').exists()

    def tell_failure(self, failure: Exception) -> None:
        """The leader shows it in its status. The error of a remote call has a traceback after its first line."""
        words = strutils.mask_password(f'{type(failure).__name__}: {failure}'.splitlines()[0])
        with contextlib.suppress(OSError):
            self._write('failure', f'nova-compute has failed with {words[:MOST_FAILURE_CHARS]}')

    def close(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            self._rename('migration', 'closed')

    def _path(self, name: str) -> pathlib.Path:
        return FOLDER / self.domain / name

    def _read(self, name: str) -> dict[str, Any]:
        try:
            return dict(json.loads(self._path(name).read_bytes()))
        except FileNotFoundError:
            return {}

    def _write(self, name: str, text: str) -> None:
        with open(self._path('writing'), 'w', encoding='utf-8') as file:
            os.fchmod(file.fileno(), 0o640)
            file.write(text)
            file.flush()
            os.fsync(file.fileno())
        self._rename('writing', name)

    def _rename(self, old: str, new: str) -> None:
        self._path(old).rename(self._path(new))
        folder = os.open(FOLDER / self.domain, os.O_RDONLY)
        try:
            os.fsync(folder)
        finally:
            os.close(folder)
