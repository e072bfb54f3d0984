"""Disks and mounts that fill up, die or hang. All are in the case's own mount namespace."""

import contextlib
import fcntl
import os
import signal
import struct
import subprocess
import time
from pathlib import Path

from cases.rig.basics import need, need_program, need_root, shell, until, wait

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, 2


def make_ext4(image, megabytes, options="-m 0"):
    need_root("loop devices")
    need(subprocess.run(["losetup", "--find"], capture_output=True).returncode == 0, "loop devices")
    shell(f"truncate -s {megabytes}M {image} && mkfs.ext4 -q {options} {image}")


def write_alike_on_fresh_disks(texts, apart=False):
    """Gives each file a tmpfs of its own. Unless `apart`, all get the same inode number and times."""
    for shard in texts:
        shell(f"mkdir -p {shard.parent} && mount -t tmpfs -o size=4m disk {shard.parent}")

    def write_alike():
        for shard, text in texts.items():
            # A file that has been looked at, even by Python's `open`, may get finer times.
            shard.unlink(missing_ok=True)
            os.write(descriptor := os.open(shard, os.O_CREAT | os.O_WRONLY), text)
            os.close(descriptor)
            if apart:
                time.sleep(0.05)
        return apart or len({(s.st_ino, s.st_mtime_ns, s.st_ctime_ns) for s in map(Path.stat, texts)}) == 1

    need(wait(write_alike, 10, 0.02), "a kernel that gives such files the same inode number and times")


def mount_image(image, folder):
    shell(f"mkdir -p {folder} && mount -o loop {image} {folder}")


def mount_ext4(folder, megabytes=256, options="-m 0"):
    """Gives `folder` a disk of its own."""
    make_ext4(image := f"disk-{os.path.basename(folder)}.img", megabytes, options)
    mount_image(image, folder)


def mount_snapshot(folder, place):
    """Shows what a folder from `mount_ext4` has now, with its inodes and times, as a stale cache does."""
    image = f"disk-{os.path.basename(folder)}.img"
    shell(f"fsfreeze -f {folder} && cp {image} old-{image} && fsfreeze -u {folder}")
    mount_image(f"old-{image}", place)


def shut_down_filesystem(folder):
    """What the kernel does to a file system whose disk has died: every later open gives EIO."""
    descriptor = os.open(folder, os.O_RDONLY)
    assert os.fstat(descriptor).st_dev != os.stat(".").st_dev, "only a file system that the case made"
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSH))
    os.close(descriptor)


def make_read_only(folder):
    """What ext4 does after an error, with errors=remount-ro."""
    shell(f"mount -o remount,abort {folder}")


def fill_up(folder):
    """By writes, down to the last byte."""
    for number, size in enumerate([1 << 20, 4096, 1]):
        with contextlib.suppress(OSError), open(f"{folder}/filler-{number}", "ab", buffering=0) as out:
            while out.write(b"x" * size):
                pass
        shell(f"sync -f {folder}")


def flip(path, share=0.5):
    with open(path, "r+b") as file:
        file.seek(at := int(os.path.getsize(path) * share))
        byte = file.read(1)[0]
        file.seek(at)
        file.write(bytes([byte ^ 4]))


class Mount:
    """A second view of a folder, through FUSE. To stop its server is like losing a hard NFS mount."""

    def __init__(self, source, place, options=("-o", "attr_timeout=0,entry_timeout=0")):
        need_root("FUSE")
        need_program("bindfs")
        try:
            os.close(os.open("/dev/fuse", os.O_RDWR))
        except OSError:
            need(False, "FUSE")
        self.place = Path(place)
        self.place.mkdir(exist_ok=True)
        self.process = subprocess.Popen(["bindfs", "-f", *options, source, place], start_new_session=True)
        until(lambda: os.path.ismount(place), "the mount")

    def hang(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def close(self):
        self.process.kill()
        self.process.wait()
        shell(f"umount -l {self.place}", check=False)


def mount_bindfs(folder):
    """A disk that hangs, for reads too, while its `bindfs` process is stopped."""
    os.makedirs("behind-bindfs")
    Mount("behind-bindfs", folder, options=())


class Disk:
    """One ext4 image that holds a machine's node folder and its etcd folder, as one data disk does."""

    def __init__(self, cluster, machine, megabytes=256):
        self.top = f"{cluster.folder}/disk{machine}"
        self.image, self.folders = self.top + ".img", cluster.disk(machine)
        make_ext4(self.image, megabytes, "-m 0 -b 4096")
        self.mount()

    def mount(self):
        mount_image(self.image, self.top)
        for folder in self.folders:
            inside = f"{self.top}/{os.path.basename(folder)}"
            os.makedirs(inside, mode=0o700, exist_ok=True)
            shell(f"mkdir -p {folder} && mount --bind {inside} {folder}")

    def copy(self, source, target):
        for folder in [*self.folders, self.top]:
            assert wait(lambda: subprocess.call(["umount", folder]) == 0, 5, 0.1), f"{folder} is in use"
        shell(f"cp --sparse=always {source} {target}")
        self.mount()

    def snapshot(self):
        self.copy(self.image, self.image + ".snapshot")

    def restore(self):
        self.copy(self.image + ".snapshot", self.image)

    def fill(self):
        """By reserving blocks, which takes no time."""
        with open(self.top + "/filler", "ab") as file:
            for step in (1 << 24, 1 << 20, 1 << 16, 1 << 12):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)
                os.fsync(file.fileno())

    def free(self):
        os.unlink(self.top + "/filler")
