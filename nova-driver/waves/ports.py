"""Keeps an arrived guest plugged into its switch.

Neutron's Open vSwitch agent deletes the ports of a guest that has left its host. One that has been held up, as by an
outage of the message queue, does so even if the guest has come back meanwhile.
"""
import contextlib
import time
from typing import Any

import nova.context
from neutronclient.common.exceptions import NeutronClientException
from nova.network import neutron
from oslo_log import log

LOG = log.getLogger(__name__)
EVERY_S = 10
TRIES = 90


def bind_anew(bind: Any, context: Any, instance: Any, host: str, *args: Any, **kwargs: Any) -> None:
    """An evacuation cannot bind a port to a host on which a dead source's migration has left an inactive binding."""
    client = neutron.get_client(context, admin=True)
    for vif in instance.get_network_info():
        with contextlib.suppress(NeutronClientException):
            if client.show_port_binding(vif['id'], host)['binding']['status'] == 'INACTIVE':
                client.delete_port_binding(vif['id'], host)
    bind(context, instance, host, *args, **kwargs)


def plug_until_active(manager: Any, instance: Any) -> None:
    """Nova plugs every running guest's ports in the same way whenever it starts."""
    context = nova.context.get_admin_context()
    for _ in range(TRIES):
        time.sleep(EVERY_S)
        try:
            down = {port['id'] for port in manager.network_api.list_ports(context, device_id=instance.uuid)['ports']
                    if port['binding:host_id'] == manager.host and port['admin_state_up']
                    and port['status'] != 'ACTIVE'}
            if not down:
                return
            manager.driver.plug_vifs(instance, [vif for vif in instance.get_network_info() if vif['id'] in down])
        except Exception:
            LOG.exception('waves: cannot check the ports', instance=instance)
