"""Times PostgreSQL with a synchronous standby on the posts of build/log_bench: 100 CDXJ lines a transaction.

Pin both to the same cores. Each post is sent as text, and made new by a suffix on its lines. The table has an
index on them, as a sorted table needs, unless --no-index is given.
"""

import argparse
import os
import pathlib
import random
import shutil
import subprocess
import tempfile
import time

LINES = 100
SCRIPTS = 128  # the most that pgbench takes
ACCOUNT = "nobody" if os.geteuid() == 0 else None  # PostgreSQL refuses to run as root


class Servers:
    """A primary and its standby, in folders of `folder`, on loopback."""

    def __init__(self, programs: pathlib.Path, folder: pathlib.Path, port: int) -> None:
        self.programs = programs
        self.folder = folder
        self.port = port
        self.address = ["-h", "127.0.0.1", "-p", str(port), "-U", "bench"]
        self.running: list[str] = []

    def run(self, program: str, *arguments: str) -> str:
        command = [str(self.programs / program), *arguments]
        return subprocess.check_output(command, text=True, user=ACCOUNT, cwd=self.folder)

    def sql(self, statement: str) -> str:
        return self.run("psql", *self.address, "-XAtc", statement, "postgres").strip()

    def start_one(self, name: str, port: int) -> None:
        options = f"-p {port} -k {self.folder} -c shared_buffers=1GB -c max_wal_size=2GB"
        self.run("pg_ctl", "-D", name, "-l", f"{name}.log", "-o", options, "-w", "start")
        self.running.append(name)

    def start(self) -> None:
        self.run("initdb", "-D", "primary", "-U", "bench", "-A", "trust", "--no-locale")
        self.start_one("primary", self.port)
        self.run("pg_basebackup", *self.address, "-D", "standby", "-R", "-c", "fast")
        self.start_one("standby", self.port + 1)
        self.sql("ALTER SYSTEM SET synchronous_standby_names = '*'")
        self.sql("SELECT pg_reload_conf()")
        while self.sql("SELECT sync_state FROM pg_stat_replication") != "sync":
            time.sleep(0.1)

    def stop(self) -> None:
        for name in self.running:
            self.run("pg_ctl", "-D", name, "-m", "immediate", "stop")


def write_scripts(binary: str, folder: pathlib.Path) -> list[str]:
    command = [binary, "gen", "cdx", "--size", "8M", "--seed", str(random.randrange(1 << 30))]
    # An index entry may have a third of a page.
    lines = [line for line in subprocess.check_output(command, text=True).splitlines() if len(line) < 2600]
    options = []
    for script in range(SCRIPTS):
        text = "\n".join(lines[script * LINES : (script + 1) * LINES])
        (folder / f"{script}.sql").write_text(
            "\\set post_suffix random(1, 1000000000)\n"
            "INSERT INTO lines SELECT line || :post_suffix"
            f" FROM string_to_table($q${text}$q$, chr(10)) line;\n"
        )
        options += ["-f", f"{script}.sql"]
    return options


def measure(servers: Servers, scripts: list[str], writers: int, arguments: argparse.Namespace) -> None:
    servers.sql("DROP TABLE IF EXISTS lines; CREATE TABLE lines (line text)")
    if not arguments.no_index:
        servers.sql("CREATE INDEX ON lines (line)")
    servers.sql("CHECKPOINT")
    options = ["-n", "-l", "-c", str(writers), "-T", str(arguments.seconds)]
    servers.run("pgbench", *servers.address, *options, *scripts, "postgres")
    (log,) = servers.folder.glob("pgbench_log.*")
    waits_ms = sorted(int(row.split()[2]) / 1000 for row in log.read_text().splitlines())
    log.unlink()
    assert int(servers.sql("SELECT count(*) FROM lines")) == LINES * len(waits_ms)
    print(
        f"{writers} writers: {len(waits_ms) / arguments.seconds:.0f} posts/s,"
        f" median {waits_ms[len(waits_ms) // 2]:.2f} ms, 99% {waits_ms[len(waits_ms) * 99 // 100]:.2f} ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--programs", type=pathlib.Path, required=True, help="has initdb and pgbench")
    parser.add_argument("--binary", default="build/prefixsort", help="writes the lines")
    parser.add_argument("--writers", type=int, nargs="+", default=[1, 32])
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--port", type=int, default=15432, help="the standby takes the next")
    parser.add_argument("--no-index", action="store_true")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        if ACCOUNT:
            shutil.chown(name, ACCOUNT)
        servers = Servers(arguments.programs, pathlib.Path(name), arguments.port)
        scripts = write_scripts(arguments.binary, servers.folder)
        try:
            servers.start()
            for writers in arguments.writers:
                measure(servers, scripts, writers, arguments)
        finally:
            servers.stop()


if __name__ == "__main__":
    main()
