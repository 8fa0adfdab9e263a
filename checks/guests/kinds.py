"""The kinds of guest. Each function builds one kind, and its docstring describes it in `checks/zoo --help`."""
from __future__ import annotations

import os
from typing import Callable

from .guest import DESTINATIONS, KERNEL, SOURCES, Guest, on, virsh
from .hosts import IMAGES, Fault, until
from .zoo import Kind

KINDS: dict[str, Callable[[Kind], None]] = {}


def kind(build: Callable[[Kind], None]) -> Callable[[Kind], None]:
    KINDS[build.__name__.replace("_", "-")] = build
    return build


def on_shared(it: Kind) -> Guest:
    guest = it.guest()
    return guest.disk(guest.shared())


def on_local(it: Kind) -> Guest:
    guest = it.guest()
    return guest.disk(guest.local())


@kind
def shared(it: Kind) -> None:
    """Running, with a qcow2 disk on shared storage. Kinds that name no disk or state are like this one."""
    on_shared(it).start()


@kind
def local_raw(it: Kind) -> None:
    """On a local raw file."""
    guest = it.guest()
    guest.disk(guest.local(".img"), "raw").start()


@kind
def local_chain(it: Kind) -> None:
    """On a local chain of three qcow2 files."""
    it.guest().chain().start()


@kind
def paused(it: Kind) -> None:
    """Paused by its owner."""
    on_shared(it).start().do("suspend")


@kind
def paused_local(it: Kind) -> None:
    """Paused, with a local disk."""
    on_local(it).start().do("suspend")


@kind
def off_shared(it: Kind) -> None:
    """Shut off."""
    on_shared(it).start().off()


@kind
def off_local(it: Kind) -> None:
    """Shut off, with a local disk."""
    on_local(it).start().off()


@kind
def off_chain(it: Kind) -> None:
    """Shut off, on a local chain."""
    it.guest().chain().start().off()


@kind
def off_uefi_tpm(it: Kind) -> None:
    """Shut off, with a UEFI variable and a TPM's NV index of its own."""
    on_shared(it).uefi_and_tpm().start().off()


@kind
def saved(it: Kind) -> None:
    """After `virsh managedsave`."""
    on_shared(it).start().save()


@kind
def autostart(it: Kind) -> None:
    """Starts with its host."""
    on_shared(it).start().do("autostart")


@kind
def isos(it: Kind) -> None:
    """An install ISO and a cloud-init ISO, which only its host has."""
    guest = on_shared(it).cd(IMAGES + "/netinst.iso")
    guest.cd(guest.local("-cidata.iso"), "hdd").start()


@kind
def empty_cd(it: Kind) -> None:
    """An empty CD drive."""
    on_shared(it).cd().start()


@kind
def snapshots_internal(it: Kind) -> None:
    """Two internal snapshots, with memory."""
    on_shared(it).start().snapshot("installed").snapshot("before-upgrade")


@kind
def snapshot_external(it: Kind) -> None:
    """An external snapshot of a local disk."""
    on_local(it).start().snapshot("before-upgrade", "--disk-only")


@kind
def luks(it: Kind) -> None:
    """A local qcow2 disk with LUKS. Every host has the secret."""
    guest = it.guest()
    encryption = guest.secret(it.zoo.hosts.values())
    guest.attach(guest.image(guest.local(), encrypted=True), more=encryption).start()


@kind
def pool_volume(it: Kind) -> None:
    """A volume of the local pool `default`, which every host has."""
    guest = it.guest()
    name = os.path.basename(guest.image(guest.local()))
    virsh(guest.host, "pool-refresh", "default")
    guest.attach("default/" + name).start()


@kind
def block(it: Kind) -> None:
    """A local block device. Each destination has an empty one of that name and size."""
    guest = it.guest()
    for name in it.source, *DESTINATIONS:
        it.zoo.device(it.zoo.hosts[name], "/dev/guests/" + guest.name)
    guest.disk("/dev/guests/" + guest.name, "raw").start()


@kind
def block_qcow2(it: Kind) -> None:
    """A qcow2 image on a local block device."""
    guest = it.guest()
    device, image = it.zoo.device(guest.host, "/dev/guests/" + guest.name), guest.image(guest.local("-first.qcow2"))
    on(guest.host, "dd", "if=" + image, "of=" + device)
    guest.attach(device).start()


@kind
def off_block(it: Kind) -> None:
    """Shut off, on a local block device. Each destination has an empty one of that name and size."""
    block(it)
    it.guests[0].off()


@kind
def same_name(it: Kind) -> None:
    """Two guests of two hosts, with local disks of one name. Both must go to b1."""
    for host in SOURCES:
        it.guest("-" + host, host).disk(IMAGES + "/debian12.qcow2").start().only_to = "b1"


@kind
def consoles(it: Kind) -> None:
    """VNC at a fixed port, and a serial log file."""
    guest = on_shared(it)
    guest.serial_log = f"/var/log/libvirt/qemu/{guest.name}-serial.log"
    guest.devices += (f"<serial type='file'><source path='{guest.serial_log}' append='on'/></serial>"
                      "<graphics type='vnc' port='5911' autoport='no'/><video><model type='vga'/></video>")
    guest.start()


@kind
def transient(it: Kind) -> None:
    """Made by `virsh create`, with no stored definition."""
    on_shared(it).start(transient=True)


@kind
def suspended(it: Kind) -> None:
    """Has suspended itself to RAM."""
    guest = it.guest()
    guest.sleep_at, guest.more = 3, "<pm><suspend-to-mem enabled='yes'/></pm>"
    guest.disk(guest.shared()).start()
    if not until(lambda: guest.state() == "pmsuspended", 30):
        raise Fault("the guest does not sleep")


@kind
def kernel(it: Kind) -> None:
    """Boots a kernel and an initrd that only its host has."""
    guest = on_shared(it)
    stem = "/var/lib/libvirt/boot/" + guest.name
    guest.os = (f"<kernel>{guest.file(stem + '-vmlinuz', it.zoo.assemble(KERNEL))}</kernel>"
                f"<initrd>{guest.file(stem + '-initrd', os.urandom(65536))}</initrd><cmdline>ro quiet</cmdline>")
    guest.start()
