"""Keys from short recipes, so that a record need not hold them. Shared by the recorder and the checker."""

import base64
import functools
import random

HOSTS = 120
HOT = (7, 60, 113)
ODD = ("odd", "long")
B32 = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"


def urlkey(host, page):
    return f"org,h{host:03d})/p{page}"


def url(host, page):
    return f"http://h{host:03d}.org/p{page}"


def capture(host, page, number):
    """One line for each (host, page, number). No two share key, time, file and offset."""
    mix = (number * 0x9E3779B97F4A7C15 + host * 7919 + page) * 0xD1342543DE82EF95A5A5A5A5F1 % (1 << 160)
    digest = "".join(B32[mix >> shift & 31] for shift in range(0, 160, 5))
    time = f"20{10 + number % 17}{1 + number // 17 % 12:02d}{1 + number // 204 % 28:02d}12{mix % 60:02d}00"
    name = f"crawl-{number % 41}.warc.gz"
    if host % 2:
        return (
            f"{urlkey(host, page)} {time} {url(host, page)} text/html 200 "
            f"{digest} - - {mix % 9000} {number} {name}"
        ).encode()
    return (
        f'{urlkey(host, page)} {time} {{"url": "{url(host, page)}", "mime": "text/html", "status": "200", '
        f'"digest": "{digest}", "length": "{mix % 9000}", "offset": "{number}", "filename": "{name}"}}'
    ).encode()


def odd(rng):
    start = f"org,h{rng.choice(HOT + (rng.randrange(HOSTS),)):03d})/z".encode()
    kind = rng.randrange(8)
    if kind == 0:
        return rng.choice([b"", b"\xff", b"\xff\xff", b"a", b"org", b"org,h"])
    if kind == 1:
        return start + b"x" * rng.choice([1, 2, 255, 256, 4000, 20000])
    if kind == 2:
        return start + b"y" * 3000 + b"%d" % rng.randrange(30)
    if kind == 3:
        return start + rng.randbytes(rng.choice([40, 900])).hex().encode()
    return start + bytes(rng.choice(b"\x00\x01\t a\x7f\xff") for _ in range(rng.randrange(5)))


@functools.lru_cache(400)
def make(shape, seed, count):
    rng = random.Random(seed)
    if shape == "hot":  # 36 lines in all
        return [capture(rng.choice(HOT), rng.randrange(2), rng.randrange(6)) for _ in range(count)]
    if shape == "fixed":  # those captures, each with one of two other types
        return [key.replace(b"text/html", b"text/v%d" % rng.randrange(2)) for key in make("hot", seed, count)]
    if shape == "busy":  # new captures of six URLs
        return [capture(rng.choice(HOT), rng.randrange(2), rng.randrange(1 << 40)) for _ in range(count)]
    if shape == "host":
        host = rng.randrange(HOSTS)
        return [capture(host, rng.randrange(2, 40), rng.randrange(1 << 40)) for _ in range(count)]
    if shape == "tails":  # a short prefix decides the order
        return [
            b"org,h%03d)/" % rng.randrange(HOSTS) + base64.b64encode(rng.randbytes(600)) for _ in range(count)
        ]
    if shape == "dups":
        few = make("hot", seed, 20) + make("wide", 1, 200)
        return [few[int(len(few) * rng.random() ** 6)] for _ in range(count)]
    if shape == "long":
        starts = [f"org,h{rng.choice(HOT):03d})/z".encode() for _ in range(2)][:count]
        sizes = [70_000, 300_000, (1 << 20) - 12]
        return make("wide", seed, 30) + [
            one + b"w" * rng.choice(sizes) + b"%d" % rng.randrange(3) for one in starts
        ]
    if shape == "odd":
        return make("wide", seed, 30) + [odd(rng) for _ in range(count)]
    return [capture(rng.randrange(HOSTS), rng.randrange(40), rng.randrange(1 << 40)) for _ in range(count)]


def expand(recipes):
    """A shorter recipe of the same shape and seed gives a beginning of a longer one."""
    return [key for recipe in recipes for key in make(*recipe)]


def text(recipes):
    return b"".join(key + b"\n" for key in expand(recipes))
