"""Writes history.jsonl, a line for each request or fault, and keeps the answers' bodies."""

import itertools
import json
import threading
import time
import zlib

BEGAN = time.monotonic()
LOCK, STOP, IDS = threading.Lock(), threading.Event(), itertools.count(1)
HISTORY, BODIES = open("history.jsonl", "w"), open("bodies", "wb")
SEEN: set[str] = set()
JOBS: list[str] = []


def now():
    return time.monotonic() - BEGAN


def note(op, **more):
    op.update(more)
    op.setdefault("t1", now())
    op.setdefault("t0", op["t1"])
    op.setdefault("id", next(IDS))
    with LOCK:
        HISTORY.write(json.dumps(op) + "\n")
        HISTORY.flush()


def digest(body):
    mark = f"{len(body)}:{zlib.crc32(body):08x}{zlib.adler32(body):08x}"
    with LOCK:
        if mark not in SEEN and len(body) < 300_000 and BODIES.tell() < 300 << 20:
            SEEN.add(mark)
            BODIES.write(mark.encode() + b"\n" + body)
    return mark
