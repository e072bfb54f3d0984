"""Backups follow each other at one place, while the same cluster restores and lists it. Every machine sees
the right server, so no command may call it an old copy. In the control, no backup is made meanwhile."""

import threading
import time

from cases.backups._vault import VAULT, cluster_with_vault


def show(control):
    place = VAULT + "/t"
    c = cluster_with_vault()
    c.must("submit", "t", stdin=b"key\n")
    c.must("backup", "t", place)
    end = time.monotonic() + 10
    said = []

    def repeat(*words):
        while time.monotonic() < end:
            said.append(c.attempt(*words)[2])

    commands = [("restore", "one", place), ("restore", "two", place), ("backup", "list", place)]
    commands += [] if control else [("backup", "t", place)]
    threads = [threading.Thread(target=repeat, args=words) for words in commands]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    wrong = [text for text in said if "has since made" in text]
    return bool(wrong), f"{len(wrong)} of {len(said)} commands said: {wrong[:1]}"
