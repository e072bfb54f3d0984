"""Times CDX queries, paging and deletes, one at a time, on a local cluster. Every answer is checked."""

import argparse
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "tests"))
from cluster_fixture import Cluster  # noqa: E402
from http_client import Api  # noqa: E402


def capture(number: int) -> bytes:
    line = b"org,example)/%08d 20200101000000 http://example.org/%08d text/html %d D%031d - - 9 %d a.gz\n"
    return line % (number, number, 404 if number % 100 == 0 else 200, number, number)


def measure(name: str, repeats: int, request: Callable[[int], bool]) -> None:
    began = time.monotonic()
    assert all(map(request, range(repeats))), f"a wrong answer: {name}"
    print(f"{name}: {1000 * (time.monotonic() - began) / repeats:.2f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("captures", type=int, help="at least 10,000")
    lines = [capture(number) for number in range(parser.parse_args().captures)]
    with tempfile.TemporaryDirectory() as folder, Cluster(folder) as cluster:
        cluster.run("submit", "t", "-u", "--mirror", "before-commit", stdin=b"".join(lines))
        api = Api(cluster)

        def gives(query: str, wanted: list[bytes]) -> bool:
            return api.get(f"/outback/t?{query}") == b"".join(wanted)

        def resumes(_: int) -> bool:
            query = "url=example.org/*&limit=1000&showResumeKey=true&resolveRevisits=true&fl=offset"
            key = b""
            found: list[int] = []
            while len(found) < min(len(lines), 100_000):
                answer = api.get(f"/v1/tables/t/cdx?{query}&resumeKey={key.decode().strip()}")
                offsets, _gap, key = answer.partition(b"\n\n")
                found += [int(offset) for offset in offsets.split()]
            return found == list(range(len(found)))

        def deletes(first: int, count: int) -> bool:
            answer = api.call("POST", "/outback/t/delete", b"".join(lines[first : first + count]))
            return answer == b"Deleted %d records\n" % count and gives(f"url=example.org/{first:08}", [])

        measure("look-up", 5000, lambda at: gives(f"url=example.org/{at:08}", [lines[at]]))
        measure("filtered scan", 5, lambda _: gives("url=*.example.org&filter=status:404", lines[::100]))
        measure("resumed listing", 1, resumes)
        measure("delete of 1", 10, lambda at: deletes(at, 1))
        measure("delete of 1,000", 5, lambda at: deletes(1000 * (at + 1), 1000))


if __name__ == "__main__":
    main()
