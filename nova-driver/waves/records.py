"""Runs Nova's own last steps of a migration until they have succeeded, whatever fails meanwhile."""
import time
from typing import Any

import nova.context
from nova import baserpc, exception, objects
from nova.compute import power_state, rpcapi, task_states, vm_states
from nova.objects.base import NovaObject
from oslo_log import log

LOG = log.getLogger(__name__)
RETRY_S = 2
PING_S = 10


def save(instance: Any, dest: str, migrate_data: Any, volumes: Any) -> dict[str, Any]:
    return {'uuid': instance.uuid, 'dest': dest, 'data': migrate_data.obj_to_primitive(),
            'volumes': volumes.obj_to_primitive()}


def fail_unoffered(context: Any, instance: Any) -> None:
    """Ends the records of the migrations that a dead nova-compute was preparing. No API could."""
    wanted = {'instance_uuid': instance.uuid, 'status': ['queued', 'preparing']}
    for migration in objects.MigrationList.get_by_filters(context, wanted):
        migration.status = 'error'
        migration.save()


class Records:
    """What Nova, Placement and Neutron hold of one migration whose outcome is known."""

    def __init__(self, manager: Any, saved: dict[str, Any], landed: bool, to_boot: bool) -> None:
        """`to_boot` says that Nova was kept from booting the guest again, after its host's reboot or a restore."""
        self._manager = manager
        self._saved = saved
        self._landed = landed
        self._to_boot = to_boot

    def settle(self, context: Any) -> None:
        """The first try has the request's context, if any. Later ones have Nova's own, which does not expire."""
        while self._manager.rt.pci_tracker is None:  # The last steps fail before Nova's first count of resources.
            time.sleep(0.1)
        while True:
            try:
                if context is None:
                    context = nova.context.get_admin_context()
                    if self._landed:
                        self._await_destination(context)
                return self._try(context)
            except Exception:
                LOG.exception('waves: cannot record the migration yet', instance_uuid=self._saved['uuid'])
                context = None
                time.sleep(RETRY_S)

    def _await_destination(self, context: Any) -> None:
        """It binds the ports first, and keeps orders from piling up in the queue of a destination that is down."""
        instance = self._instance(context)
        if instance.host == self._manager.host and not instance.deleted:
            hosts = objects.Migration(source_compute=self._manager.host, dest_compute=self._saved['dest'])
            self._manager.network_api.migrate_instance_start(context, instance, hosts)
            client = baserpc.BaseAPI(rpcapi.RPC_TOPIC).client
            client.prepare(server=self._saved['dest'], timeout=PING_S).call(context, 'ping', arg='')

    def _instance(self, context: Any) -> Any:
        return objects.Instance.get_by_uuid(
            context.elevated(read_deleted='yes'), self._saved['uuid'],
            expected_attrs=['flavor', 'info_cache', 'metadata', 'system_metadata', 'migration_context',
                            'numa_topology', 'pci_devices', 'pci_requests', 'resources'])

    def _try(self, context: Any) -> None:
        manager, dest = self._manager, self._saved['dest']
        data, volumes = (NovaObject.obj_from_primitive(self._saved[key], context) for key in ('data', 'volumes'))
        instance = self._instance(context)
        if instance.deleted:
            # Nova sent the deletion to this host alone. The destination has its ports, and perhaps the guest.
            instance.host = dest
            manager.compute_rpcapi.terminate_instance(context, instance, objects.BlockDeviceMappingList(objects=[]))
            manager._delete_allocation_after_move(context, instance, data.migration)
            return
        if instance.task_state == task_states.DELETING:
            raise exception.MigrationError(reason='the guest is being deleted')
        outcome = 'completed' if self._landed else 'cancelled'
        if instance.host != manager.host or objects.Migration.get_by_id(context, data.migration.id).status == outcome:
            manager._set_migration_status(data.migration, outcome)
            manager._delete_allocation_after_move(context, instance, data.migration)
            self._stop_if_soft_deleted(context, instance)
            return
        if instance.task_state != task_states.MIGRATING:
            # It was reset, and Nova's last steps insist on it. This fails until any other task has ended.
            instance.task_state = task_states.MIGRATING
            instance.save(expected_task_state=[None])
        if self._landed:
            manager._post_live_migration(context, instance, dest, data.block_migration, data, volumes)
            return self._try(context)  # A deletion that the API took just before the record changed still comes here.
        if self._to_boot:
            manager._resume_guests_state(context, instance, instance.get_network_info())
        manager._rollback_live_migration(context, instance, dest, data, 'cancelled', source_bdms=volumes)

    def _stop_if_soft_deleted(self, context: Any, instance: Any) -> None:
        """Nova sent a soft deletion to the host that its record then named, and never stops the guest elsewhere."""
        if instance.vm_state == vm_states.SOFT_DELETED and instance.power_state != power_state.SHUTDOWN:
            instance.task_state = task_states.SOFT_DELETING
            instance.save(expected_vm_state=vm_states.SOFT_DELETED,
                          expected_task_state=[None, task_states.SOFT_DELETING])
            self._manager.compute_rpcapi.soft_delete_instance(context, instance)
