"""Claims room for a server that is shut off, and defines it here once it has landed. It never starts one."""
import os
from typing import Any

from nova import exception, objects, utils
from nova.compute import task_states
from nova.objects import fields
from oslo_log import log

from . import disks
from .cold_records import is_superseded
from .hooks import around
from .offer import is_from_waves

LOG = log.getLogger(__name__)


class ColdDestination:
    def __init__(self, manager: Any) -> None:
        self._manager = manager
        around(manager, 'prep_resize', self._claim_unless_cancelled)
        around(manager, '_prep_resize', _claim)
        manager.waves_finish_cold = self._finish

    def _claim_unless_cancelled(self, claim: Any, context: Any, *args: Any, **kwargs: Any) -> None:
        """The source may have given the request up for lost, and Nova's claim would open its record again."""
        if not (is_from_waves(context)
                and objects.Migration.get_by_id(context, kwargs['migration'].id).status == 'cancelled'):
            claim(context, *args, **kwargs)
            return
        instance = objects.Instance.get_by_uuid(context, kwargs['instance'].uuid, expected_attrs=[])
        if not is_superseded(context, instance, kwargs['migration']):
            provider = self._manager.rt.compute_nodes[kwargs['node']].uuid
            self._manager.reportclient.remove_provider_tree_from_instance_allocation(context, instance.uuid, provider)

    def _finish(self, context: Any, migration: Any, images: list[str], providers: Any) -> None:
        """It holds the lock that a start or a deletion takes."""
        utils.synchronized(migration.instance_uuid)(self._define)(context, migration, images, providers)

    def _define(self, context: Any, migration: Any, images: list[str], providers: Any) -> None:
        """The agent has brought the source's definition, which Nova replaces with one for this host."""
        manager, driver = self._manager, self._manager.driver
        instance = objects.Instance.get_by_uuid(context, migration.instance_uuid, expected_attrs=[
            'flavor', 'info_cache', 'metadata', 'system_metadata', 'migration_context'])
        if (instance.host, instance.task_state) != (manager.host, task_states.RESIZE_MIGRATED):
            raise exception.MigrationError(reason='the server has been moved or given another task since it landed')
        if missing := [path for path in images if not os.path.exists(path)]:
            raise exception.DiskNotFound(location=missing[0])  # Nova would make a fresh one from the image.
        disks.share(instance.uuid)
        disks.make_readable(instance.uuid)
        instance.apply_migration_context()
        manager.network_api.setup_networks_on_host(context, instance, manager.host)
        manager.network_api.migrate_instance_finish(context, instance, migration, providers)
        network_info = manager.network_api.get_instance_nw_info(context, instance)
        instance.waves_has_images = True
        driver.finish_migration(context, migration, instance, '[]', network_info, instance.image_meta, False,
                                manager.reportclient.get_allocations_for_consumer(context, instance.uuid),
                                manager._get_instance_block_device_info(context, instance), power_on=False)
        instance.save(expected_task_state=[task_states.RESIZE_MIGRATED])
        manager._update_scheduler_instance_info(context, instance)
        manager._send_finish_resize_notifications(context, instance, instance.get_bdms(), network_info,
                                                  fields.NotificationPhase.END)


def _claim(claim: Any, context: Any, *args: Any, **kwargs: Any) -> None:
    """Nova would put a server in ERROR if the host that was named for it refuses it."""
    try:
        claim(context, *args, **kwargs)
    except Exception as refusal:
        if is_from_waves(context) and not isinstance(refusal, exception.InstanceFaultRollback):
            raise exception.InstanceFaultRollback(inner_exception=refusal) from refusal
        raise
