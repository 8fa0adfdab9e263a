"""Ends an offer that an attempt still holds, after the schedulers have lost the log that had its outcome."""
import time
from typing import Any

import nova.context
from nova.objects.base import NovaObject
from oslo_log import log

from .hooks import peer
from .offer import Offer
from .records import RETRY_S

LOG = log.getLogger(__name__)


def end_if_moved(manager: Any, offer: Offer) -> None:
    """A guest that runs at the destination, on the same disks, has outdated any copy of its memory here.

    With local disks nothing proves that the destination's are the newer, and Nova would delete the source's.
    """
    context, saved = nova.context.get_admin_context(), offer.migration()
    try:
        if 'server' in saved and 'cold' not in saved:  # An earlier release did not save the server.
            data, server = (NovaObject.obj_from_primitive(saved[key], context) for key in ('data', 'server'))
            if (data.is_on_shared_storage()
                    and peer(manager, context, saved['dest']).call(context, 'waves_runs', instance=server)
                    and not manager.driver.runs(server)):
                manager.driver.drop_stopped_copy(server)
                offer.mark_landed()
                return
    except Exception:
        LOG.exception('waves: cannot tell yet where %s runs', offer.domain)
    time.sleep(RETRY_S)
