"""`closest`, `limit=-N` and `sort=reverse` seek. They must give what a scan in the table's order does."""

import calendar
import random
import re
from datetime import datetime, timedelta
from functools import cache

import pytest
from http_client import Api
from sorted_keys import submit
from test_cdx import search

BUSY = "org,example)/ "
OPTIONS = [
    "filter=status:200",
    "filter=status:404",  # rare
    "filter=status:500",  # none
    "collapse=digest",
    "collapse=urlkey",
    "collapse=timestamp:6",
    "collapse=timestamp:8&collapse=digest",
    "collapse=urlkey&collapse=status",
    "collapseTime=7",
    "from=2011",
    "to=201406",
]


@cache
def unix_ms(timestamp):
    """As docs/cdx.md has it: a short one stands for its last second, and a wrong number for the nearest."""
    digits = re.findall(r"^\d{0,14}", timestamp)[0]
    whole = digits + "29991231235959"[len(digits) :]
    year, month = int(whole[:4]), min(max(int(whole[4:6]), 1), 12)
    day = min(max(int(whole[6:8]), 1), calendar.monthrange(year, month)[1])
    clock = [min(int(whole[at : at + 2]), most) for at, most in [(8, 23), (10, 59), (12, 59)]]
    fraction = timestamp[14:17] if len(digits) == 14 else ""
    return 1000 * calendar.timegm((year, month, day, *clock)) + int(fraction.ljust(3, "0"))


def timestamp(rng):
    time = datetime(2010, 1, 1) + timedelta(seconds=rng.randrange(6 * 365 * 86400))
    text = f"{time:%Y%m%d%H%M%S}"
    at = rng.randrange(4, 14)
    odd = [text[:at], text[:at] + "Z", text + "123", text[:at] + rng.choice("09") + text[at + 1 :], "-"]
    return rng.choice([*odd, "20120229120000"]) if rng.random() < 0.03 else text


def captures(rng, count):
    lines = []
    for _ in range(count):
        key = BUSY if rng.random() < 0.9 else f"org,{rng.choice(['a', 'example', 'z'])})/{rng.randrange(50)} "
        status = rng.choices([200, 301, 404], [600, 400, 1])[0]
        line = f"{key}{timestamp(rng)} u/{rng.randbytes(40).hex()} m {status} {rng.choice('AAAB')} 9"
        lines += [line.encode()] * rng.choices([1, 2, 40], [1000, 20, 1])[0]
    return lines


def compare_with_scans(api, table, rng, rounds):
    for _ in range(rounds):
        url = rng.choice(["example.org"] * 4 + ["example.org/*"])
        query = "&".join([f"url={url}", *rng.sample(OPTIONS, rng.randrange(3))])
        scanned = search(api, table, query)
        for limit in [1, rng.randrange(2, 300), rng.choice([3, 3000, 10**6])]:
            target = rng.choice(["1999", "2013", "2030", re.sub(r"\D", "2", timestamp(rng))])
            nearest = sorted(scanned, key=lambda line: abs(unix_ms(line.split(" ")[1]) - unix_ms(target)))
            for order, wanted in [
                (f"limit=-{limit}", scanned[-limit:]),
                (f"limit={limit}&sort=reverse", scanned[::-1][:limit]),
                (f"limit={limit}&closest={target}", nearest[:limit]),
            ]:
                is_same = search(api, table, f"{query}&{order}") == wanted
                assert is_same, f"{query}&{order}"


@pytest.mark.parametrize("seed", range(2))
def test_through_deltas_removals_and_takedowns(cluster, seed):
    rng = random.Random(seed)
    lines = captures(rng, 40_000)
    submit(cluster, "t", "--mirror", "before-commit", "--part-size", "200K", keys=lines)
    for month in ["201103", "201512"]:
        cluster.run("merge", "t", "--remove-prefix", BUSY + month, stdin=b"\n".join(captures(rng, 200)))
    cluster.run("takedown", "add", "t", "--prefix", BUSY + "20130", "--prefix", BUSY + "201511")
    cluster.run("takedown", "add", "t", "--keys", "-", stdin=b"\n".join(rng.sample(lines, 200)))
    compare_with_scans(Api(cluster), "t", rng, 10)


@pytest.mark.parametrize("lost", [1, 2])
def test_in_the_spread_copy(cluster, lost):
    rng = random.Random(lost)
    submit(cluster, "t", "--mirror", "never", keys=captures(rng, 20_000))
    leader = int(cluster.leader()[1:])
    cluster.kill(f"n{(leader + lost) % cluster.nodes}")
    compare_with_scans(Api(cluster, node=leader), "t", rng, 5)
