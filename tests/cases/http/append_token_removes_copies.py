"""A token that may only append posts under /outback, to a table that has a line twice. Both must stay."""

from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    c.must("append", "t", stdin=(lines := b"a\nb\n" if control else b"a\na\n"))
    token = c.must("token", "create", "--allow", "append").decode().strip()

    def post():
        return c.request(0, "POST", "/outback/t", b'- 2020 {"url": "http://example.org/"}\n', token=token)[:2]

    answers, left = [post(), post()], c.must("cat", "t", "--to", "c")
    c.must("merge", "t", "-u", "/dev/null")
    assert post()[0] == 200 and (not control or answers[1][0] == 200)
    return left != lines, f"the posts got {answers}, and left {left}"
