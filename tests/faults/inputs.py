"""Seeded inputs. A recipe is [shape, seed, bytes], so the record need not hold the keys."""

import base64
import functools
import hashlib
from collections.abc import Callable
from random import Random

Recipe = tuple[str, int, int]


def noise(dice: Random, size: int) -> bytes:
    return dice.randbytes(size).replace(b"\n", b"\r")


def url(dice: Random, stems: list[bytes]) -> bytes:
    host = int(dice.paretovariate(0.5)) % 5000
    return b"com,host%d)/%d/%s" % (host, dice.randrange(50), dice.randbytes(40).hex().encode())


def tail(dice: Random, stems: list[bytes]) -> bytes:
    """Two or three bytes tell these apart, so the byte bound is at its tightest."""
    return noise(dice, dice.randrange(100, 600))


def bulky(dice: Random, stems: list[bytes]) -> bytes:
    """The bound pays for hardly any of these to go whole, and the leader can look up only their starts."""
    return noise(dice, dice.randrange(4000, 6000))


def twin(dice: Random, stems: list[bytes]) -> bytes:
    """Keys that part late or are prefixes of each other, with empty ones among them."""
    stem = dice.choice(stems)
    return stem[: dice.randrange(len(stem))] + noise(dice, dice.choice((0, 1, 300)))


def hot(dice: Random, stems: list[bytes]) -> bytes:
    return stems[0] if dice.random() < 0.4 else url(dice, stems)


WORDS = [
    b"%s%s" % (start, end) for start in b"news shop blog wiki tag en".split() for end in (b"", b"s", b"-2")
]


def page(dice: Random, stems: list[bytes]) -> bytes:
    """A URL made of words, on which a text model pays."""
    path = b"/".join(dice.choices(WORDS, k=dice.randrange(1, 9)))
    return b"com,host%d)/%s?id=%d" % (int(dice.paretovariate(0.5)) % 5000, path, dice.randrange(10**5))


def cdx(dice: Random, stems: list[bytes]) -> bytes:
    """An index line. One in three is marred anywhere, with the bytes that folding uses among others."""
    surt = page(dice, stems)
    host, path = surt.removeprefix(b"com,").split(b")")
    line = b"%s 2024010112000%d https://www.%s.com%s text/html 200" % (surt, dice.randrange(3), host, path)
    for _ in range(dice.choice((0, 0, 0, 0, 1, 3))):
        at, odd = dice.randrange(len(line)), dice.choice((*b"\xfd\xfe\xff ),./\0", *noise(dice, 3)))
        line = line[:at] + bytes([odd]) + line[at + dice.randrange(2) :]
    return line


def capture(dice: Random, stems: list[bytes]) -> bytes:
    """A CDXJ line. Many share their URL and time, in other recipes too, so only their tails order them.

    Some are cut short, marred or padded, at the edges of head and tail as often as elsewhere.
    """
    is_tied = dice.random() < 0.3
    surt = b"com,host%d)/p%d" % (dice.randrange(5), dice.randrange(300)) if is_tied else page(dice, stems)
    host, path = surt.removeprefix(b"com,").split(b")")
    head = b"%s 2024010112000%d " % (surt, dice.randrange(3))
    number = dice.randrange(12 if is_tied else 10**9)
    digest = base64.b32encode(hashlib.sha1(b"%d" % (number // 3)).digest())
    line = head + b'{"url": "https://www.%s.com%s", "status": "200", "digest": "%s", ' % (host, path, digest)
    line += b'"offset": "%d", "filename": "crawl/2024-%05d.warc.gz"}' % (number, number % 777)
    if dice.random() < 0.9:
        return line
    at = dice.choice((len(head) + dice.randrange(-2, 2), len(line), dice.randrange(len(line))))
    odd = dice.choice((b"", b"", b" ", b"\0", b"\t", b"\xff", b"0", b'"', b"9" * 25, dice.choice(stems)))
    return line[:at] + odd + dice.choice((b"", line[at:], line[at + 1 :]))


def repeat(dice: Random, stems: list[bytes]) -> bytes:
    """Each key is on one origin, a few or all, and some fill several parts."""
    number = int(dice.paretovariate(0.2)) % 20_000
    return stems[number % 300][: 40 + number % 7] + b"%d" % number


def lopsided(dice: Random, stems: list[bytes]) -> bytes:
    """Most slices can pay for whole keys. Those that hold one of the few long tails cannot."""
    key = dice.choice((cdx, page, page, page, page, page))(dice, stems)
    return key + noise(dice, 40_000) if dice.random() < 0.00005 else key


def stub(dice: Random, stems: list[bytes]) -> bytes:
    """So many short prefixes that the nodes' allowances count for little."""
    return noise(dice, 24)


def tiny(dice: Random, stems: list[bytes]) -> bytes:
    """No longer than a fingerprint."""
    return noise(dice, 3)


def padded(dice: Random, stems: list[bytes]) -> bytes:
    """Long, so that a thousand nodes get many ranges, yet quick to make, check and send."""
    return noise(dice, 40) + b"/index.html" * 90


def huge(dice: Random, stems: list[bytes]) -> bytes:
    """Keys of up to 1 MB that part late, among short ones."""
    if dice.random() > 0.01:
        return url(dice, stems)
    return dice.choice(stems[:3]) * dice.choice((1000, 4999, 5000)) + noise(dice, dice.choice((0, 1, 40_000)))


def ordered(dice: Random, stems: list[bytes]) -> bytes:
    """`deal` gives each node a sorted stretch of these, so a range asks few origins."""
    return dice.choice((url, url, url, repeat))(dice, stems)


def paired(dice: Random, stems: list[bytes]) -> bytes:
    """Most come twice in a row, and so on two nodes, of which neither can prove more than three bytes."""
    if len(stems) > 300:
        return stems.pop()
    key = tail(dice, stems)
    stems += [key] * (dice.random() < 0.8)
    return key


Shape = Callable[[Random, list[bytes]], bytes]
SHAPES: dict[str, Shape] = {
    f.__name__: f
    for f in (url, tail, bulky, twin, hot, page, cdx, repeat, lopsided, stub, tiny, padded, huge, ordered)
} | {"paired": paired, "capture": capture, "apart": page}
USUAL_SHAPES = ("hot", "tail", "twin", "url")


@functools.cache
def make_keys(recipe: Recipe) -> list[bytes]:
    shape, seed, size = recipe
    dice = Random(seed)
    stems = [noise(dice, 200) for _ in range(300)]
    keys = []
    while size > 0:
        keys.append(SHAPES[shape](dice, stems))
        size -= len(keys[-1]) + 1
    return keys


def deal(recipe: Recipe, nodes: int) -> list[list[bytes]]:
    keys = make_keys(recipe)
    if recipe[0] == "apart":  # the last node has all of one stretch of keys, and the others are alike
        first, last = sorted(keys)[len(keys) // 8 :: len(keys) // nodes][:2]
        rest = [key for key in keys if not first <= key < last]
        own = [key for key in keys if first <= key < last]
        return [rest[turn :: nodes - 1] for turn in range(nodes - 1)] + [own]
    if recipe[0] != "ordered":
        return [keys[turn::nodes] for turn in range(nodes)]
    keys = sorted(keys)
    return [keys[turn * len(keys) // nodes : (turn + 1) * len(keys) // nodes] for turn in range(nodes)]


def as_text(keys: list[bytes]) -> bytes:
    return b"\n".join([*keys, b""])
