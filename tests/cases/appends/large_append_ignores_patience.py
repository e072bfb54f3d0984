"""`append --patience 5s` of 2 MB waits for a job of its table. It must give up by itself, and its lines must
not be committed later. In the control the job ends at once, and the append must succeed."""

from cases.appends._posts import begin_upload, lines
from cases.rig.basics import until, wait
from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3, memory="256M")
    c.must("submit", "live", stdin=b"night\n")
    job = begin_upload(c, "merge", "live", start=b"merged\n")
    until(lambda: len(c.json("job", "list", "--json")["jobs"]) == 2, "the job")
    writer = c.spawn_for_text("append", "live", write("post", [lines(13_000)]), "--patience", "5s")
    has_ended = control or wait(lambda: writer.poll() is not None, 40)
    job.communicate(timeout=60)
    said = writer.communicate(timeout=60)[0].strip()
    c.must("append", "live", stdin=b"later\n")
    stored = len(c.keys("live")) - 3
    is_right = has_ended and (writer.returncode, stored) == ((0, 13_000) if control else (1, 0))
    return not is_right, f"ended: {has_ended}; exit {writer.returncode}: {said}; {stored} are stored"
