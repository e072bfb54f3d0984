"""Keys for the cases, and what a table of them must hold."""

import hashlib
import os
import random
import subprocess
from pathlib import Path

from cluster_fixture import BINARY, run
from sorted_keys import as_lines

from cases.rig.basics import ROOT

# Ordinary CDX filters that are not quick. No line of `captures` passes the last.
KINDS = "css js png jpg gif svg ico woff ttf xml json zip mp3 mp4 webm webp".split()
FILTERS = "".join(f"&filter=!~url:.*/.*/.*[.]({kind}|{kind.upper()})$" for kind in KINDS)
SEARCH = f"/v1/tables/t/cdx?url=*.example.org{FILTERS}&filter=status:404"


def write(path, lines):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_bytes(b"".join(lines))
    return path


def write_keys(path, keys):
    return write(path, [as_lines(keys)])


def url_text(tag, count):
    name = tag.encode()
    digests = (hashlib.md5(b"%s%d" % (name, n)).hexdigest().encode() for n in range(count))
    return b"".join(b"org,example)/%s/%s/%d\n" % (digest, name, n) for n, digest in enumerate(digests))


def url_lines(tag, count, seed=1):
    dice = random.Random(f"{tag}{seed}")
    return [
        f"org,{tag}{dice.randrange(50):02})/page/{dice.getrandbits(48):012x} {at}\n".encode()
        for at in range(count)
    ]


def captures(count):
    """CDXJ lines of one host."""
    return "".join(
        f'org,example)/page/{n} 20200101000000 {{"url": "https://example.org/page/{n}", "mime": "text/html", '
        f'"status": "200", "length": "{n % 999}", "offset": "{n}", "filename": "a.warc.gz"}}\n'
        for n in range(count)
    ).encode()


def local_files(count=4, each=5000):
    """Gives each node a file. Returns all lines, and the pattern."""
    lines = []
    for node in range(count):
        lines += (mine := url_lines(f"host{node}-", each))
        write(f"{ROOT}/in/n{node}/keys.txt", mine)
    return lines, ROOT + "/in/{node}/*.txt"


def generate(path, *words):
    """Writes what `prefixsort gen` prints, and returns the file's full name."""
    with open(path, "wb") as out:
        subprocess.run([BINARY, "gen", *map(str, words)], stdout=out, check=True)
    return os.path.abspath(path)


def url_file(path, size, seed=1):
    generate(path, "urls", "--bytes", size, "--seed", seed)
    return path


def url_keys(size, seed):
    return run("gen", "urls", "--bytes", size, "--seed", seed).stdout.splitlines()


def random_keys(size):
    """Writes keys with short random prefixes and long tails. Returns the file and the right table."""
    text = run("gen", "binary", "--bytes", size).stdout
    return write(ROOT + "/in/keys", [text]), sorted_text(text)


def sorted_text(text):
    return as_lines(sorted(text.split(b"\n")[:-1]))


def sorted_lines(lines):
    return as_lines(sorted(line[:-1] for line in lines))


def digest_of(*paths):
    """Of the files' lines, as GNU sort orders them."""
    text = subprocess.check_output(["sort", *paths], env=os.environ | {"LC_ALL": "C"})
    return hashlib.md5(text).hexdigest()
