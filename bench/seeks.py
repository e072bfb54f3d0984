"""Times the last and the closest capture of a URL that has a million, and checks each answer.

python3 -m bench.seeks [--binary FILE] [--captures N]
"""

import argparse
import bisect
import http.client
import json
import os
import random
import signal
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

URL = "org,example)/ "
START_S, END_S = 946_684_800, 1_767_225_600  # 2000 to 2025


def stamp(second: int) -> str:
    return time.strftime("%Y%m%d%H%M%S", time.gmtime(second))


class Archive:
    def __init__(self, binary: Path, folder: Path) -> None:
        self.binary, self.folder = binary, folder
        self.dice = random.Random()
        self.shown: dict[int, str] = {}  # by second

    def run(self, *words: object, stdin: str = "") -> str:
        env = os.environ | {"PREFIXSORT_CLUSTER": str(self.folder / "cluster.json")}
        command = [str(word) for word in (self.binary, *words)]
        return subprocess.check_output(command, env=env, input=stdin, text=True, stderr=subprocess.DEVNULL)

    def capture(self, count: int) -> str:
        seconds = set(self.dice.sample(range(START_S, END_S), count)) - self.shown.keys()
        for second in seconds:
            status, digest = self.dice.choice([200, 200, 301]), self.dice.randbytes(16).hex().upper()
            place = f"{self.dice.randrange(9999)} {self.dice.randrange(10**9)} crawl-{second >> 16}.warc.gz"
            fields = f"http://example.org/ text/html {status} {digest} - - {place}"
            self.shown[second] = f"{URL}{stamp(second)} {fields}\n"
        return "".join(self.shown[second] for second in seconds)

    def leave_out(self, start: str) -> str:
        self.shown = {second: line for second, line in self.shown.items() if not line.startswith(URL + start)}
        return URL + start

    def measure(self, label: str, node: int, rounds: int) -> None:
        address = json.loads((self.folder / "cluster.json").read_text())["nodes"][node]["http_address"]
        headers = {"Authorization": "Bearer " + (self.folder / "secrets" / "token").read_text().strip()}
        seconds = sorted(self.shown)
        last = [self.shown[second] for second in seconds[-1000:]]
        last_day = next(line for line in last if line.startswith(last[-1][: len(URL) + 8]))
        connection = http.client.HTTPConnection(address)
        times_ms: dict[str, list[float]] = {}
        for _ in range(rounds):
            target = self.dice.randrange(START_S, END_S)
            at = bisect.bisect(seconds, target)
            near = sorted(seconds[max(at - 10, 0) : at + 10], key=lambda second: abs(second - target))
            for name, query, wanted in [
                ("last", "limit=-1&filter=status:200", [line for line in last if "html 200" in line][-1:]),
                ("last day", "limit=-1&collapse=timestamp:8", [last_day]),
                ("reverse", "sort=reverse&limit=10", last[::-1][:10]),
                ("closest", f"closest={stamp(target)}&limit=10", [self.shown[one] for one in near[:10]]),
            ]:
                began = time.perf_counter()
                connection.request("GET", f"/v1/tables/t/cdx?url=example.org&{query}", headers=headers)
                answer = connection.getresponse().read().decode()
                times_ms.setdefault(name, []).append(1000 * (time.perf_counter() - began))
                assert answer == "".join(wanted), f"{query} gave {answer[:300]}"
        figures = [f"{name} {statistics.median(ms):.1f} ({max(ms):.1f})" for name, ms in times_ms.items()]
        print(f"{label:28}", ", ".join(figures), flush=True)


def measure_all(archive: Archive, captures: int, rounds: int) -> None:
    print("Milliseconds: the median, and the worst")
    lines = archive.capture(captures)
    archive.run("submit", "t", "--mirror", "never", stdin=lines)
    status = json.loads(archive.run("cluster", "status", "--json"))
    leader = int(status["leader"][1:])
    archive.measure("spread", (leader + 1) % 4, rounds)
    os.kill(status["nodes"][(leader + 2) % 4]["pid"], signal.SIGKILL)
    archive.measure("spread, a node killed", (leader + 1) % 4, rounds)
    archive.run("cluster", "up", "--dir", archive.folder)
    archive.run("submit", "t", "--mirror", "before-commit", "--from-scratch", stdin=lines)
    archive.measure("mirrored", (leader + 1) % 4, rounds)
    for year in ["2003", "2007", "2025"]:
        archive.run("merge", "t", stdin=archive.capture(captures // 300))
        archive.run("merge", "t", "--remove-prefix", archive.leave_out(year))
    archive.measure("with deltas and removals", (leader + 1) % 4, rounds)
    for start in ["201", "2024"]:
        archive.run("takedown", "add", "t", "--prefix", archive.leave_out(start))
    archive.measure("and 11 years taken down", (leader + 1) % 4, rounds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path(__file__).parent.parent / "build" / "prefixsort")
    parser.add_argument("--captures", type=int, default=1_000_000)
    parser.add_argument("--rounds", type=int, default=50)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        archive = Archive(options.binary, Path(folder))
        archive.run("cluster", "up", "--dir", folder, "--nodes", 4, "--threads", 1)
        try:
            measure_all(archive, options.captures, options.rounds)
        finally:
            archive.run("cluster", "down")


if __name__ == "__main__":
    main()
