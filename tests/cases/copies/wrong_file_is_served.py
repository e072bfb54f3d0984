"""Two files of one node swap names (with `put_back`, the wrong backup is put back). No read may give wrong
keys."""

import os
import shutil
import time

from cases.rig.basics import say, wait
from cases.rig.disks import flip
from cases.rig.inputs import digest_of, url_file
from cases.rig.local import LocalCluster, copies, has_two_copies_of_all, node_of, set_aside_name


def show(control, put_back=False):
    c = LocalCluster(5)
    keys = sorted(open(url_file("in", "10M"), "rb").read().splitlines(True))
    c.must("submit", "t", "--shared", os.path.abspath("in"), "--mirror", "before-commit")
    wait(has_two_copies_of_all, 20)
    time.sleep(3)
    if put_back:
        by_size = sorted(copies().values(), key=lambda paths: max(map(os.path.getsize, paths)))
        lost, other = by_size[len(by_size) // 2], by_size[-1]  # a shorter one makes readers wait instead
        shutil.copy(lost[0] if control else other[0], "backup")
        for path in lost:
            flip(path)
        c.attempt("verify", "t")
        assert wait(lambda: c.table("t")["unreadable"], 30), "the damage cost no range"
        shutil.copy("backup", set_aside_name(lost[0]))
        if not wait(lambda: c.log_lines(node_of(lost[0]), "file_taken_back"), 90):
            return False, "the file was not taken back"
    else:
        node = next(one for one in ("n4", "n2") if one != c.status()["leader"])
        one, other = sorted(c.files(node, "segment-*"), key=os.path.getsize)[
            -2:
        ]  # first copies, which readers prefer
        c.kill(node)
        if not control:
            os.rename(one, "between")
            os.rename(other, one)
            os.rename("between", other)
        c.start_all()
        wait(lambda: c.is_up(node), 30)
    time.sleep(8)

    def wrong_reads():
        wrong = 0
        for at in range(0, len(keys) - 500, 1000):
            first, end = keys[at][:-1], keys[at + 500][:-1]
            want = b"".join(key for key in keys[max(0, at - 500) : at + 1000] if first <= key[:-1] < end)
            status, out, _ = c.attempt("cat", "t", "--from", first.decode(), "--to", end.decode(), timeout=2)
            wrong += status == 0 and out != want and len(set(want.splitlines()) ^ set(out.splitlines())) > 0
        return wrong

    before = wrong_reads()
    status, out, err = c.attempt("cat", "t", timeout=20)
    false_start = not b"".join(keys).startswith(out)
    say(
        before,
        "bounded reads are wrong with exit 0 | cat exits",
        status,
        "| prints wrong keys first:",
        false_start,
        "|",
        err,
    )
    say("verify exits", c.attempt("verify", "t", timeout=20)[0])
    time.sleep(15)
    after, shown = wrong_reads(), c.table("t")
    url_file("new", "300K", 7)
    status, _, err = c.attempt("merge", "t", "--shared", os.path.abspath("new"), timeout=30)
    say(
        "merge exits",
        status,
        err[-150:] if status else "| right: %s" % (c.digest("t") == digest_of("in", "new")),
    )
    if before or after or false_start:
        return (
            True,
            "%d reads gave wrong keys with exit 0, and %d still "
            "did 15 s after verify; ls says mirrored=%s, at_risk=%d"
            % (before, after, shown["mirrored"], shown["at_risk"]),
        )
    return False, "no read gave a wrong answer"
