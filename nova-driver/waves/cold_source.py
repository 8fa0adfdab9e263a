"""Sees the cold migration of a server that is shut off from its arrival at the source to its offer or its end.

Nova would copy the disks over SSH, outside any budget. The driver has the destination prepared as for a live
migration, and offers the server to the agent instead. The server keeps Nova's task `resize_prep` meanwhile.
"""
import json
import tempfile
import time
from collections.abc import Callable
from typing import Any

import nova.conf
import nova.context
from nova import exception, objects, utils
from nova.compute import power_state, task_states, vm_states
from oslo_log import log

from . import disks
from .cold_records import cancel
from .hooks import around, peer
from .offer import Offer, is_from_waves
from .records import migrations_of, repeat, save, set_migrating

LOG = log.getLogger(__name__)
# The trait in Placement without which the leader asks for no cold migration from or to this host.
COLD = 'CUSTOM_WAVES_COLD'
# A request that has not come so long after the end of its booking counts as lost.
LOST_AFTER_S = 20


class ColdSource:
    def __init__(self, manager: Any, follow: Callable[[Offer, dict[str, Any], Any], None]) -> None:
        """`follow` opens an offer, and records its outcome."""
        self._manager = manager
        self._follow = follow
        around(manager, '_resize_instance', self._begin)
        around(manager, '_init_instance', _recover)
        utils.spawn(self._watch_for_lost_requests)

    def _begin(self, resize: Any, context: Any, instance: Any, image: Any, migration: Any, flavor: Any,
               clean_shutdown: bool, request_spec: Any) -> None:
        if not is_from_waves(context):
            resize(context, instance, image, migration, flavor, clean_shutdown, request_spec)
            return
        manager, offer, data = self._manager, Offer(instance.name), None
        if not self._may_go_on(context, instance, migration):
            LOG.info('waves: migration %s is no longer wanted', migration.uuid, instance=instance)
            repeat(lambda context: cancel(manager, context, migration, 'cancelled'), instance.uuid, context)
            return
        try:
            data = self._describe(context, instance, migration)
            saved = save(instance, migration.dest_compute, data, objects.BlockDeviceMappingList(objects=[]))
            images = manager.driver._get_instance_disk_info(instance, None)
            saved['cold'] = {'images': [image['path'] for image in images],
                             'providers': manager._get_request_group_mapping(request_spec)}
            offer.draft('', saved)
            manager._set_migration_status(migration, 'migrating')
            conf = nova.conf.CONF
            peer(manager, context, migration.dest_compute).prepare(
                timeout=conf.long_rpc_timeout, call_monitor_timeout=conf.rpc_response_timeout).call(
                context, 'waves_prepare_cold', instance=instance, data=data,
                disk_info=disks.mark(json.dumps(images), migration.dest_compute))
        except Exception as failure:
            # A folder that the destination had before is not this migration's to remove.
            prepared = None if isinstance(failure, exception.DestinationDiskExists) else data
            repeat(lambda context: cancel(manager, context, migration, 'error', prepared), instance.uuid, context)
            if data is not None:
                offer.discard()
            raise  # Nova keeps the cause among the server's actions, where the leader reads it.
        self._follow(offer, saved, context)

    def _may_go_on(self, context: Any, instance: Any, migration: Any) -> bool:
        """It needs its own booking, and a server that nobody has started or changed since the request."""
        manager = self._manager
        try:
            now = objects.Instance.get_by_uuid(context, instance.uuid, expected_attrs=[])
            if not (Offer(instance.name).awaits(context)
                    and objects.Migration.get_by_id(context, migration.id).status == 'pre-migrating'
                    and (now.host, now.vm_state) == (manager.host, vm_states.STOPPED)
                    and manager._get_power_state(now) == power_state.SHUTDOWN
                    and not any(bdm.is_volume for bdm in now.get_bdms())):
                return False
            set_migrating(now, task_states.RESIZE_PREP)
        except (exception.UnexpectedTaskStateError, exception.NotFound):
            return False
        return True

    def _describe(self, context: Any, instance: Any, migration: Any) -> Any:
        """Finds out which storage the two hosts share, in the form that Nova has for a live migration."""
        with tempfile.NamedTemporaryFile(dir=disks.folder_of(instance.uuid)) as probe:
            shared = self._manager.compute_rpcapi.check_instance_shared_storage(
                context, {'filename': probe.name}, host=migration.dest_compute)
        return objects.LibvirtLiveMigrateData(
            migration=migration, instance_relative_path=instance.uuid, block_migration=False,
            is_shared_instance_path=shared, serial_listen_addr=None,
            is_shared_block_storage=self._manager.driver.image_backend.backend().is_shared_block_storage())

    def _watch_for_lost_requests(self) -> None:
        """A conductor or a destination that dies with a request leaves a task which no API could clear."""
        seen: set[object] = set()
        while True:
            time.sleep(LOST_AFTER_S)
            try:
                seen = self._end_lost_requests(nova.context.get_admin_context(), seen)
            except Exception:
                LOG.exception('waves: cannot look for lost migrations')

    def _end_lost_requests(self, context: Any, seen: set[object]) -> set[object]:
        """Ends those that have not changed since the last look, and returns what it has seen in this one."""
        manager, domains = self._manager, {offer.domain for offer in Offer.withdrawn_unoffered()}
        servers = objects.InstanceList.get_by_host(context, manager.host, expected_attrs=[]) if domains else []
        now: set[object] = set()
        for server in (server for server in servers if server.name in domains):
            waiting = [move for move in migrations_of(context, server.uuid) if move.status == 'pre-migrating']
            state = (server.uuid, server.task_state, server.updated_at, *(move.id for move in waiting))
            now.add(state)
            if state not in seen:
                continue
            for migration in waiting:
                if migration.migration_type == 'migration':
                    LOG.warning('waves: migration %s is lost', migration.uuid, instance=server)
                    cancel(manager, context, migration, 'cancelled')
            if not waiting and server.task_state == task_states.RESIZE_PREP:
                server.task_state = None
                server.save(expected_task_state=[task_states.RESIZE_PREP])
        return now


def _recover(recover: Any, context: Any, instance: Any) -> None:
    """At its start Nova would clear the task of an offered server, which keeps its owner from starting it."""
    if not (instance.task_state == task_states.RESIZE_PREP and Offer(instance.name).is_under_way()):
        recover(context, instance)
