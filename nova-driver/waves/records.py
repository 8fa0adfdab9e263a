"""Runs Nova's own last steps of a migration until they have succeeded, whatever fails meanwhile."""
import contextlib
import time
from collections.abc import Callable
from typing import Any

import nova.context
from nova import baserpc, exception, objects
from nova.compute import power_state, rpcapi, task_states, vm_states
from nova.objects.base import NovaObject
from oslo_log import log

from .hooks import peer

LOG = log.getLogger(__name__)
RETRY_S = 2
PING_S = 10
FAILED = ('error', 'failed', 'cancelled')


def save(instance: Any, dest: str, migrate_data: Any, volumes: Any) -> dict[str, Any]:
    """It has the server too, since Nova forgets one that is deleted and archived."""
    server = instance.obj_clone()
    server.user_data = None
    return {'uuid': instance.uuid, 'dest': dest, 'data': migrate_data.obj_to_primitive(),
            'volumes': volumes.obj_to_primitive(), 'server': server.obj_to_primitive()}


def migrations_of(context: Any, uuid: str) -> Any:
    return objects.MigrationList.get_by_filters(context, {'instance_uuid': uuid})


def later_migrations(context: Any, migration: Any) -> list[Any]:
    """The server's moves of any kind that were begun after that one."""
    return [other for other in migrations_of(context, migration.instance_uuid) if other.id > migration.id]


def later_destinations(context: Any, migration: Any) -> set[str | None]:
    """Those of the later moves that may have brought some of the server."""
    return {later.dest_compute for later in later_migrations(context, migration)
            if later.status not in ('accepted', 'queued', 'cancelled')}


def host_of(context: Any, uuid: str) -> Any:
    with contextlib.suppress(exception.InstanceNotFound):
        return objects.Instance.get_by_uuid(context, uuid, expected_attrs=[]).host
    return None


def set_migrating(instance: Any, task: str = task_states.MIGRATING) -> None:
    """Gives back the task that a reset has cleared. It fails while the server has another."""
    if instance.task_state != task:
        instance.task_state = task
        instance.save(expected_task_state=[None])


def require_answer(context: Any, host: str) -> None:
    """Keeps orders from piling up in the queue of a host that is down."""
    baserpc.BaseAPI(rpcapi.RPC_TOPIC).client.prepare(server=host, timeout=PING_S).call(context, 'ping', arg='')


def repeat(step: Callable[[Any], None], uuid: str, context: Any = None,
           tell: Callable[[Exception], None] = lambda failure: None) -> None:
    """Tries until it succeeds. The first try has that context, if any. Later ones have Nova's, which never expires."""
    while True:
        try:
            return step(context or nova.context.get_admin_context())
        except Exception as failure:
            LOG.exception('waves: cannot record the migration yet', instance_uuid=uuid)
            tell(failure)
            context = None
            time.sleep(RETRY_S)


class Records:
    """What Nova, Placement and Neutron hold of one migration whose outcome is known."""

    def __init__(self, manager: Any, saved: dict[str, Any], landed: bool, to_boot: bool) -> None:
        """`to_boot` says that Nova was kept from booting the guest again, after its host's reboot or a restore."""
        self._manager = manager
        self._saved = saved
        self._landed = landed
        self._to_boot = to_boot

    def settle(self, request: Any, tell: Callable[[Exception], None]) -> None:
        """`request` is the context of the migration's request, unless a restart has lost it. `tell` hears failures."""
        while self._manager.rt.pci_tracker is None:  # The last steps fail before Nova's first count of resources.
            time.sleep(0.1)
        repeat(lambda context: self._try(context, context is not request), self._saved['uuid'], request, tell)

    def _await_destination(self, context: Any, instance: Any) -> None:
        """It binds the ports first, since the guest's traffic must not wait."""
        hosts = objects.Migration(source_compute=self._manager.host, dest_compute=self._saved['dest'])
        self._manager.network_api.migrate_instance_start(context, instance, hosts)
        require_answer(context, self._saved['dest'])

    def _instance(self, context: Any) -> Any:
        """None if it has been deleted and archived."""
        with contextlib.suppress(exception.InstanceNotFound):
            return objects.Instance.get_by_uuid(
                context.elevated(read_deleted='yes'), self._saved['uuid'],
                expected_attrs=['flavor', 'info_cache', 'metadata', 'system_metadata', 'migration_context',
                                'numa_topology', 'pci_devices', 'pci_requests', 'resources'])
        return None

    def _try(self, context: Any, is_repeat: bool = False) -> None:
        manager, data = self._manager, NovaObject.obj_from_primitive(self._saved['data'], context)
        instance = self._instance(context)
        if instance is None or instance.deleted:
            self._pass_deletion_on(context, instance)
            manager._delete_allocation_after_move(context, instance, data.migration)
        else:
            self._record(context, instance, data, is_repeat)

    def _record(self, context: Any, instance: Any, data: Any, is_repeat: bool) -> None:
        manager, dest = self._manager, self._saved['dest']
        if is_repeat and self._landed and instance.host == manager.host:
            self._await_destination(context, instance)
            return self._try(context)
        if instance.task_state == task_states.DELETING:
            raise exception.MigrationError(reason='the guest is being deleted')
        outcome = 'completed' if self._landed else 'cancelled'
        if instance.host != manager.host or objects.Migration.get_by_id(context, data.migration.id).status == outcome:
            manager._set_migration_status(data.migration, outcome)
            manager._delete_allocation_after_move(context, instance, data.migration)
            self._stop_if_soft_deleted(context, instance)
            return
        set_migrating(instance)  # Nova's last steps insist on it.
        volumes = NovaObject.obj_from_primitive(self._saved['volumes'], context)
        if self._landed:
            manager._post_live_migration(context, instance, dest, data.block_migration, data, volumes)
            return self._try(context)  # A deletion that the API took just before the record changed still comes here.
        if self._to_boot:
            manager._resume_guests_state(context, instance, instance.get_network_info())
            # Nova ignores events during a task, and after a host's reboot boots only what it has recorded as running.
            instance.power_state = manager._get_power_state(instance)
        manager._rollback_live_migration(context, instance, dest, data, 'cancelled', source_bdms=volumes)

    def _pass_deletion_on(self, context: Any, instance: Any) -> None:
        """Nova sent the deletion to this host alone. The destination has its ports, and perhaps the guest."""
        dest = self._saved['dest']
        if 'server' in self._saved:  # An earlier release did not save it.
            server = NovaObject.obj_from_primitive(self._saved['server'], context)
            for host in (dest, self._manager.host):
                peer(self._manager, context, host).cast(context, 'waves_reap', instance=server)
        if instance is not None:
            instance.host = dest
            no_volumes = objects.BlockDeviceMappingList(objects=[])
            self._manager.compute_rpcapi.terminate_instance(context, instance, no_volumes)

    def _stop_if_soft_deleted(self, context: Any, instance: Any) -> None:
        """Nova sent a soft deletion to the host that its record then named, and never stops the guest elsewhere."""
        if instance.vm_state == vm_states.SOFT_DELETED and instance.power_state != power_state.SHUTDOWN:
            instance.task_state = task_states.SOFT_DELETING
            instance.save(expected_vm_state=vm_states.SOFT_DELETED,
                          expected_task_state=[None, task_states.SOFT_DELETING])
            self._manager.compute_rpcapi.soft_delete_instance(context, instance)
