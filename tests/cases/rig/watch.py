"""Waiting for the moment at which some process uses a file."""

import ctypes
import os
import select

IN_ACCESS, IN_OPEN = 0x1, 0x20


class Watch:
    def __init__(self, path, event):
        libc = ctypes.CDLL(None)
        self.events = libc.inotify_init()
        assert libc.inotify_add_watch(self.events, os.fsencode(path), event) >= 0

    def wait(self):
        assert select.select([self.events], [], [], 60)[0], "nobody used the file"
