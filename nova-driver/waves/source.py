"""Sees each live migration from its arrival at the source to its offer or its end.

Nova may keep a request in a queue or a preparation for any time. Its booking may end meanwhile, and after a reset of
its state the server may even be moved by another.
"""
import contextlib
import threading
import time
from typing import Any

from nova import exception, objects, utils
from nova.compute import task_states
from oslo_log import log
from oslo_messaging import MessagingTimeout

from .hooks import around, peer
from .offer import Offer, is_from_waves
from .records import FAILED, later_migrations, repeat, set_migrating

LOG = log.getLogger(__name__)
POLL_S = 0.2


class Source:
    def __init__(self, manager: Any) -> None:
        self._manager = manager
        self._preparing = threading.local()
        around(manager, 'live_migration', self._enqueue)
        around(manager, '_do_live_migration', self._prepare)
        around(manager, '_rollback_live_migration', self._roll_back)
        around(manager, '_rollback_volume_bdms', _roll_back_volumes)
        around(manager, '_reset_live_migration', self._reset)
        around(manager, 'live_migration_abort', _abort)

    def booked_destination(self) -> str | None:
        """That of the migration which this thread prepares, if waves has asked for it."""
        return getattr(self._preparing, 'destination', None)

    def may_go_on(self, context: Any, instance: Any, migration: Any) -> bool:
        """A request of waves needs its own booking, and the server's task, which a restart may have cleared."""
        if not is_from_waves(context):
            return not Offer(instance.name).is_under_way()
        if not Offer(instance.name).awaits(context) or self._is_superseded(context, instance, migration):
            return False
        try:
            set_migrating(objects.Instance.get_by_uuid(context, instance.uuid, expected_attrs=[]))
        except (exception.UnexpectedTaskStateError, exception.InstanceNotFound):
            return False
        return True

    def _enqueue(self, enqueue: Any, context: Any, dest: str, instance: Any, block_migration: Any, migration: Any,
                 migrate_data: Any) -> None:
        try:
            enqueue(context, dest, instance, block_migration, migration, migrate_data)
        except Exception:
            self._end_record(context, instance, migration)
            raise
        _, future = self._manager._waiting_live_migrations.get(instance.uuid, (None, None))
        if future and is_from_waves(context):
            utils.spawn(self._watch_queue, context, instance, migration, migrate_data, future)

    def _watch_queue(self, context: Any, instance: Any, migration: Any, migrate_data: Any, future: Any) -> None:
        """Takes the request out of Nova's queue if its booking ends first."""
        while not (future.running() or future.done()):
            if not Offer(instance.name).awaits(context) and future.cancel():
                try:
                    self._cancel_unprepared(context, instance, migration, migrate_data)
                finally:
                    self._end_record(context, instance, migration)
            time.sleep(POLL_S)

    def _prepare(self, prepare: Any, context: Any, dest: str, instance: Any, block_migration: Any, migration: Any,
                 migrate_data: Any) -> None:
        self._preparing.destination = dest if is_from_waves(context) else None
        try:
            if self.may_go_on(context, instance, migration):
                migrate_data.migration = migration  # Nova would tell the destination only in a rollback.
                prepare(context, dest, instance, block_migration, migration, migrate_data)
            else:
                self._cancel_unprepared(context, instance, migration, migrate_data)
        except Exception:
            self._end_record(context, instance, migration)
            raise

    def _cancel_unprepared(self, context: Any, instance: Any, migration: Any, migrate_data: Any) -> None:
        """Undoes the conductor's work. Nova's rollback would also take away volumes that it never attached anew."""
        manager = self._manager
        if manager._waiting_live_migrations.get(instance.uuid, (None,))[0] is migration:
            del manager._waiting_live_migrations[instance.uuid]
        if self._is_superseded(context, instance, migration):
            return self._drop(context, instance, migration)
        LOG.info('waves: migration %s is no longer wanted', migration.uuid, instance=instance)
        manager._revert_allocation(context, instance, migration)
        manager.network_api.setup_networks_on_host(context, instance, host=migration.dest_compute, teardown=True)
        self._drop_claim(context, instance, migration.dest_compute, migrate_data)
        instance.drop_migration_context()
        with contextlib.suppress(exception.UnexpectedTaskStateError):
            instance.task_state = None
            instance.save(expected_task_state=[task_states.MIGRATING])
        manager._set_migration_status(migration, 'cancelled')

    def _roll_back(self, roll_back: Any, context: Any, instance: Any, dest: str, migrate_data: Any,
                   migration_status: str = 'failed', **kwargs: Any) -> None:
        if self._is_superseded(context, instance, migrate_data.migration):
            return self._drop(context, instance, migrate_data.migration)
        self._drop_claim(context, instance, dest, migrate_data)
        try:
            roll_back(context, instance, dest, migrate_data, migration_status, **kwargs)
        except exception.UnexpectedTaskStateError:
            # Only its last step has failed, as the task was cleared already. Nova would put the server in ERROR.
            self._manager._set_migration_status(migrate_data.migration, migration_status)
        cleans_up, _ = self._manager._live_migration_cleanup_flags(migrate_data)
        if not cleans_up and (is_from_waves(context) or Offer(instance.name).is_under_way()):
            peer(self._manager, context, dest).cast(context, 'waves_unplug', instance=instance, data=migrate_data)

    def _drop_claim(self, context: Any, instance: Any, dest: str, migrate_data: Any) -> None:
        """Takes over the one step of Nova's rollback that fails without the destination, which may be gone for good.

        A destination frees the claim of an ended migration by itself, whenever it counts its resources.
        """
        if 'src_supports_numa_live_migration' in migrate_data and migrate_data.src_supports_numa_live_migration:
            with contextlib.suppress(MessagingTimeout):
                self._manager.compute_rpcapi.drop_move_claim_at_destination(context, instance, dest)
            migrate_data.src_supports_numa_live_migration = False

    def _is_superseded(self, context: Any, instance: Any, migration: Any) -> bool:
        """Whether what the server has elsewhere may now belong to another move."""
        if offered := Offer(instance.name).migration_id():
            return bool(offered != migration.id)
        try:
            host = objects.Instance.get_by_uuid(context, instance.uuid, expected_attrs=[]).host
        except exception.InstanceNotFound:
            return False
        return host != self._manager.host or any(
            later.status not in FAILED for later in later_migrations(context, migration))

    def _drop(self, context: Any, instance: Any, migration: Any) -> None:
        """Ends a superseded migration, and touches only what is in its own name."""
        LOG.warning('waves: migration %s is superseded, and is not rolled back', migration.uuid, instance=instance)
        self._manager._delete_allocation_after_move(context, instance, migration)
        self._manager._set_migration_status(migration, 'cancelled')

    def _end_record(self, context: Any, instance: Any, migration: Any) -> None:
        """The leader mends nothing while the record says that the source is at work, so no failure may leave it so."""
        def end(context: Any) -> None:
            with contextlib.suppress(exception.MigrationNotFound):
                record = objects.Migration.get_by_id(context, migration.id)
                if record.status in ('accepted', 'queued', 'preparing', 'running'):
                    self._manager._set_migration_status(record, 'error')

        if is_from_waves(context) and Offer(instance.name).migration_id() != migration.id:
            utils.spawn(repeat, end, instance.uuid)

    def _reset(self, reset: Any, context: Any, instance: Any) -> None:
        """At its start Nova would fail an offered migration, and leave open the records of those that had not begun."""
        offer = Offer(instance.name)
        if offer.is_under_way():
            return
        if offer.is_booked():
            wanted = {'instance_uuid': instance.uuid, 'status': ['queued', 'preparing']}
            for migration in objects.MigrationList.get_by_filters(context, wanted):
                self._manager._set_migration_status(migration, 'error')
        reset(context, instance)


def _abort(abort: Any, context: Any, instance: Any, migration_id: Any) -> None:
    """A new leader can only guess which migration is its own, so its abort ends just the booking that it names."""
    if not is_from_waves(context):
        abort(context, instance, migration_id)
    elif Offer(instance.name).is_named_by(context):
        Offer(instance.name).ask_back()


def _roll_back_volumes(roll_back: Any, context: Any, volumes: Any, originals: Any, instance: Any) -> None:
    """If Cinder refuses, as it does a repeat with no token, Nova would keep the destination's connection for a boot."""
    roll_back(context, volumes, originals, instance)
    at_source = {original.volume_id: original for original in originals if original.is_volume}
    for volume in volumes:
        original = at_source[volume.volume_id]
        if original.attachment_id and volume.attachment_id != original.attachment_id:
            volume.attachment_id, volume.connection_info = original.attachment_id, original.connection_info
            volume.save()
