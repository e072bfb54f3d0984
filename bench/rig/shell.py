"""Running other programs."""

import contextlib
import os
import shlex
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path

Command = Sequence[str | Path]

BUILD = Path(__file__).resolve().parents[2] / "build"


class BenchError(Exception):
    """The benchmark cannot go on, or an answer was wrong."""


def show(command: Command) -> str:
    return shlex.join(map(str, command))


def run(command: Command, text: str = "", timeout_s: float = 3600) -> str:
    """Runs the command with `text` as its input, and returns its output."""
    done = subprocess.run(command, input=text, capture_output=True, text=True, timeout=timeout_s, check=False)
    if done.returncode != 0:
        raise BenchError(f"{show(command)} exited with {done.returncode}:\n{done.stderr.strip()}")
    return done.stdout


def run_pipeline(commands: Sequence[Command], output: Path | None = None) -> str:
    line = " | ".join(map(show, commands)) + (f" > {show([output])}" if output else "")
    return run(["bash", "-o", "pipefail", "-c", line])


@contextlib.contextmanager
def background(
    command: Command, log: Path, environment: Mapping[str, str] | None = None, pipes: bool = False
) -> Iterator["subprocess.Popen[str]"]:
    """Runs the command in a process group of its own, which is killed on leaving."""
    with log.open("a") as output:
        process = subprocess.Popen(
            command,
            stdin=subprocess.PIPE if pipes else subprocess.DEVNULL,
            stdout=subprocess.PIPE if pipes else output,
            stderr=output,
            env={**os.environ, **(environment or {})},
            text=True,
            start_new_session=True,
        )
    with process:
        try:
            yield process
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def wait_until(ready: Callable[[], bool], what: str, limit_s: float = 120) -> None:
    deadline = time.monotonic() + limit_s
    while not ready():
        if time.monotonic() > deadline:
            raise BenchError(f"waited {limit_s:.0f} s for {what}")
        time.sleep(0.1)
