"""Given NEW_FOLDER and the options of options.py, records one history there and checks it."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from faults.network import isolated

TESTS = Path(__file__).resolve().parent.parent
LIMIT_SECONDS = 1500


def main(folder, *options):
    (folder / "tmp").mkdir(parents=True)
    environment = os.environ | {"PYTHONPATH": str(TESTS), "TMPDIR": str(folder / "tmp")}
    # The shell stays, as the first process, to reap orphans.
    shell = ["bash", "-c", 'ip link set lo up && "$@"; exit $?', "-"]
    record = isolated(*shell, sys.executable, "-u", "-m", "recorder.record", *options)
    subprocess.run(record, cwd=folder, env=environment, timeout=LIMIT_SECONDS, check=True)
    check = [sys.executable, "-m", "recorder.check", "history.jsonl"]
    status = subprocess.call(check, cwd=folder, env=environment, timeout=LIMIT_SECONDS)
    if status == 0:
        for path in folder.iterdir():
            if path.name != "history.jsonl":
                shutil.rmtree(path) if path.is_dir() else path.unlink()
    return status


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]).resolve(), *sys.argv[2:]))
