"""A file system in memory that fails a chosen operation, and forgets all that was not synced when its power is cut.

It promises no more than POSIX does: a name lasts only once its own folder is synced. As under Linux, a failed
sync of a file loses its unsynced data, while the page cache goes on showing them.

Its one argument is the mount point, in which each boot has a folder of its number. It answers each line of its input:

    fail N KINDS [cut]   fails the Nth operation that matches, from now on, and with `cut` all later ones too
    hold, go             no operation between these counts
    struck               names the operation that was failed, if any
    reboot               cuts the power, and gives the next boot's number
"""
import errno
import itertools
import os
import re
import stat
import subprocess
import sys
import threading
import time

from fusepy import FUSE, FuseOSError, Operations

COUNTED = {"create", "open", "read", "write", "truncate", "fsync", "fsyncdir", "mkdir", "unlink", "link", "rename",
           "readdir"}
# These go on working after a power cut, or nothing could be looked up or closed.
MINOR = {"getattr", "statfs", "flush"}


class Node:
    numbers = itertools.count(2)

    def __init__(self, mode):
        self.mode, self.number, self.written_ns = mode, next(self.numbers), time.time_ns()
        self.content = {} if stat.S_ISDIR(mode) else bytearray()
        self.synced = self.content.copy()

    def lose_unsynced(self):
        self.content = self.synced.copy()
        for child in self.content.values() if stat.S_ISDIR(self.mode) else ():
            child.lose_unsynced()

    def resize(self, length):
        del self.content[length:]
        self.content.extend(bytes(length - len(self.content)))


class Storage(Operations):
    use_ns = True

    def __init__(self):
        self.root, self.mutex, self.opened = Node(stat.S_IFDIR | 0o755), threading.Lock(), []
        self.boot, self.left, self.kinds, self.cuts, self.held, self.struck = 0, 0, "", False, False, ""

    def obey(self, verb, count="0", kinds="", cut=""):
        if verb == "fail":
            self.left, self.kinds, self.cuts, self.struck = int(count), kinds, bool(cut), ""
        elif verb in ("hold", "go"):
            self.held = verb == "hold"
        elif verb == "reboot":
            self.root.lose_unsynced()
            self.boot, self.left, self.cuts = self.boot + 1, 0, False
            return self.boot
        return self.struck

    def __call__(self, kind, path, *arguments):
        with self.mutex:
            if kind in COUNTED:
                if path.split("/")[1] != str(self.boot) or (self.cuts and self.struck):
                    raise FuseOSError(errno.EIO)
            if kind in COUNTED | MINOR:
                if not self.held and re.fullmatch(self.kinds, kind + path):
                    self.left -= 1
                    if self.left == 0:
                        self.strike(kind, path, arguments)
            return super().__call__(kind, path, *arguments)

    def strike(self, kind, path, arguments):
        self.struck = kind + " " + path
        if kind == "fsync":
            node = self.opened[arguments[-1]]
            length = len(node.content)
            node.lose_unsynced()
            node.resize(length)
        raise FuseOSError(errno.EIO)

    def find(self, path):
        node = self.root
        for name in path.split("/")[2:]:
            if name not in node.content:
                raise FuseOSError(errno.ENOENT)
            node = node.content[name]
        return node

    def name(self, path, node):
        self.find(os.path.dirname(path)).content[os.path.basename(path)] = node

    def init(self, path):
        print("mounted", flush=True)

    def getattr(self, path, handle=None):
        node = self.find(path)
        size = len(node.content)
        return dict(st_mode=node.mode, st_ino=node.number, st_nlink=1, st_size=size, st_blocks=size // 512,
                    st_mtime=node.written_ns, st_uid=os.getuid())

    def statfs(self, path):
        return dict(f_bsize=4096, f_frsize=4096, f_blocks=1 << 20, f_bfree=1 << 20, f_bavail=1 << 20, f_namemax=255)

    def readdir(self, path, handle):
        return list(self.find(path).content)

    def mkdir(self, path, mode):
        self.name(path, Node(stat.S_IFDIR | mode))

    def create(self, path, mode):
        self.name(path, Node(mode))
        return self.open(path, 0)

    def open(self, path, flags):
        self.opened.append(self.find(path))
        return len(self.opened) - 1

    def link(self, path, existing):
        self.name(path, self.find(existing))

    def unlink(self, path):
        del self.find(os.path.dirname(path)).content[os.path.basename(path)]

    def rename(self, path, new):
        self.link(new, path)
        self.unlink(path)

    def read(self, path, size, offset, handle):
        return bytes(self.opened[handle].content[offset:offset + size])

    def write(self, path, data, offset, handle):
        node = self.opened[handle]
        node.resize(max(offset, len(node.content)))
        node.content[offset:offset + len(data)] = data
        node.written_ns = time.time_ns()
        return len(data)

    def truncate(self, path, length, handle=None):
        self.find(path).resize(length)

    def fsync(self, path, data_only, handle):
        self.opened[handle].synced = self.opened[handle].content.copy()

    def fsyncdir(self, path, data_only, handle):
        self.find(path).synced = self.find(path).content.copy()


def serve(storage):
    for line in sys.stdin:
        with storage.mutex:
            print(storage.obey(*line.split()), flush=True)
    subprocess.run(["umount", "--lazy", sys.argv[1]], check=False)
    os._exit(0)


if __name__ == "__main__":
    served = Storage()
    threading.Thread(target=serve, args=(served,), daemon=True).start()
    FUSE(served, sys.argv[1], foreground=True, nothreads=True, use_ino=True, kernel_cache=True, big_writes=True,
         attr_timeout=600, entry_timeout=600)
