"""Keys for end-to-end tests, and what a sorter must make of them."""

import itertools
import json
import os
import random
import re
from collections import Counter


def as_lines(keys):
    return b"".join(key + b"\n" for key in keys)


def urls(count, seed=1):
    """Uneven hosts and some duplicates."""
    rng = random.Random(seed)
    keys = [
        b"org,host%d)/%s" % (int(rng.paretovariate(0.7)), rng.randbytes(rng.randrange(1, 40)).hex().encode())
        for _ in range(count)
    ]
    return [rng.choice(keys) if rng.random() < 0.1 else key for key in keys]


def odd_keys(count, seed=1):
    """Empty keys, NUL, CR and 0xFF, and many keys that are prefixes of one another."""
    rng = random.Random(seed)
    return [bytes(rng.choices(b"\x00\r a\xfe\xff", k=rng.randrange(8))) for _ in range(count)]


def distinguishing_prefix_sum(keys):
    keys = sorted(keys)
    shared = [0, *(len(os.path.commonprefix(pair)) for pair in itertools.pairwise(keys)), 0]
    return sum(min(len(key), 1 + max(shared[at], shared[at + 1])) for at, key in enumerate(keys))


def changes(before: list[bytes], after: list[bytes]) -> bytes:
    """What `diff` prints."""
    counts = Counter(after)
    counts.subtract(Counter(before))
    changed = sorted((key, count) for key, count in counts.items() if count)
    return b"".join((b"+\t%s\n" if count > 0 else b"-\t%s\n") % key * abs(count) for key, count in changed)


def without_takedown_lines(text: bytes) -> bytes:
    """Of what `diff` has printed."""
    return re.sub(rb"(?m)^!(\t.*\n?|\Z)", b"", text)


def submit(cluster, table, *options, keys=()):
    """Runs a job that must commit, and returns its report."""
    done = cluster.run("submit", table, *options, stdin=as_lines(keys))
    return json.loads(cluster.run("job", "report", job_of(done)).stdout)


def job_of(done):
    """The id that `submit` prints first."""
    found = re.match(rb"job ([0-9a-f]{12})\n", done.stderr)
    assert found, done.stderr
    return found[1].decode()


def read(cluster, table, *options):
    """The keys that `cat` prints."""
    *keys, rest = cluster.run("cat", table, *options).stdout.split(b"\n")
    assert rest == b""
    return keys


def table_names(cluster, kind="tables"):
    return [table["name"] for table in cluster.json("ls", "--json")[kind]]
