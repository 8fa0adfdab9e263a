"""Disks and a Linux guest (init.c) for libvirt_hall."""

import glob
import os
import shutil
import subprocess

HERE = os.path.dirname(os.path.abspath(__file__))


def image(hall, name, *options, kind="qcow2"):
    subprocess.run(["qemu-img", "create", "-q", "-f", kind, *options, name, "16M"], check=True, cwd=hall.dir)
    return hall.dir + "/" + name


def disk(path, dev="vda", kind="qcow2", inner=""):
    return (
        "<disk type='file'><driver name='qemu' type='%s'/><source file='%s'>%s</source><target dev='%s' "
        "bus='virtio'/></disk>"
        % (kind, path, inner, dev)
    )


def linux(hall, vm, host, mib=128, devices="", more="", settings="mib=8", machine="pc"):
    kernel = sorted(glob.glob("/boot/vmlinuz-*"))[-1]
    initrd, root = hall.dir + "/initramfs", hall.dir + "/root"
    if not os.path.exists(initrd):
        os.mkdir(root)
        subprocess.run(["gcc", "-static", "-O2", "-w", "-o", root + "/init", HERE + "/init.c", "-lpthread"], check=True)
        listed = subprocess.run(
            ["/sbin/modprobe", "-aD", "-S", kernel.split("vmlinuz-")[1], "virtio_pci", "virtio_blk", "virtio_balloon"],
            capture_output=True,
            text=True,
        ).stdout
        for i, module in enumerate(
            dict.fromkeys(each.split()[1] for each in listed.splitlines() if each.startswith("insmod"))
        ):
            shutil.copy(module, "%s/m%d" % (root, i))
        subprocess.run("ls | cpio -o -H newc --quiet >../initramfs", shell=True, cwd=root, check=True)
    host.define(f"""<domain type='qemu'><name>{vm}</name><memory unit='MiB'>{mib}</memory>{more}
      <os><type arch='x86_64' machine='{machine}'>hvm</type><kernel>{kernel}</kernel><initrd>{initrd}</initrd>
      <cmdline>console=null quiet mitigations=off {settings}</cmdline></os>
      <features><acpi/><tcg><tb-cache unit='MiB'>32</tb-cache></tcg></features>
      <devices><controller type='usb' model='none'/><memballoon model='none'/>
      <serial type='pty'><log file='{hall.dir}/{vm}.out' append='on'/></serial>{devices}</devices></domain>""")
    host.virsh("autostart", vm, check=True), host.virsh("start", vm, check=True)
    hall.rows.append("%s,%s,%s,1,,1,0.004,no" % (vm, host.name, mib / 1024))


def last(hall, vm, n=1):
    return open("%s/%s.out" % (hall.dir, vm), errors="replace").read().split("\n")[-n - 1:-1]


def press(host, vm, letter):
    fd = os.open(host.virsh("ttyconsole", vm, check=True).stdout.strip(), os.O_RDWR | os.O_NOCTTY)
    os.write(fd, letter.encode())
    return fd


def warnings(hall):
    seen = set()
    for host in hall.hosts:
        for line in open("%s/%s-agent.log" % (hall.dir, host), errors="replace"):
            if (" WARN " in line or " ERROR " in line) and line[25:110] not in seen:
                seen.add(line[25:110])
                print("        %s: %s" % (host, line.strip()[11:460]), flush=True)
