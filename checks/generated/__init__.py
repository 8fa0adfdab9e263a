"""Halls of libvirt guests that are drawn from a seed, for `checks/halls`."""
