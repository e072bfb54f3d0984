"""A job's input files: a recipe's keys dealt to their holders, then changed night by night."""

import functools
import gzip
import os
from collections.abc import Callable
from pathlib import Path
from random import Random

from .inputs import Recipe, as_text, deal, make_keys

# The lines of each file, by its holder and its number there.
Files = dict[tuple[int, int], list[bytes]]
Fresh = Callable[[float], list[bytes]]
Change = Callable[[Files, Fresh, Random], Files]

HEADER = b" CDX N b a m s k r M S V g"


def holders_of(files: Files) -> int:
    return 1 + max(holder for holder, _ in files)


def next_number(files: Files) -> int:
    return 1 + max(number for _, number in files)


def news(files: Files, fresh: Fresh, dice: Random) -> list[bytes]:
    """Two in a hundred. Some repeat an old key, extend it or cut it short, which changes its share of D."""
    old = [key for lines in files.values() for key in dice.sample(lines, len(lines) // 500)]
    near = [dice.choice((key, key, key + b"0", key[:-1])) for key in old]
    return fresh(0.018) + near


def unchanged(files: Files, fresh: Fresh, dice: Random) -> Files:
    return files


def appended(files: Files, fresh: Fresh, dice: Random) -> Files:
    keys, holders, number = news(files, fresh, dice), holders_of(files), next_number(files)
    return files | {(holder, number): keys[holder::holders] for holder in range(holders)}


def rewritten(files: Files, fresh: Fresh, dice: Random) -> Files:
    keys = news(files, fresh, dice)
    return {
        name: [key for key in lines if dice.random() > 0.01] + keys[turn :: len(files)]
        for turn, (name, lines) in enumerate(files.items())
    }


def grown(files: Files, fresh: Fresh, dice: Random) -> Files:
    """Every file is written anew, with a third more keys."""
    keys = fresh(0.3)
    return {name: lines + keys[turn :: len(files)] for turn, (name, lines) in enumerate(files.items())}


def moved(files: Files, fresh: Fresh, dice: Random) -> Files:
    keys = [key for lines in rewritten(files, fresh, dice).values() for key in lines]
    dice.shuffle(keys)
    holders = holders_of(files)
    return {(holder, 0): keys[holder::holders] for holder in range(holders)}


def renewed(files: Files, fresh: Fresh, dice: Random) -> Files:
    keys, holders = fresh(1), holders_of(files)
    return {(holder, 0): keys[holder::holders] for holder in range(holders)}


def passed_on(files: Files, fresh: Fresh, dice: Random) -> Files:
    """Whole files change their holder."""
    return {((holder + 1) % holders_of(files), number): lines for (holder, number), lines in files.items()}


def doubled(files: Files, fresh: Fresh, dice: Random) -> Files:
    """Two files have the same bytes, and both count."""
    return files | {(0, next_number(files)): files[max(files, key=lambda name: name[::-1])]}


def dropped(files: Files, fresh: Fresh, dice: Random) -> Files:
    """The newest file goes, unless it is its holder's only one."""
    newest = max(files, key=lambda name: name[::-1])
    return {name: lines for name, lines in files.items() if name != newest or name[1] == 0}


def edited(files: Files, fresh: Fresh, dice: Random) -> Files:
    """One byte of one file changes. `write_file` keeps its inode, size and time."""
    name = dice.choice(sorted(files))
    lines = list(files[name])
    if filled := [at for at, key in enumerate(lines) if key]:
        at = dice.choice(filled)
        lines[at] = lines[at][:-1] + (b"y" if lines[at].endswith(b"z") else b"z")
    return files | {name: lines}


def lumped(files: Files, fresh: Fresh, dice: Random) -> Files:
    """A third more keys, all under one host, so that one range outgrows the others."""
    return files | {(0, next_number(files)): [b"com,host2)/lump/" + key for key in fresh(0.3)]}


def tailed(files: Files, fresh: Fresh, dice: Random) -> Files:
    """A third of the keys end otherwise, which no look at their starts or their number shows."""
    return {
        name: [key + b"0" if dice.random() < 0.3 else key for key in lines] for name, lines in files.items()
    }


def narrowed(files: Files, fresh: Fresh, dice: Random) -> Files:
    """Only the lowest third of the keys stay."""
    keys = sorted(key for lines in files.values() for key in lines)
    limit = keys[len(keys) // 3]
    return {name: [key for key in lines if key < limit] for name, lines in files.items()}


CHANGES: dict[str, Change] = {
    f.__name__: f
    for f in (unchanged, appended, rewritten, moved, renewed, passed_on, doubled, dropped, edited, lumped)
}
# These switch the form of every file, and leave its keys alone.
CHANGES |= {"headed": unchanged, "packed": unchanged}
# Seeds do not draw these.
DIRECTED_CHANGES: dict[str, Change] = {f.__name__: f for f in (tailed, grown, narrowed)}


@functools.cache
def keys_by_file(recipe: Recipe, holders: int, changes: tuple[str, ...]) -> Files:
    if not changes:
        return {(holder, 0): keys for holder, keys in enumerate(deal(recipe, holders))}
    shape, seed, size = recipe
    dice = Random(f"night {seed} {len(changes)}")

    def fresh(share: float) -> list[bytes]:
        return make_keys((shape, dice.getrandbits(48), int(size * share)))

    change = (CHANGES | DIRECTED_CHANGES)[changes[-1]]
    return change(keys_by_file(recipe, holders, changes[:-1]), fresh, dice)


def lines_by_file(recipe: Recipe, holders: int, changes: tuple[str, ...]) -> Files:
    header = [HEADER] * (changes.count("headed") % 2)
    return {name: header + keys for name, keys in keys_by_file(recipe, holders, changes).items()}


def write_file(path: Path, lines: list[bytes], changes: tuple[str, ...]) -> None:
    """Leaves a file alone if it is right already. One that keeps its size keeps its time too."""
    data = as_text(lines)
    data = gzip.compress(data, 1, mtime=0) if changes.count("packed") % 2 else data
    before = path.stat() if path.exists() else None
    if before and path.read_bytes() == data:
        return
    path.write_bytes(data)
    if before and before.st_size == len(data):
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
