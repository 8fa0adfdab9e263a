"""Deals with servers whose images have been deleted from Glance.

Nova would copy such an image from the source over SSH, outside any budget. A live migration needs no copy, since the
agents flatten the disk. Any other move that needs the image is refused before it can commit.
"""
from typing import Any

from nova import exception
from nova.compute import vm_states
from nova.virt.libvirt import imagebackend, utils
from oslo_log import log

from .hooks import around
from .offer import is_from_waves

LOG = log.getLogger(__name__)


def hook(driver: Any) -> None:
    around(driver, '_try_fetch_image_cache', _fetch_backing_file)
    around(driver, '_try_fetch_image', _fetch_boot_file)


def _fetch_backing_file(fetch: Any, image: Any, fetch_func: Any, context: Any, filename: str, image_id: str,
                        instance: Any, size: int | None, fallback_from_host: str | None = None) -> None:
    if _is_flattened(image):
        # An owner's resize comes here. It would fail for want of an image that the disk no longer needs.
        if size:
            image.resize_image(size)
    elif fallback_from_host and is_from_waves(context):
        try:
            fetch(image, fetch_func, context, filename, image_id, instance, size)
        except exception.ImageNotFound as deleted:
            if instance.vm_state == vm_states.STOPPED:
                raise exception.MigrationError(
                    reason=f'its disk rests on the image {image_id}, which is no longer in Glance. Start it so that '
                           'it moves live, or run `openstack server migrate`') from deleted
            LOG.info('waves: Glance has no image %s, so the agents bring all of the disk', image_id, instance=instance)
    else:
        fetch(image, fetch_func, context, filename, image_id, instance, size, fallback_from_host)


def _is_flattened(image: Any) -> bool:
    try:
        return bool(isinstance(image, imagebackend.Qcow2) and image.exists()
                    and not utils.get_disk_backing_file(image.path, format='qcow2'))
    except exception.InvalidDiskInfo:
        # A disk from a host with raw images is still raw here. Nova converts it afterwards.
        return False


def _fetch_boot_file(fetch: Any, context: Any, path: str, image_id: str, instance: Any,
                     fallback_from_host: str | None = None) -> None:
    """A server cannot start without its kernel and ramdisk, so its move is refused."""
    if not is_from_waves(context):
        fetch(context, path, image_id, instance, fallback_from_host)
        return
    try:
        fetch(context, path, image_id, instance)
    except exception.ImageNotFound as deleted:
        raise exception.MigrationError(
            reason=f'its kernel or ramdisk {image_id} is no longer in Glance. Run `openstack server migrate`, which '
                   'copies that over SSH') from deleted
