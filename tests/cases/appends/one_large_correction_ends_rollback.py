"""A table keeps three versions. One post to `/outback` has 5 MB of its captures again, with another status.
That is an append and "a `merge` that follows", so the version before the post must still be kept. In the
control the post has 0.5 MB."""

from cases.appends._posts import lines, post
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3, memory="256M")
    c.must("submit", "t", "-u", "--keep", "3", "--mirror", "before-commit", stdin=lines(30_000))
    before = c.digest("t")
    answer = post(c, "/outback/t", lines(3_000 if control else 30_000).replace(b"html 200", b"html 404"))
    assert answer[0] == 200 and c.table("t")["keys"] == 30_000, answer
    status, _, said = c.attempt("rollback", "t", "1", "--discard-appended")
    return c.digest("t") != before, f"after {answer}, rollback exits {status}: {said}"
