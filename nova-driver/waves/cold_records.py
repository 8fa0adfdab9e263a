"""Records the outcome of a cold migration. Each step can be repeated after a failure or a restart.

Nova's own steps would leave the server in VERIFY_RESIZE. Its owner could then revert it to the source, which has set
its disks aside. So the server stays SHUTOFF, and its migration is confirmed at once.
"""
import contextlib
from typing import Any

from nova import exception, objects
from nova.compute import task_states, vm_states

from .hooks import peer
from .records import FAILED, Records, later_migrations, require_answer

ENDED = (*FAILED, 'completed', 'confirmed', 'reverted', 'done')


class ColdRecords(Records):
    def _record(self, context: Any, instance: Any, data: Any, is_repeat: bool) -> None:
        manager = self._manager
        if not self._landed:
            cancel(manager, context, data.migration, 'cancelled', data)
            self._start_if_restored(context)
            return
        migration = objects.Migration.get_by_id(context, data.migration.id)
        if any(later.status not in FAILED for later in later_migrations(context, migration)):
            manager._set_migration_status(migration, 'confirmed')
            manager._delete_allocation_after_move(context, instance, migration)
            return
        if migration.status != 'confirmed':
            self._hand_over(context, instance, migration)
            self._clear_source(context, instance, migration, data)
        manager._delete_allocation_after_move(context, instance, migration)
        _release(manager, instance, task_states.RESIZE_MIGRATED)
        self._start_if_restored(context)

    def _start_if_restored(self, context: Any) -> None:
        """Nova starts a soft-deleted server when it is restored, which had to wait while an attempt held the offer."""
        instance = self._instance(context) if self._to_boot else None
        free = [None, task_states.POWERING_ON]
        if instance and instance.vm_state == vm_states.ACTIVE and instance.task_state in free:
            instance.task_state = task_states.POWERING_ON
            instance.save(expected_task_state=free)
            self._manager.compute_rpcapi.start_instance(context, instance)

    def _hand_over(self, context: Any, instance: Any, migration: Any) -> None:
        """The record names the destination even while that is down, since only it has the server's disks."""
        manager = self._manager
        instance.host, instance.node = migration.dest_compute, migration.dest_node
        instance.compute_id = migration.get_dest_compute_id()
        instance.old_flavor = instance.flavor
        instance.task_state = task_states.RESIZE_MIGRATED
        instance.save(expected_task_state=[None, task_states.RESIZE_PREP, task_states.RESIZE_MIGRATED])
        manager._set_migration_status(migration, 'post-migrating')
        require_answer(context, migration.dest_compute)
        peer(manager, context, migration.dest_compute).call(
            context, 'waves_finish_cold', migration=migration, **self._saved['cold'])

    def _clear_source(self, context: Any, instance: Any, migration: Any, data: Any) -> None:
        """The agent has undefined the domain here, and has set its disks aside."""
        manager = self._manager
        manager.network_api.setup_networks_on_host(context, instance, manager.host, teardown=True)
        manager.driver.unplug_vifs(instance, instance.get_network_info())
        if not data.is_shared_instance_path:
            manager.driver.delete_instance_files(instance)
        manager._delete_scheduler_instance_info(context, instance.uuid)
        manager.rt.drop_move_claim_at_source(context, instance, migration)


def cancel(manager: Any, context: Any, migration: Any, status: str, data: Any = None) -> None:
    """Ends a migration whose server stays. `data` is given if its destination may have been prepared."""
    try:
        instance = objects.Instance.get_by_uuid(context, migration.instance_uuid,
                                                expected_attrs=['info_cache', 'migration_context', 'system_metadata'])
    except exception.InstanceNotFound:
        manager._delete_allocation_after_move(context, None, migration)
        return
    manager._set_migration_status(objects.Migration.get_by_id(context, migration.id), status)
    if data is not None:
        peer(manager, context, migration.dest_compute).cast(context, 'waves_undo_cold', instance=instance, data=data)
    if is_superseded(context, instance, migration):
        manager._delete_allocation_after_move(context, instance, migration)
    else:
        manager._revert_allocation(context, instance, migration)
        _release(manager, instance, task_states.RESIZE_PREP)


def is_superseded(context: Any, instance: Any, migration: Any) -> bool:
    """Whether the server's task and its room in Placement may now belong to another move."""
    return bool(instance.host != migration.source_compute
                or any(later.status not in ENDED for later in later_migrations(context, migration)))


def _release(manager: Any, instance: Any, task: str) -> None:
    """Gives the server back to its owner, unless a reset of its state has done so."""
    instance.drop_migration_context()
    manager._delete_stashed_flavor_info(instance)
    with contextlib.suppress(exception.UnexpectedTaskStateError):
        instance.task_state = None
        instance.save(expected_task_state=[task])
