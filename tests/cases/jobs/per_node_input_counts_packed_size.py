"""Three nights over gzip files that are --local to four nodes. Before the second, the 400 old files are
renamed and 4,400 small ones arrive. per_node's input_bytes should add up to input_bytes. In the control,
nothing is renamed."""

import gzip
import json
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import url_text
from cases.rig.local import LocalCluster


def show(control):
    folder = Path(ROOT)
    inputs = folder / "in"
    for node in range(4):
        (inputs / f"n{node}").mkdir(parents=True)
    cluster = LocalCluster(4, memory="256M", inputs=[inputs])
    total, wrong = 0, []
    for night, numbers in enumerate([range(400), range(400, 4800), [4800]], 1):
        for path in list(inputs.glob("*/*")) if night == 2 and not control else []:
            path.rename(path.with_name("old-" + path.name))
        texts = {number: url_text(str(number), 2000 if night == 1 else 20) for number in numbers}
        total += sum(map(len, texts.values()))
        for number, data in [(number, gzip.compress(text)) for number, text in texts.items()]:
            (inputs / f"n{number % 4}" / f"f{number}").write_bytes(data)
        cluster.must("submit", "t", "--local", f"{inputs}/{{node}}/*", "--report", folder / "report")
        report = json.loads((folder / "report").read_text())
        cluster.must("job", "wait", report["job"], "--mirrored")
        summed = sum(node["input_bytes"] for node in report["per_node"])
        line = (
            f"night {night}: the text has {total} bytes, input_bytes "
            f"is {report['input_bytes']}, per_node adds up to {summed}"
        )
        print(line, "; files_reused", report["files_reused"])
        if summed != total:
            wrong.append(line)
    if wrong:
        return True, wrong[0]
    return False, line
