"""Keeps orders that come late from harming a guest that has arrived, or from putting one on a host that is empty."""
import functools
from typing import Any

from nova import exception, objects, utils
from oslo_concurrency import lockutils
from oslo_log import log

from . import leftovers
from .hooks import around
from .ports import bind_anew
from .records import FAILED, host_of, later_destinations, migrations_of

LOG = log.getLogger(__name__)
# The reason that the leader gives a disabled service before it calls the host empty.
EMPTIED = 'Emptied by waves, which enables it again afterwards'
# What it adds to somebody else's reason instead.
ALSO_EMPTIED = ' (and emptied by waves)'
# Its own reason until then.
DRAINED = 'Drained by waves, which enables it again afterwards'
# The trait in Placement that tells the leader that this host then refuses arrivals.
GUARD = 'CUSTOM_WAVES_GUARD'
REFUSAL = 'waves has emptied this host, or somebody has disabled it'


class Destination:
    def __init__(self, manager: Any) -> None:
        self._manager = manager
        around(manager, 'pre_live_migration', self._prepare)
        around(manager, 'rollback_live_migration_at_destination', self._roll_back)
        around(manager.driver, 'rollback_live_migration_at_destination', _clean_up)
        around(manager, 'post_live_migration_at_destination', self._record)
        around(manager.network_api, 'setup_instance_network_on_host', bind_anew)
        around(manager.driver, 'check_can_live_migrate_destination', self._check)
        for claim in ('instance_claim', 'rebuild_claim', 'resize_claim'):
            around(manager.rt, claim, functools.partial(self._claim, claim == 'rebuild_claim'))
        manager.waves_prepare_cold = self._prepare_cold
        manager.waves_undo_cold = self._undo_cold
        manager.waves_reap = self._reap
        manager.waves_unplug = self._unplug
        manager.waves_runs = lambda context, instance: manager.driver.runs(instance)

    def _claim(self, may_be_forced: bool, claim: Any, context: Any, instance: Any, *args: Any, **kwargs: Any) -> Any:
        """Each build, unshelving, evacuation and resize begins so. Nova tries its other hosts after this refusal."""
        if instance.host != self._manager.host and self._is_closed(context, may_be_forced):
            raise exception.ComputeResourcesUnavailable(reason=REFUSAL)
        with _turn(instance):
            leftovers.unmark(instance.uuid)
            return claim(context, instance, *args, **kwargs)

    def _check(self, check: Any, context: Any, *args: Any, **kwargs: Any) -> Any:
        if self._is_closed(context, may_be_forced=True):
            raise exception.MigrationPreCheckError(reason=REFUSAL)
        return check(context, *args, **kwargs)

    def _is_closed(self, context: Any, may_be_forced: bool) -> bool:
        """Administrators may force a live migration or an evacuation onto a host that only they have disabled."""
        service = objects.Service.get_by_compute_host(context.elevated(), self._manager.host)
        reason = service.disabled_reason or ''
        emptied = reason == EMPTIED or reason.endswith(ALSO_EMPTIED)
        return bool(service.disabled and (emptied if may_be_forced else reason != DRAINED))

    def _prepare(self, prepare: Any, context: Any, instance: Any, *args: Any, **kwargs: Any) -> Any:
        with _turn(instance):
            return prepare(context, instance, *args, **kwargs)

    def _roll_back(self, roll_back: Any, context: Any, instance: Any, destroy_disks: bool, migrate_data: Any) -> None:
        """It destroys the domain, folder and bindings that have the server's name, and its source does not wait."""
        with _turn(instance):
            if self._has_come_since(context, migrate_data.migration):
                LOG.warning('waves: migration %s is superseded, and is not rolled back', migrate_data.migration.uuid,
                            instance=instance)
            else:
                roll_back(context, instance, destroy_disks, migrate_data)
                LOG.info('waves: rolled back %s', instance.name)

    def _prepare_cold(self, context: Any, instance: Any, disk_info: str, data: Any) -> None:
        """Gives a shut-off server its folder, backing files and ports here, as for a live migration."""
        with _turn(instance):
            if objects.Migration.get_by_id(context, data.migration.id).status != 'migrating':
                raise exception.MigrationError(reason='the migration has ended')
            self._manager.driver.pre_live_migration(context, instance, {}, instance.get_network_info(), disk_info, data)

    def _undo_cold(self, context: Any, instance: Any, data: Any) -> None:
        with _turn(instance):
            if not self._has_come_since(context, data.migration):
                self._manager.driver.unplug_vifs(instance, instance.get_network_info())
                if not data.is_shared_instance_path:
                    leftovers.remove(context, data.migration)
                LOG.info('waves: rolled back %s', instance.name)

    def _unplug(self, context: Any, instance: Any, data: Any) -> None:
        """On shared storage Nova's rollback never comes here, so the switch would keep the ports for good."""
        driver = self._manager.driver
        with _turn(instance):
            if 'vifs' in data and not (self._has_come_since(context, data.migration) or driver.runs(instance)):
                driver.unplug_vifs(instance, [vif.get_dest_vif() for vif in data.vifs])

    def _record(self, record: Any, context: Any, instance: Any, block_migration: Any) -> Any:
        """It binds the ports here and may boot the guest, which Nova may have evacuated while this host was down."""
        here = self._manager.host
        with _turn(instance):
            moves = [move for move in migrations_of(context, instance.uuid)
                     if move.status not in FAILED or move.is_live_migration and move.dest_compute == here]
            last, host = max(moves, key=lambda move: int(move.id), default=None), host_of(context, instance.uuid)
            if last is None or last.is_live_migration and host in (instance.host, here):
                return record(context, instance, block_migration)
            if here != host and (last.is_live_migration or here not in (last.source_compute, last.dest_compute)):
                self._manager.driver.forget_if_shut_off(instance)
        raise exception.MigrationError(reason='the server has been moved since its guest landed here')

    def _has_come_since(self, context: Any, migration: Any) -> bool:
        """Whether the server is on this host, or a later move may have brought some of it."""
        here = self._manager.host
        return host_of(context, migration.instance_uuid) == here or here in later_destinations(context, migration)

    def _reap(self, context: Any, instance: Any) -> None:
        """Removes what is left here of a server that was deleted in its move. Nova no longer knows its ports."""
        instance.save = lambda: None  # This copy is outdated, and its row may be gone.
        utils.synchronized(instance.uuid)(self._manager.driver.destroy)(context, instance, instance.get_network_info())


def _clean_up(clean_up: Any, context: Any, instance: Any, *args: Any, destroy_disks: bool, migrate_data: Any) -> None:
    """Nova is told that the folder is the source's too, so that it leaves it alone."""
    as_if_shared = migrate_data.obj_clone()
    as_if_shared.is_shared_instance_path = True
    try:
        clean_up(context, instance, *args, destroy_disks=False, migrate_data=as_if_shared)
    finally:
        if not migrate_data.is_shared_instance_path:
            leftovers.remove(context, migrate_data.migration)


def _turn(instance: Any) -> Any:
    """No arrival begins between a rollback's look at the records and its end."""
    return lockutils.lock(f'waves-arrival-{instance.uuid}')
