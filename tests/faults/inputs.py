"""Seeded inputs. A recipe is [shape, seed, bytes], so the record need not hold the keys."""

import functools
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


def twin(dice: Random, stems: list[bytes]) -> bytes:
    """Keys that part late or are prefixes of each other, with empty ones among them."""
    stem = dice.choice(stems)
    return stem[: dice.randrange(len(stem))] + noise(dice, dice.choice((0, 1, 300)))


def hot(dice: Random, stems: list[bytes]) -> bytes:
    return stems[0] if dice.random() < 0.4 else url(dice, stems)


SHAPES: dict[str, Callable[[Random, list[bytes]], bytes]] = {f.__name__: f for f in (url, tail, twin, hot)}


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


def as_text(keys: list[bytes]) -> bytes:
    return b"\n".join([*keys, b""])
