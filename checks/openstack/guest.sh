# shellcheck shell=bash
# Makes /guest in the lab's root: Debian's cloud kernel and busybox. The guest fills 64 MiB with noise, keeps
# rewriting 1 MiB, and answers pings at the address that ends its MAC.
set -euo pipefail
mkdir -p /guest/initrd/{bin,proc,sys,dev,tmp}
cd /guest
cat >initrd/init <<'END'
#!/bin/busybox sh
/bin/busybox --install -s /bin
mount -t proc proc /proc; mount -t sysfs sys /sys; mount -t devtmpfs dev /dev; mount -t tmpfs -o size=90% tmp /tmp
for module in failover net_failover virtio_net; do insmod /$module.ko; done
dd if=/dev/urandom of=/tmp/noise bs=1M count=4 2>/dev/null
for n in $(seq 15); do cp /tmp/noise /tmp/noise-$n; done
ip address add 198.51.100.$((0x$(cut -d: -f6 /sys/class/net/eth0/address)))/24 dev eth0; ip link set eth0 up
while :; do dd if=/tmp/noise of=/tmp/hot bs=1M count=1 2>/dev/null; sleep 2; done
END
chmod +x initrd/init
apt-get -qq download "$(apt-cache depends linux-image-cloud-amd64 | awk '/Depends: linux-image/ {print $2}')" </dev/null
dpkg-deb -x linux-image*.deb unpacked
cp unpacked/boot/vmlinuz* kernel
cp /usr/bin/busybox initrd/bin
for module in failover net_failover virtio_net; do
  xz -dc "$(find unpacked -name $module.ko.xz)" >initrd/$module.ko
done
(cd initrd && find . | cpio -o -H newc --quiet) | gzip >ramdisk
truncate -s 1M disk
rm -r unpacked initrd ./*.deb
