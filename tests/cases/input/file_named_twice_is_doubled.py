"""One file, reached under two spellings. The control spells it the same way twice."""

from pathlib import Path
from typing import Any

from cases.rig.basics import ROOT
from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster


def show(control):
    folder = Path(ROOT)
    data = folder / "data"
    for name in ("2027-01-05", "lists"):
        (data / name).mkdir(parents=True)
    (file := data / "2027-01-05" / "a.cdx").write_bytes(url_text("a", 1000))
    (data / "lists" / "paths").write_text(f"{file}\n" if control else "../2027-01-05/a.cdx\n")
    if not control:
        (data / "latest").symlink_to("2027-01-05")
    cluster = LocalCluster(4, memory="256M", inputs=[data])
    cases: dict[str, list[Any]] = {
        "a pattern and a list with '..'": [
            "--shared",
            f"{data}/2027-*/*.cdx",
            "--shared-list",
            data / "lists" / "paths",
        ],
        "a relative and an absolute name": [
            "--shared",
            file,
            "--shared",
            file if control else "../2027-01-05/a.cdx",
        ],
        "one pattern that also matches the link 'latest'": ["--shared", f"{data}/*/*.cdx"],
    }
    doubled = []
    for number, (name, words) in enumerate(cases.items()):
        status, _, said = cluster.attempt("submit", f"t{number}", *words, cwd=data / "lists")
        count = cluster.must("cat", f"t{number}").count(b"\n") if status == 0 else None
        print(f"{name}: exit {status}, {count} keys")
        if count not in (1000, None):
            doubled.append(name)
    if doubled:
        return True, "a file of 1000 keys was committed twice, by " + "; ".join(doubled)
    return False, "the file was read once each time"
