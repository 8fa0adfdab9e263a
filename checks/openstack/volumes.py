#!/usr/bin/env python3
"""Runs Nova's rollback of volumes under the driver's steps. The lab has no Cinder, so that alone is a stand-in."""
import types
import unittest
from unittest import mock

from cinderclient.exceptions import Unauthorized
from nova import objects

objects.register_all()
from nova.compute.manager import ComputeManager  # noqa: E402
from nova.virt.waves.source import Source  # noqa: E402


def attached_to(host):
    volume = mock.Mock(volume_id='volume', is_volume=True, attachment_id=host, connection_info=host)
    volume.saved = (host, host)
    volume.save = lambda: setattr(volume, 'saved', (volume.attachment_id, volume.connection_info))
    return volume


class Rollback(unittest.TestCase):
    def setUp(self):
        self.manager = mock.Mock()
        self.manager._rollback_volume_bdms = types.MethodType(ComputeManager._rollback_volume_bdms, self.manager)
        Source(self.manager)

    def roll_back(self):
        volume = attached_to('destination')
        self.manager._rollback_volume_bdms(None, [volume], [attached_to('source')], None)
        self.manager.volume_api.attachment_delete.assert_called_once_with(None, 'destination')
        self.assertEqual(volume.saved, ('source', 'source'))

    def test_the_next_boot_has_the_sources_connection(self):
        self.roll_back()

    def test_so_it_has_if_cinder_refuses(self):
        self.manager.volume_api.attachment_delete.side_effect = Unauthorized(401)
        self.roll_back()


unittest.main()
