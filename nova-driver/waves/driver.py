"""Nova's libvirt driver, with the transfer of each booked migration left to the host's waves agent."""
import contextlib
import time
from typing import Any

from nova import exception, utils
from nova.compute import power_state, task_states, vm_states
from nova.virt import event as events
from nova.virt.libvirt import driver, imagebackend
from oslo_log import log

from . import disks, forgotten, glance, leftovers
from .cold_destination import ColdDestination
from .cold_records import ColdRecords
from .cold_source import COLD, ColdSource
from .destination import GUARD, Destination
from .hooks import around
from .offer import Offer, announce, is_from_waves
from .pool import Pool
from .ports import plug_until_active
from .records import Records, save
from .source import Source

LOG = log.getLogger(__name__)
POLL_S = 0.02


class WavesDriver(driver.LibvirtDriver):
    """It decides nothing. A migration that waves has neither booked nor asked for takes Nova's own path."""

    def init_host(self, host: str) -> None:
        self._pool = Pool(self.image_backend.backend())
        super().init_host(host)
        self._manager = self.virtapi._compute
        self._source = Source(self._manager)
        self._destination = Destination(self._manager)
        self._cold = (ColdSource(self._manager, self._follow), ColdDestination(self._manager))
        glance.hook(self)
        if self.image_backend.backend() is imagebackend.Qcow2:
            around(self.image_cache_manager, '_remove_old_enough_file', disks.remove_unless_needed)
        self._to_boot: set[str] = set()
        for offer in Offer.unfinished():
            if 'cold' in offer.migration() and offer.is_draft():  # Its destination may not have been prepared.
                offer.ask_back()
            self._follow(offer, offer.migration(), None)
        disks.share_all(self.list_instance_uuids())
        self._lock = announce()

    def update_provider_tree(self, provider_tree: Any, nodename: str, allocations: Any = None) -> None:
        super().update_provider_tree(provider_tree, nodename, allocations)
        provider_tree.add_traits(nodename, GUARD, COLD)
        self._pool.tell_cluster()

    def live_migration(self, context: Any, instance: Any, dest: str, post_method: Any, recover_method: Any,
                       block_migration: bool = False, migrate_data: Any = None) -> None:
        """It returns once the offer is made, so an offer that waits takes no place in Nova's queue."""
        offer = Offer(instance.name)
        if not (is_from_waves(context) or offer.is_under_way()):
            super().live_migration(context, instance, dest, post_method, recover_method, block_migration, migrate_data)
            return
        outcome = 'failed'
        try:
            if not self._source.may_go_on(context, instance, migrate_data.migration):
                outcome = 'cancelled'
                raise exception.MigrationError(reason='its booking has ended, or the server has another task')
            xml = self._destination_xml(context, instance, dest, migrate_data)
            # The database no longer has the source's attachments of volumes.
            migration = save(instance, dest, migrate_data, post_method.keywords['source_bdms'])
            offer.draft(xml, migration)
        except Exception:
            LOG.exception('waves: no offer was made', instance=instance)
            recover_method(context, instance, dest, migrate_data, outcome)
            return
        self._follow(offer, migration, context)

    def _destination_xml(self, context: Any, instance: Any, dest: str, migrate_data: Any) -> str:
        """Nova builds it as ever. Only its call to libvirt is replaced."""
        made: list[str] = []
        guest = self._host.get_guest(instance)
        guest.migrate = lambda _uri, destination_xml, **_: made.append(destination_xml)
        self._live_migration_operation(context, instance, dest, False, migrate_data, guest, [])
        return made[0]

    def get_instance_disk_info(self, instance: Any, block_device_info: Any = None) -> str:
        """The source asks this only to tell a destination of the disks that it must make."""
        disk_info = super().get_instance_disk_info(instance, block_device_info)
        return disks.mark(disk_info, self._source.booked_destination())

    def pre_live_migration(self, context: Any, instance: Any, block_device_info: Any, network_info: Any,
                           disk_info: str | None, migrate_data: Any) -> Any:
        data = super().pre_live_migration(context, instance, block_device_info, network_info, disk_info, migrate_data)
        if not data.is_shared_instance_path:
            empty = [] if data.is_shared_block_storage else disks.marked_for(self._manager.host, disk_info)
            leftovers.take_over(context, instance.uuid, data, empty)
        return data

    def _create_images_and_backing(self, context: Any, instance: Any, *args: Any, **kwargs: Any) -> None:
        """An agent keeps trying the places of its copies, and Nova may download an image for any time."""
        disks.share(instance.uuid)
        super()._create_images_and_backing(context, instance, *args, **kwargs)

    def _create_image(self, context: Any, instance: Any, *args: Any, **kwargs: Any) -> Any:
        """A shut-off server that has landed has all its files, but Nova would download their originals into its cache.

        That fails for ever after a restart of the source, which then has no token for Glance.
        """
        if getattr(instance, 'waves_has_images', False):
            return False, False  # Neither its folder nor a disk was created.
        return super()._create_image(context, instance, *args, **kwargs)

    def post_live_migration_at_destination(self, context: Any, instance: Any, *args: Any, **kwargs: Any) -> None:
        disks.share(instance.uuid)
        disks.make_readable(instance.uuid)
        super().post_live_migration_at_destination(context, instance, *args, **kwargs)
        if (driver.CONF.resume_guests_state_on_host_boot and instance.vm_state == vm_states.ACTIVE
                and self._ended_with_host(instance)):
            # At its start Nova passed this guest over, since its record still named the source.
            with instance.mutated_migration_context():
                self._manager._resume_guests_state(context, instance, instance.get_network_info())
        utils.spawn(plug_until_active, self._manager, instance)

    def forget_if_shut_off(self, instance: Any) -> None:
        """It leaves the guest's files, which another host may be using."""
        with contextlib.suppress(exception.InstanceNotFound):
            guest = self._host.get_guest(instance)
            if not guest.is_active():
                guest._domain.undefineFlags(driver.libvirt.VIR_DOMAIN_UNDEFINE_KEEP_NVRAM)
                self.unplug_vifs(instance, instance.get_network_info())

    def drop_stopped_copy(self, instance: Any) -> None:
        with contextlib.suppress(exception.InstanceNotFound):
            guest = self._host.get_guest(instance)
            if guest.is_active():
                guest.poweroff()
        self.forget_if_shut_off(instance)

    def runs(self, instance: Any) -> bool:
        with contextlib.suppress(exception.InstanceNotFound):
            return bool(self._host.get_guest(instance).get_power_state(self._host) == power_state.RUNNING)
        return False

    def _ended_with_host(self, instance: Any) -> bool:
        """libvirt gives a reason for each end that it has seen, such as a guest's own shutdown."""
        with contextlib.suppress(exception.NovaException, driver.libvirt.libvirtError):
            state, reason = self._host.get_guest(instance)._domain.state()
            return (state, reason) == (driver.libvirt.VIR_DOMAIN_SHUTOFF, driver.libvirt.VIR_DOMAIN_SHUTOFF_UNKNOWN)
        return False

    def _get_instance_disk_info_from_config(self, guest_config: Any, block_device_info: Any) -> Any:
        """Nova's count of resources reads every domain's disks, even if it has yet to record the guest's arrival."""
        disks.make_readable(guest_config.uuid)
        return super()._get_instance_disk_info_from_config(guest_config, block_device_info)

    def _follow(self, offer: Offer, migration: dict[str, Any], context: Any) -> None:
        def to_its_end() -> None:
            while offer.is_under_way() and not (offer.has_landed() or offer.is_unwanted() and offer.withdraw()):
                time.sleep(POLL_S)
                if offer.is_forgotten():
                    forgotten.end_if_moved(self._manager, offer)
            landed = offer.has_landed()
            LOG.info('waves: %s %s', 'landed' if landed else 'withdrew', offer.domain)
            records = ColdRecords if 'cold' in migration else Records
            records(self._manager, migration, landed, offer.domain in self._to_boot).settle(context, offer.tell_failure)
            self._to_boot.discard(offer.domain)
            offer.close()
            LOG.info('waves: recorded %s', offer.domain)

        offer.open()
        LOG.info('waves: offered %s', offer.domain)
        utils.spawn(to_its_end)

    def rollback_live_migration_at_source(self, *args: Any, **kwargs: Any) -> None:
        """A guest whose boot has failed has no domain, and its rollback must end all the same."""
        with contextlib.suppress(exception.InstanceNotFound):
            super().rollback_live_migration_at_source(*args, **kwargs)

    def live_migration_abort(self, instance: Any) -> None:
        offer = Offer(instance.name)
        if offer.is_under_way():
            offer.ask_back()
        else:
            super().live_migration_abort(instance)

    def live_migration_force_complete(self, instance: Any) -> None:
        if Offer(instance.name).is_under_way():
            raise exception.MigrationError(reason='waves decides when this guest stops')
        super().live_migration_force_complete(instance)

    def emit_event(self, event: Any) -> None:
        """Nova would bind a guest's ports to the destination as soon as it stops, which is before the commit."""
        if not (isinstance(event, events.LifecycleEvent)
                and event.get_transition() == events.EVENT_LIFECYCLE_MIGRATION_COMPLETED
                and any(offer.migration().get('uuid') == event.get_instance_uuid() for offer in Offer.unfinished())):
            super().emit_event(event)

    def resume_state_on_host_boot(self, context: Any, instance: Any, *args: Any, **kwargs: Any) -> None:
        """Nova would boot a guest that has left, since its record still names this host."""
        if _stays(instance):
            super().resume_state_on_host_boot(context, instance, *args, **kwargs)
        else:
            self._to_boot.add(instance.name)

    def restore(self, instance: Any) -> None:
        """It must not refuse a guest that may have left, since Nova reclaims a server whose restore has failed."""
        if _stays(instance):
            super().restore(instance)
        else:
            self._to_boot.add(instance.name)

    def power_off(self, instance: Any, *args: Any, **kwargs: Any) -> None:
        """Nova takes a guest that has left for stopped. A rebuild, resize or shelve would go on to take its disks."""
        if instance.task_state != task_states.SOFT_DELETING:
            _require_staying(instance)
        super().power_off(instance, *args, **kwargs)

    def snapshot(self, context: Any, instance: Any, *args: Any, **kwargs: Any) -> None:
        """Nova takes a guest that leaves during its snapshot for deleted, and never ends the snapshot's task."""
        _require_staying(instance)
        super().snapshot(context, instance, *args, **kwargs)

    def _soft_reboot(self, instance: Any) -> Any:
        _require_staying(instance)
        return super()._soft_reboot(instance)

    def _hard_reboot(self, context: Any, instance: Any, *args: Any, **kwargs: Any) -> Any:
        _require_staying(instance)
        return super()._hard_reboot(context, instance, *args, **kwargs)

    def _create_guest(self, context: Any, xml: str, instance: Any, *args: Any, **kwargs: Any) -> Any:
        _require_staying(instance)
        disks.share(instance.uuid)
        return super()._create_guest(context, xml, instance, *args, **kwargs)


def _stays(instance: Any) -> bool:
    """Withdraws any offer of the guest, and returns whether it is sure to stay on this host."""
    offer = Offer(instance.name)
    if not offer.is_under_way():
        return True
    offer.ask_back()
    return offer.withdraw()


def _require_staying(instance: Any) -> None:
    if not _stays(instance):
        raise exception.MigrationError(reason='waves is moving this guest, which may already run elsewhere')
