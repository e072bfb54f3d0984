"""Readers of a clerk's tables and view. They use every route, and note what each read gave."""

import contextlib
import http.client
import json
import math
import shutil
import subprocess
from collections.abc import Callable
from random import Random
from typing import NamedTuple

from ..sorted_keys import without_takedown_lines
from .checker import TAKEN_DOWN
from .ledger import Books, Keys, Read, difference, digest_of, shown
from .other_reads import connect
from .record import PROGRESS_LIMIT_S
from .scenarios import expect
from .testbed import Node, Testbed

HOSTS = 30
MISSING = ("no table", "has no version")
Due = Callable[[Books], Keys | None]


class Answer(NamedTuple):
    status: int  # an exit code, or else HTTP's, which is 0 if no whole answer came
    body: bytes
    said: str  # the message, or the ETag


def host_prefix(host: int) -> str:
    return f"com,h{host:02})/"


class Desk:
    """Runs commands and requests, and records each with what came back."""

    def __init__(self, bed: Testbed) -> None:
        self.bed = bed
        self.hiding_until = 0.0  # the end of the last `takedown add`

    def note(self, asked: str, start: float, answer: Answer) -> Answer:
        said = answer.said if answer.status < 400 else answer.body.decode(errors="replace")
        self.bed.record.add(
            "asked", start=start, asked=asked, status=answer.status, bytes=len(answer.body), said=said
        )
        return answer

    def command(self, *words: object, text: bytes = b"") -> Answer:
        start, line = self.bed.record.now(), [*map(str, words), "--cluster", str(self.bed.file)]
        if hides := words[:2] == ("takedown", "add"):
            self.hiding_until = math.inf
        done = subprocess.run(
            [self.bed.setup.binary, *line], input=text, capture_output=True, timeout=2 * PROGRESS_LIMIT_S
        )
        if hides:
            self.hiding_until = self.bed.record.now()
        answer = Answer(done.returncode, done.stdout, done.stderr.decode())
        self.note(" ".join(line[:-2]), start, answer)
        expect(done.returncode in (0, 1), f"{words} ended with {done.returncode}: {answer.said}")
        return answer

    def request(self, node: Node, path: str, token: str = "", body: bytes | None = None) -> Answer:
        start, answer = self.bed.record.now(), Answer(0, b"", "")
        connection, headers = connect(self.bed, node, 5 if body is None else PROGRESS_LIMIT_S / 2)
        headers |= {"Authorization": f"Bearer {token}"} if token else {}
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("GET" if body is None else "POST", path, body, headers)
            response = connection.getresponse()
            answer = Answer(response.status, response.read(), response.getheader("ETag", ""))
        return self.note(f"{node.name} {path}", start, answer)


class Patron:
    def __init__(self, desk: Desk, books: Callable[[], Books], token: str) -> None:
        self.desk, self.bed, self.books, self.token = desk, desk.bed, books, token
        self.reads: list[Read] = []
        self.overtaken: list[tuple[Read, list[str]]] = []  # with the names read; the clerk judges each excuse
        self.tagged: dict[tuple[str, str], bytes] = {}
        self.must_succeed = False

    def any_name(self, dice: Random) -> str:
        name, ledger = dice.choice(list(self.books().items()))
        if ledger.members or dice.random() < 0.7:
            return name
        return f"{name}@{max(1, max(ledger.versions, default=0) + dice.choice((1, 0, 0, -1, -2)))}"

    def add(self, start: float, what: str, due: Due, text: bytes | None, is_whole: bool = True) -> None:
        if text and (what.startswith("diff ") or "/changes?" in what):
            text = without_takedown_lines(text)
        # Whether an old version is still kept is the clerk's to check.
        if text is not None or "@" not in what and "changes" not in what:
            size, digest = (0, None) if text is None else (len(text), digest_of(text))
            self.reads.append(Read(start, self.bed.record.now(), what, due, size, digest, is_whole))

    def get(self, dice: Random, node: Node, path: str, due: Due) -> None:
        start = self.bed.record.now()
        status, body, tag = self.desk.request(node, path, dice.choice(("", self.token)))
        expect(status in (0, 200, 404, 503), f"{path} got {status} from {node.name}: {body[:300]!r}")
        if status in (200, 404):
            self.add(start, f"{node.name} {path}", due, body if status == 200 else None)
        if status == 200 and tag:
            digest = digest_of(body)
            expect(self.tagged.setdefault((path, tag), digest) == digest, f"{path} changed under ETag {tag}")

    def run(self, due: Due, *words: object) -> bool:
        start = self.bed.record.now()
        code, text, said = self.desk.command(*words)
        is_missing = code == 1 and not text and any(sign in said for sign in MISSING)
        if code == 0 or text or is_missing:
            self.add(start, " ".join(map(str, words)), due, None if is_missing else text, code == 0)
        is_overtaken = TAKEN_DOWN in said and start < self.desk.hiding_until
        if is_overtaken and self.must_succeed:
            read = Read(start, self.bed.record.now(), str(words), due, len(text), digest_of(text), False)
            self.overtaken.append((read, [*map(str, words[1:])]))
        expect(code == 0 or is_missing or is_overtaken or not self.must_succeed, f"{words} failed: {said}")
        return code == 0

    def look_up(self, dice: Random, node: Node) -> None:
        name, host, most = self.any_name(dice), dice.randrange(HOSTS), dice.choice((1, 7, 100))
        prefix, url = host_prefix(host), f"url=h{host:02}.com/*"
        path, cut = dice.choice(
            (
                (f"/v1/tables/{name}/keys?prefix={prefix}", slice(None)),
                (f"/v1/tables/{name}/keys?prefix={prefix}&limit={most}", slice(most)),
                (f"/v1/tables/{name}/cdx?{url}", slice(None)),
                (f"/v1/tables/{name}/cdx?{url}&limit=-{most}", slice(-most, None)),
                (f"/v1/tables/{name}/cdx?{url}&sort=reverse", slice(None, None, -1)),
                (f"/outback/{name}?{url}", slice(None)),
            )
        )

        def due(books: Books) -> Keys | None:
            keys = shown(books, name, prefix.encode(), prefix.encode() + b"\xff")
            return keys and keys[cut]

        self.get(dice, node, path, due)

    def cat(self, name: str) -> bool:
        return self.run(lambda books: shown(books, name), "cat", name)

    def diff(self, dice: Random, before: str, after: str) -> None:
        def due(books: Books) -> Keys | None:
            return difference(books, before, after)

        (table, old), (other, new) = before.split("@"), after.split("@")
        if table == other and dice.random() < 0.5:
            path = f"/v1/tables/{table}/changes?from={old}&to={new}"
            self.get(dice, dice.choice(self.bed.nodes), path, due)
        else:
            self.run(due, "diff", before, after)

    def export(self, dice: Random, name: str) -> None:
        start, folder = self.bed.record.now(), self.bed.exports / f"export-{dice.getrandbits(48)}"
        code = self.desk.command("export", name, folder, "--parts", 3, *["--shared"] * dice.randrange(2))[0]
        if code == 0 or folder.exists():
            text = b"".join(path.read_bytes() for path in sorted(folder.glob("part-*")))
            self.add(start, f"export {name}", lambda books: shown(books, name), text)
            shutil.rmtree(folder)

    def read_much(self, dice: Random) -> None:
        name, other = self.any_name(dice), self.any_name(dice)
        if "@" in name and "@" in other:
            self.diff(dice, name, other)
        elif dice.random() < 0.3:
            self.export(dice, name)
        else:
            self.cat(name)

    def leaf(self, dice: Random, name: str) -> None:
        """By pages or resume keys, each from any node. Nothing may change meanwhile."""

        def ask(query: str) -> bytes:
            path = f"/v1/tables/{name}/cdx?url=*.com&{query}"
            status, body, _ = self.desk.request(dice.choice(self.bed.nodes), path, self.token)
            expect(status in (0, 200, 503), f"{path} got {status}: {body[:300]!r}")
            if status != 200:
                raise ConnectionError
            return body

        start, text, key = self.bed.record.now(), b"", b""
        with contextlib.suppress(ConnectionError):
            if by_pages := dice.random() < 0.5:
                for page in range(json.loads(ask("showNumPages=true&pageSize=1"))["pages"]):
                    text += ask(f"pageSize=1&page={page}")
            while not by_pages and (key or not text):
                resume = f"&resumeKey={key.decode().strip()}" if key else ""
                lines, gap, key = ask(f"showResumeKey=true&limit=2500&output=text{resume}").partition(b"\n\n")
                text += lines + gap[:1]
                if not lines:
                    break
            what = f"{name} by {'pages' if by_pages else 'resume keys'}"
            self.add(start, what, lambda books: shown(books, name), text)
