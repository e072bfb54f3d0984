"""Exports of a table and of a view of it have begun, by the nodes and by the client, and are paused once
their first keys are written. One of those keys is then taken down: whole, by a prefix or by its URL. In the
control, the takedowns hide none of the keys.

No file of an export has appeared by then, so none may appear with that key. A takedown of other keys must
cost an export nothing, and the same command must give all the rest."""

import glob
import signal
import time
from pathlib import Path

from cases.rig.basics import ROOT, need_luck
from cases.rig.exports import exported_text
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines

POST = b'com,a)/api?__wb_method=post&q=x 20270101000000 {"url": "http://a.com/api"}\n'


def count_drafted(number):
    return len(glob.glob(f"out/.x{number}*/**/part-*.txt", recursive=True))


def show(control):
    Path("out").mkdir()
    c = HostCluster(3, options=["--output-root", ROOT + "/out"])
    keys = [b"a key\n", b"b prefix\n", POST, *url_lines("k", 100_000)]
    c.put("t", keys, "--mirror", "before-commit", "--part-size", "8K")
    c.must("view", "create", "v", "t")
    Path("list").write_bytes(b"a ke\n" if control else keys[0])
    hidings = [
        (keys[0], ["t", "--shared"], ["--keys", ROOT + "/list"]),
        (keys[1], ["t", "--parts", "2000"], ["--prefix", "b other" if control else "b pre"]),
        (POST, ["v", "--shared"], ["--url", "a.com/other" if control else "a.com/api"]),
    ]
    seen = []
    for number, (key, (name, *how), hiding) in enumerate(hidings):
        words = "export", name, (target := f"{ROOT}/out/x{number}"), *how
        client = c.spawn_for_text(*words)
        while client.poll() is None and count_drafted(number) < 20:
            time.sleep(0.002)
        client.send_signal(signal.SIGSTOP)
        assert not client.returncode, client.communicate()[0]
        need_luck(count_drafted(number) in range(1, 400 if "--shared" in how else 1600), "it is too late")
        c.must("takedown", "add", "t", *hiding)
        client.send_signal(signal.SIGCONT)
        said = client.communicate(timeout=120)[0]
        seen.append((key in exported_text(target), client.returncode == 0))
        if client.returncode != 0:
            assert "were taken down during this" in said and not Path(target).exists(), said
            c.must(*words)
            hidden = [one[0] for one in hidings[: number + 1]]
            assert exported_text(target) == sorted_lines(one for one in keys if one not in hidden)
    return set(seen) != {(control, control)}, f"(gave the key, ended well): {seen}"
